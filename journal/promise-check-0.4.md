# The independent check of release 0.4.0

## Problem

The [history check](../docs/history-check.md) sends about 400 requests/s, and judges total budgets, the order of writes and receipts. It does not judge P2, P3, P5, the lag of reports,
daily budgets, schedules, exclusions, closed days or tokens, and it has no old, empty or full disk and no restore. `saltmarsh verify` judges
more, but shares its authors and its assumptions with the product.

`experiments/promise-check/run` was written from the requirements and the manual alone, and uses no product code. It is not part of `bin/test`.

```sh
pip install duckdb    # it also needs gcc, ip, nft and user namespaces
experiments/promise-check/run                            # a fresh seed, and a rate to match the CPUs
experiments/promise-check/run --check-only DIRECTORY     # judges an earlier record again
```

## Method

Three replicas, two or three gateways and three bidders for each run in network namespaces. A preloaded library moves the replicas' wall clocks, so that
a UTC midnight falls within the run. Campaigns in zones a minute apart add a local midnight in each minute.

| part | content |
|---|---|
| Load | Zipf demand for 488 campaigns: unlimited, fixed, daily, even flights, even days and edited ones. 40% have a cheaper competitor. A tenth of the requests have a `tmax` under 12 ms, and a tenth two impressions. A third of the random rounds triple the rate |
| Admin calls | Pauses, end times, budgets and daily budgets near the spend, exclusions and shared lists, some abandoned. Reports, leases and the closed day are read from every replica. Tokens are created and revoked |
| Fixed rounds, in a seeded order | The loss of a gateway, the leader, two bidders, a whole cell and all nodes. 12 s without the wallet. An empty and an old disk of the leader. An old disk of a gateway. A gateway and another machine destroyed. Two full disks. A leader whose clock is a day ahead. Drains. A backup, and later a crash of all nodes and a restore |
| Random rounds | Two to four overlapping kills, pauses, partitions in one or both directions or from some peers, and 30% packet loss |

Each check is one SQL query over the record. It counts as held only if it judged a case, and if it then detects a mutation of the same record, such as
a write acknowledged 200 ms earlier, a deleted receipt, or a budget one micro lower. Checks marked † depend on timing, and do not decide the exit status.

## Promises and checks

| promise | check | result |
|---|---|---|
| P1 | Received bids and spend are within each fixed budget, and each budget that can have been in effect. No acknowledged budget is below the received bids | Held |
| P2 | No bid for a request sent 10 s after the wallet was cut off | Held |
| P3 | † A lost gateway's lease is gone after 5 s, and a lost bidder or leader fences none | Held |
| P3 | After the faults nothing is in doubt, and a refused campaign has under one price left | Held |
| P4 | No current report is below an earlier one. It has every bid received 2 s earlier or before `as_of`, and no later request. Its parts add up | Held |
| P4 | No report with `allow_stale=true` is below an earlier one | **Violated** during a restore, and fixed |
| P4 | † Reports are current 2 s after the loss of one node, and 4 s after that of a gateway and another | Held |
| P5 | † Each campaign with 5% left misses under 1% of its impressions, or one, before and after the faults | Held |
| P6 | A local day's receipts are within the daily budget, also an edited one. `today_spent_micros` has them. Only a spent day refuses bids | Held |
| P6 | An even flight is at most one price ahead | Held |
| P6 | An even day is at most one price ahead, plus what the day before can accumulate | **Violated** by a start at midnight, and fixed |
| Edits | No bid follows an acknowledged pause, end time or exclusion. Reads show the last acknowledged write or a later one, also after a restore | Held |
| Answers | Campaign, price, flight and exclusions follow the rule. Ids are unique. No `no-match` where an unlimited campaign matches | Held |
| Receipts | One for each received bid, with its time. No confirmed one for a no-bid. Sums equal the ledger. Presumed ones occur only around faults | Held |
| Invoices | Daily rows equal the export. A final day never changes, also through a restore | Held |
| Tokens | A revoked token works on no node, also after a restore | Held |

It does not judge the 10 ms deadline or the rate, the 3 s of a lost bidder's slices (which return within the cell), the 2 s within which a raise takes effect, zones, pricers, HTTP/2 and TLS,
request restrictions, pruning, the archive, write-offs, changes of the replicas, corrections of time, upgrades or a power loss.

## Findings

1. **`allow_stale=true` returned the backup's spend during a restore**, such as 0 after 339,798, although the manual promised that it never decreases. It now gets 503.
2. **An even campaign with a daily budget ran ahead of its first day's schedule**, if it was created on an earlier day and that day started after its `start_time`.
   It first appeared after a restore, which delayed the day. The guess that the restore caused it was wrong: with a `start_time` at midnight it needed no fault.
   The days before a campaign's start now release nothing.
3. The first check of even days was too strict. It failed on all 20 campaigns, whose first day was minutes long and had too little demand. The manual allows
   them what had accumulated, which is 2% of the daily budget. The check now allows that on a second day, and other campaigns start with a whole day and get no allowance.

## Runs

Each took 6.5 to 8 minutes on 3 CPUs, which the nodes and the callers shared and kept 85 to 96% busy. The deadline was 100 ms, with two gateways, unless stated.
Runs 1 and 2 had no full disks, and destroyed only the gateway.

| run | commit | options | impressions | bids | result |
|---|---|---|---|---|---|
| 1 | bddfb3e0 | Seed 1, 4,500 requests/s | 1.8 million | 909,000 | Findings 1 and 3 |
| 2 | 7f9bacbf | Seed 2 | 1.5 million | 663,000 | Finding 1 |
| 3 | 458b1c48 | Seed 3, quorum durability | 1.5 million | 638,000 | Findings 1 and 2 |
| 4 | af9d2276 | Seed 4, no embedded bidder | 1.3 million | 627,000 | Finding 2 |
| 5 | 250a78bf | Seed 5, three gateways, 10 ms, 3,000 requests/s | 1.1 million | 331,000 | Finding 2, and one last price unspent |
| 6 | a761ea7f | As run 3, after both fixes | 1.5 million | 641,000 | All 35 checks held |
| 7 | 8caf247a | Seed 964536, 7,500 requests/s | 2.4 million | 1,192,000 | All 35 checks held |
| 8 | 71931ec0 | Seed 665757, 9,000 requests/s | 2.4 million | 1,213,000 | All 35 checks held |
| 9 | 8daed6d6 | Seed 95179, 40,000 requests/s on 16 CPUs | 10.4 million | 6,298,000 | No violation. The command failed, because the check of presumed spend did not detect its mutation in this record, and so is untested |

Run 5 overloaded its 15 nodes: 37% of its impressions got `timeout` or `overload`. One campaign was refused 9 times with 1.8 prices left, which were not in doubt and
moved between the wallet and the cells. That matches the documented [limit of late grants](../docs/guarantees.md#short-lived-budgets). The check was left as it is, because that limit does not apply to the default options.
