# The wallet's ceiling with standing slices

**Targets**, for three replicas with 4 CPUs each, 128 cells, 8,000 bidders and 400,000 campaigns: 2,000,000 bids/s; 99% of grants
within 3 ms at half of that; under 2 GB resident; no fence and current reports within 2 s after the leader's kill at 1,000,000
bids/s; 256 leases open in 5 s.

```sh
WALLET_CPUS=4 benchmarks/wallet-ceiling --cells 128 --bidders 8000 --leader-only-bidders --campaigns 400000 --threads 8 \
  --rates 1000000,2000000 --warm-up-seconds 15 --step-seconds 18 --kill-leader-rate 1000000
```

The generator needs 24,000 file descriptors without `--leader-only-bidders`. 40% of the campaigns have small budgets, which get a
refill for every tenth bid. Another 10% have 200 prices for each cell, and get the grants.

## Results

One run each on a 32-core virtual machine. In the later run its CPUs waited for the host's for 6% of their time.

| version | bids/s | leader's loop | report p50; p99, ms | grant p50; p99, ms | largest resident size, GB |
|---|---|---|---|---|---|
| Grants at the leader | 1,000,000 | 76% | 14; 127 | 1.7; 29 | 2.24 |
| The same with `--refill-share 0.02` | 1,000,000 | 61% | 8; 67 | 0.8; 29 | 2.07 |
| The same | 2,000,000 | 86% | 18; 103 | 2.9; 25 | 2.10 |
| **With the changes below** | 1,000,000 | 81% | 14; 135 | 0.4; 5.4 | 1.88 |
| The same | 2,000,000 | 96% | 321; 621 | 0.7; 12 | 1.88 |

- **2,000,000 bids/s holds, without slack.** Every bid was funded and every grant answered, but reports queue, and take 0.6 s of the 0.75 s fence timeout. With grants
  at the leader that rate collapsed: reports took 1.7 s, slices ran out, and the cells sent 43,000 grant batches/s.
- **The memory target is met, and the grant target missed.** 90% of the grants took 1.5 ms or less. The window had a snapshot; the tail was not traced.
- **The leader's kill** fenced no cell, and reports were current after 1.2 s. In the 6 s from the kill, 39% of the grants were answered (13% before). The new leader's loop was at 88%, and it
  drops grants while commits lag by 100 ms. It also lends a campaign only when its sweep reaches it, which takes 8 s, so followers answered only 14% of those.
- **Opening 256 leases** took 7.5 s (5.4 s before), and 128 took 4.3 s. The cause of that increase was not separated: pacing, the added budgets and the smaller heap are all new. The last change below came after this run.
- The ledger's spend equalled the funded bids.

## Final results

Three runs on the same kind of machine, with three more changes:

- **Followers answer grants on the socket's thread.** `GrantDelegate` has a lock, so a request no longer waits for entries to be applied, or for pages to be copied after a snapshot.
- **Adoption reads and writes 256 campaigns at a time.** It was 2.7 of the 4.6 s of the leader's thread for 256 leases, most of it page lookups.
- [More frequent snapshots](wallet-restart.md): two to four in each step, instead of at most one.

Each of the first two concerns one row only. None was measured alone, and the earlier run's host was busier.

| figure | target | before | runs |
|---|---|---|---|
| Grant p99 at 1,000,000 bids/s, ms | 3 | 5.4 | 2.1; 2.2; 1.8 |
| The leader's loop at 2,000,000 | | 96% | 93%; 95%; 95% |
| Report p99 at 2,000,000, ms | | 621 | 447; 220; 399 |
| Resident size at 1,000,000, GB | 2 | 1.88 | 1.91; 1.92; 1.92 |
| **Resident size at 2,000,000, GB** | 2 | 1.88 | **2.14; 2.02; 2.11** |
| Current reports after the leader's kill, s | 2 | 1.2 | 0.9; 0.7; 1.4 |
| Opening 256 leases, s | 5 | 7.5 | **9.9**; 4.6; 4.6 |

- **The memory target is now missed at the highest rate.** Each snapshot makes the ledger copy the pages that it then writes, which is the likely cause. A bounded restart was preferred.
- In the run of 9.9 s, the machine's CPUs waited 365 s for the host's in 231 s. The runs with 256 leases shared the machine with another wallet, on other CPUs.
- No cell was fenced by the kill, but only 45 to 61% of the grants of the next 6 s were answered.
- **A bidder's start with 400,000 campaigns misses its 8 CPU-seconds:** 16.2, 18.0 and 13.8 on four shared CPUs. In a profile of 14.9 s, the event loop took 5.5
  (3.8 to decode and index), the compilers 5.1, collections 1.6 and touching the heap 0.6. No part is large enough to close the gap, so nothing was changed.

## Changes

Only the memory and the figures of `LedgerCost` (128 cells, shared CPUs, so ±10%) separate one change from the others.

| change | gain |
|---|---|
| Synthetic cells use the gateway's `GrantRoute`, and return recalled money | Followers answer all grants. At first they answered none: the leader lends only budgets under 256 prices for each cell, and the small ones have 625. Hence the added 10%, which make the workload heavier |
| Their stores' address refuses connections | It was a replica's, so the leader's tasks made failing TLS handshakes, which took about 9% of a lone replica's CPU time. No synthetic cell stores a membership, then or now |
| `YieldingExecutor`: messages pass a group of committed entries after 0.2 ms | Not measured alone. A grant could wait for 64 entries |
| `Holdback` groups equal leases. After an election each refill visited all 128 | A new leader's first 2 s take 1.38 s of its thread, like any 2 s; they took 1.46 against 1.27 |
| Differences in 32 bits (`NarrowColumn`) | Live heap 555 MB with 159,000 rows; it was 613 MB with 123,000 |
| A soft heap limit of 1,280 MiB, then the live data plus 512 MiB instead of twice that data | With 64-bit differences, followers had 1.74 GB instead of over 1.9, but the leader collected continuously and reached 2.1 |
| Delivery rates and the search for late receipts take no query snapshot | The leader copies its accounts 1.5 times a second instead of 2.5, and a follower never |
| Large pages for differences, and a prefetch of both cache lines of a standing slice | No gain beyond the noise, although the profile predicted 7% |
| Adoption with fewer page lookups, and no search for spare bidders while there are none | 256 leases take 5.0 s of the thread. Before, 128 took 2.9 s |
| Not kept: generational Shenandoah with huge pages | 0.64 to 0.69 s/s, as with ZGC, and 0.9 s/s during a collection |

## Where the time goes

A lone replica's loop at 800,000 bids/s, on shared CPUs. The profile is flat, and most of it is cache misses.

| share | work |
|---|---|
| 34% | Applying reports, which followers do too. Over half of it is validation, which takes the misses first |
| 30% | Checking a report, sizing its refills and encoding the entry |
| 14% | After the commit: stated balances, and the reply |
| 10% | Reviews |

## Remaining scans

- A snapshot writes leases times rows, but that is at most a tenth of its 460 MB. The catalog is most of it. It runs at low priority, for 1 to 2.5 s.
- A lease's close visits every campaign, for 35 to 60 ms. It must return each standing slice to its pool, so only spreading it over several entries would help.
- The wait for an import to bind visits leases only while one lacks the revision, in tasks of 1,000 campaigns.

## What to try next

1. Renew small budgets too, with a pool that grants can use. By the profile, a refill costs roughly ten renewals.
2. Let a new leader lend a campaign when a follower first forwards a request for it.
3. Adopt a block of campaigns for all waiting leases in one entry, so that a fleet's start does not take leases times campaigns.
