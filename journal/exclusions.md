# Exclusions and shared lists

A list has up to 100,000 values, must be stored once, and must bind before its write is acknowledged. All figures are from two shared CPUs.

## Where a list is stored

| Option | Cost |
|---|---|
| A table of its own in the ledger | Not built. It needs commands, a snapshot section, a second replication stream that is ordered with the catalog, audit entries, and a copy on the gateways for a restore |
| Expanded into each campaign | Not built. One edit would rewrite every campaign that uses the list |
| **An entry of the catalog**, encoded as a paused campaign without creatives under a reserved id | Chosen. All of the above exists, and no ledger rule changed |

The cost is that every reader which shows campaigns must skip lists: the list, the export, spend reports, counts and the campaign
paths. `ListApiTest` checks each. A deleted list stays as an empty entry, and a restore's `restored_campaign_count` includes lists.

The check that a deleted list is unused runs on a copy, because a scan of 400,000 campaigns would stall the ledger's thread. At first it could
race with a campaign that gained the list, which then never bid. Each write now names the catalog revision that its proposer checked, and the commit checks only what changed since,
up to 1,000 definitions. On a conflict the proposer plans again, and its own check gives the 409 or 400. Requiring an unchanged catalog would starve a deletion under steady edits,
and use counts in the ledger would need a scan at each snapshot load. An edit that a refused budget decrease can undo still counts as a use.
A missing list excludes everything, because deltas are in order of
last change, so a bidder can get a campaign before its list.

Bidders get only sorted 64-bit hashes, which the admin API computes, so loading a list is one copy of 800 KB instead of normalizing and sorting
100,000 domains between two requests. The hash runs from a domain's last byte, so one pass gives the hashes of all its parents.
A `PUT` of 100,000 domains took 323 ms (median of 10). The slowest concurrent bid took 13 to 36 ms in each of those writes, with all nodes on the
same two CPUs; the share of compressing and copying the entry on the event loops was not isolated.

## Binding

**Wrong guess:** that an exclusion could bind as a pause does. A gateway enforces a pause itself, and funds superseded revisions for 4 s,
but it never evaluates targeting.

| Option | Why not |
|---|---|
| Refuse offers of older revisions | A list's edit changes no campaign's revision. Each offer would need its bidder's catalog version |
| Always confirm only what the bidders have | A slow bidder would delay every pause |
| **Hold back the confirmed version only behind a revision that may add an exclusion** | Chosen: `ExclusionBarrier`. No message changed |

The cost is that a later pause waits behind such a revision, until a stalled bidder resumes or is dropped. In 60 edits on a real
cluster, with a bidder stopped for 300 ms in every third, the median write took 52 ms and the slowest 346 ms. None of 7,758 requests
that were sent after an acknowledgement got a bid.

## Matching

Exclusions join the content filter of a campaign's postings, so campaigns that share them are skipped together, and a list is searched once per
request. A request's values are hashed only when a candidate has exclusions. Microseconds to parse and match, from `AuctionComparison`:

| Campaigns | Before exclusions, notices and native ads | After, on the same workload | After, with `--feature-share 0.5` |
|---|---|---|---|
| 40,000, warm | 3.25 | 3.24 | 4.35 |
| 40,000, cold | 4.30 | 4.57 | 6.23 |
| 400,000, warm | 4.69 | 4.43 | 6.04 |
| 400,000, cold | 6.60 | 6.44 | 8.79 |

The median ratios of alternating rounds on the same workload were 0.96 to 1.04. The last column includes native requests, whose parsing adds 0.25 µs on average.
