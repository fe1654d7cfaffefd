# The admin API

The ledger has one thread, which also answers on-demand grants inside a 10 ms deadline. Admin calls read or change up
to 40,000 campaigns at once, and must not delay it.

## Reading

| Option | Result |
|---|---|
| Render on the ledger's thread | Not built: rendering 40,000 spend reports takes many deadlines |
| Read in batches between other work | Not built: a list would mix several log positions |
| Copy the ledger's copy-on-write pages, and render on the handler's thread | Chosen: one consistent state for one pointer per page |

## Stale reports without a quorum

`allow_stale=true` promises the last known figures, and `spent_micros` promises never to be below an earlier report of
any replica. A replica in a minority cannot keep both: the majority may have reported more.

| Option | Result |
|---|---|
| Serve the local ledger, marked stale | The first sketch. A restarted replica has only its snapshot until it finds a leader, so it would go back by up to 30 s on its own reports, or to zero on an empty disk |
| Require a read barrier for every report | Chosen for `allow_stale=true`. It is monotonic, but fails in the outage for which an operator needs it |
| Return a current report only when every replica has it | Not built: one dead replica would stop all current reports |
| Serve the local ledger only if this process has caught up once, always marked stale | Chosen for `allow_stale=local`. The figures are committed, monotonic on each replica, and complete up to `as_of` |

The last option was first given to `allow_stale=true`. A review then read 2,500 micros from the leader and 0 from a
resumed follower, which breaks P4.

## Acknowledging a pause or a lower budget

Waiting only for campaigns that a call modified is wrong. A client that gets 503 repeats the call, the repetition
modifies nothing, and it would get 200 while a cut-off cell still bids. The wait therefore covers every campaign in the
request. Spend can also pass a lower budget during the recall. Leaving the budget at the amount spent would stop a
campaign whose change was refused, so the previous values are restored before the 409.

## Explaining a campaign

| Option | Result |
|---|---|
| Count losses per campaign in bidders | Not built: the index stops at the winner, so counting losers means visiting them on the bid path |
| Let bidders trace one campaign on request | Not built: it needs messages at two levels, and a second match per request while it runs |
| Replay the gateways' latest requests on a wallet replica | Chosen: the bid path only retains request bodies. A sample can miss rare matches, so the response gives its size |

## Tokens through the API

[Tokens in the wallet](tokens.md) replaced this design. Each node read its own token file, so a rotation meant copying that file to every machine.

| Option | Result |
|---|---|
| Edit only the file of the replica that got the call | Not built: a 200 for a revocation would leave the token valid on every gateway |
| Keep tokens in the ledger, and send them to gateways with the catalog | Not built: a stopped node would catch up by itself, but a restored backup would revive revoked tokens, and a replica without a quorum could not authenticate the calls that repair it |
| Edit every node's file through its peer port | Chosen. The file stays the only source. A node that is down misses a revocation, so the call fails and names it |

Two concurrent additions of one name could each reach some nodes first. Both were then undone, with a 503 that blamed
healthy nodes. With one shared file, the loser got that 503 in 23 of 30 races. An addition now goes to the first node by
name before the others, so one call gets 201 and the other 409.

## CSV

One row per campaign would need JSON in a cell for creatives, which nobody can edit in a spreadsheet. One row per
creative with repeated campaign fields would make a sum of budgets wrong, so only the first row has them.

Treating a missing column like an empty one would let a file of new budgets erase targeting and resume paused
campaigns. A missing column keeps its value instead, and the commit checks the version that the value came from.

Of 80 generated variations of one file, 53 gave the expected result, 25 were refused, and two differed as their content
did. Two of the refusals are of ordinary files, and deliberate: an amount with an exponent may have been rounded, and an
unknown column may be misspelled targeting.

## Time per call

Timing each feature through both interfaces, with 40,000 campaigns on three shared cores, showed a second of start-up
in every command, and CSV at three to five times the cost of NDJSON. Each figure is the range of three calls, old build
first; the first call of each is cold.

| Change | Operation | Before | After |
|---|---|---|---|
| Plain `12.50` skips the locale patterns, and no pattern is compiled per cell | CSV import | 2.8 to 9.6 s | 2.4 to 4.1 s |
| A loop replaces the search for control characters | CSV export, same bytes | 1.2 to 2.8 s | 0.8 to 1.2 s |
| Fastest gzip level, for 18% more bytes | Backup over HTTP | 1.5 to 3.1 s | 0.7 to 1.3 s |
| No trust store for plain HTTP | `campaign get` | 1.04 to 1.09 s | 0.79 to 0.88 s |
| That, and no pre-touched replica heap for `wallet` subcommands | `wallet status` | 1.8 to 2.2 s | 0.83 to 0.90 s |

A dynamic class data archive took `campaign get` from 1.09 s to 0.73 s by itself. It is not used: it needs a writable
cache of 18 MB, and the call that creates it took 2.7 s. `campaign audit --all` still takes 7 s for 120,000 entries.

## The first import

The target is 3 s for 40,000 campaigns. With nine new nodes on four cores, a first CSV import is bound by CPU. The replica
that got the call used 3.6 s for garbage collection, 3.4 s in the handler and over 2 s in the compiler. The generated
campaigns have no dates, which hid a worse case: each `1/31/2027` cost eight exceptions.

These changes were measured only together: campaigns are encoded as soon as they are parsed, a CSV row is one string,
CSV campaigns are converted concurrently, each distinct time is parsed once and without exceptions, and a catalog delta
is compressed once for all followers. Each figure is one new cluster. The runs did not alternate, and other work shared
the cores in some, so the replica's CPU time is the better comparison.

| Import | Seconds before | After | Replica's CPU seconds before | After |
|---|---|---|---|---|
| NDJSON, HTTP | 4.6 | 3.0, 2.4 | 9.9 | 6.8, 5.7 |
| NDJSON, command | 5.4 | 4.0 | 9.3 | |
| CSV, HTTP | 5.5 | 5.0, 3.1 | 12.6 | 7.8, 7.5 |
| CSV, command | 7.1 | 5.7, 4.9 | 12.6 | 8.3, 7.4 |
| CSV with month-first dates and `$1,250.00`, HTTP | 11.5 | 5.8 | 21.5 | 11.6 |

Only NDJSON over HTTP reaches the target. The 3.1 s run took 0.8 s to read the table, 0.9 s to convert it, 0.9 s to
commit and 0.3 s to check that the changes bind. Converting on one thread took 1.9 and 3.1 s, against 0.9 and 1.7 s on
two. Not tried: a larger soft heap limit (the collector runs continuously during an import), another CSV parser, and an
import during the replica's warm-up.
