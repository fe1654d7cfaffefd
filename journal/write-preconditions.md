# A write names the version that it replaces

**Problem.** Release 0.3.0 ordered admin writes by the time at which they reached a replica's kernel. A review by a model paused a campaign and cut it to
1,000 USD; a `PUT` built from an earlier read then got 200, and made it active with 10,000,000 USD. No arrival time can show that a request is old:
one that a proxy held, or that a script built from an old read, has the bytes and the timing of a new one. That design also needed
a protocol between replicas, socket probes 40 times a second and [a dozen bug fixes](admin-write-order.md).

**Rule.** A write that changes a campaign names a version, and the ledger compares it at the commit. Every acknowledged write raises the version.

## Options

| question | option | verdict |
|---|---|---|
| Which writes need a version | All | Breaks every script that creates or re-imports campaigns, and makes an emergency pause fail with 412 |
| | Only those that loosen | A late decrease or price edit is a wrong result too |
| | All but creations, pauses and writes that change nothing | Chosen. Those cannot make a stored campaign spend more |
| How a write that changes nothing raises the version | An audit entry | A repeated import of 40,000 rows would add 40,000 entries, and copy each campaign to the gateways |
| | One counter for changes and such writes | The `ETag` would no longer be the audit log's version, and an export could not tell "changed since" from "confirmed since" |
| | A second number, the touch number: `"12.3"` | Chosen. It costs 8 bytes a campaign, and old exports keep their meaning |
| How the command line imports rows without versions | Rewrite the rows | It would need its own CSV parser, and the line numbers in errors would move |
| | One `list_version` for the request | Chosen. Both numbers come from ledger-wide counters, so one pair bounds all earlier writes |
| A creation after a pause got 404 | Refuse it with 428 | A creation would then need a precondition after all |
| | Store it paused | Chosen. A `list_version` from after the pause shows that the creation is the later one |
| An outdated `If-Match` on a write that changes nothing | 200, as RFC 9110 allows | Two writers that add the same amount to a budget would both get 200 |
| | 412 | Chosen. A caller repeats a pending change without the header |

The replica decides from one linearizable read, and the command expects exactly the version that it read. After a mismatch the replica decides again. So the ledger
has only a compare-and-set, and "changes nothing" holds at the commit. The command line does not repeat a write after 412: that would undo the pause that defeated it.

A refused write raises no version. In 0.3.0 it defeated older writes, but here a caller that corrects a budget after 409 would then get 412.

## Other writes

| write | harm when late | expected state |
|---|---|---|
| Node removal | Unregisters a node that has started again | Its incarnation |
| A replica's registration | Replaces the addresses of its successor | The holder's incarnation |
| Replica change | Removes a replica that was added again | The leader's term and change count. The leader compared them already, but the replica read them when the request arrived |
| Vote filter override | Applies to a later start with an emptied disk | The replica's last log index |
| `finish-restore` with an override | Finishes a later restore without its evidence | The restore id |
| Write-off, `confirm-log` | None beyond the same call on time: lease ids are not reused, and no call reverses either | The lease and its state, as before |
| Archive rescan, leadership transfer | None: the first lists the archive when it runs | None |

## What failed

- The first plan accepted a row's version whenever the content was unchanged since the export. A delayed raise then survives a later import that changes nothing.
  The price of refusing it: through the API, a sheet that was imported once needs a `list_version` for its next edit. The command line sends one.
- The history check assumed that a write is over once its call has ended. A pause without a version is not, so only one campaign gets such pauses, and the others keep the strict check.

## Cost

Three replicas, two gateways, two bidders and a Python client on 4 CPUs of a busy machine. Three alternating runs of 5 to 6 s each; every `PUT` changes one campaign's price.

| writers | 0.3.0: median, ms | 0.3.0: acknowledged a second | now: median, ms | now: acknowledged a second |
|---|---|---|---|---|
| 1, with `If-Match` | 23, 35, 23 | 34, 24, 34 | 16, 16, 13 | 48, 47, 57 |
| 16, with `If-Match: *` | 286, 416, 298 | 58, 39, 56 | 67, 58, 56 | 230, 262, 276 |
| 16, each a `GET` and a conditional `PUT` | 165, 181, 194 | 6, 5, 5 | 33, 32, 29 | 30, 33, 34 |

In the last row 92 to 94% of the writes got 412 in both. No write got 503.

Writes no longer wait for an import, so a steady stream of edits to the campaigns that a file changes defeats it every time. Each id whose pause got 404 stays in the ledger.
`LegacyWriteOrder` remains for replay: 200,000 random entries that release 0.3.0 had applied, 56,108 of them refused, gave the same results and state.

**Tests.** `AbandonedWriteTest`, `PreconditionApiTest`, `WriteVersionTest` and `LegacyWriteOrderTest`. Without touches, 45 of the first two's 87 cases fail, and so does the simulator's seed 1.
