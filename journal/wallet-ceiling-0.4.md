# The wallet's ceiling with standing slices

**Targets**, for three replicas with 4 CPUs each, 128 cells, 8,000 bidders and 400,000 campaigns: 2,000,000 bids/s; 99% of grants
within 3 ms at half of that; under 2 GB resident; no fence and current reports within 2 s after the leader's kill at 1,000,000
bids/s; 256 leases open in 5 s.

```sh
WALLET_CPUS=4 benchmarks/wallet-ceiling --cells 128 --bidders 8000 --leader-only-bidders --campaigns 400000 --threads 8 \
  --rates 1000000,2000000 --kill-leader-rate 1000000
```

The generator needs 24,000 file descriptors without `--leader-only-bidders`. 40% of the campaigns have small budgets, which get a
refill for every tenth bid and all grants. Synthetic cells ask the leader for grants, never a follower.

## Results

One run each on an idle 32-core virtual machine. `--refill-share 0.02` is the share that the simulator shows under Zipf demand, and the
default of 0.1 is above its share with floors.

| refill share | bids/s | leader's loop | report p50; p99, ms | grant p50; p99, ms | largest resident size, GB |
|---|---|---|---|---|---|
| 0.1 | 1,000,000 | 76% | 14; 127 | 1.7; 29 | 2.24 |
| 0.02 | 1,000,000 | 61% | 8; 67 | 0.8; 29 | 2.07 |
| 0.02 | 2,000,000 | 86% | 18; 103 | 2.9; 25 | 2.10 |

- **2,000,000 bids/s holds only with the lower share.** With 0.1, an earlier run collapsed: reports took 1.7 s, so slices ran out, and
  the cells sent 43,000 grant batches/s, in 3.1 GB. Its CPUs also waited for the host's for 24% of the time. The overload outlasted a return
  to 1,000,000 bids/s, reports were current 8.1 s after a kill, and the final comparison of spend failed on stale reports.
- **The grant and memory targets are missed.** Grants wait behind reports on the leader's loop. The percentiles are those of the answered grants, whose
  share these runs did not record.
- **The leader's kill** fenced no cell, and reports were current after 1.3 s with both shares. In the 6 s after it, 13% and 74% of the grants were answered.
- **Opening 256 leases** took 5.4 s, and 128 took 3.2 to 4.4 s.
- The ledger's spend equalled the funded bids in both runs of the table.

## Where the time goes

A leader's loop at 700,000 bids/s, on shared CPUs:

| share | work |
|---|---|
| 33% | Applying reports, which followers do too. Over half of it is validation, mostly the cache misses that it takes first |
| 25% | Checking a report, sizing its refills and encoding the entry |
| 15% | After the commit: stated balances, and the reply with its check for isolated bidders |
| 6% | Reviews |
| 4% | Query snapshots |

Background tasks take about 2.5 query snapshots a second. After each, the loop clones the 38 MB of accounts, which was a quarter of the
process's allocation of 360 MB/s. The heap's soft limit is twice the old generation, so that garbage sets the resident size. The live
heap is about 600 MB. The samples of delivery rates kept five more copies of the accounts, 190 MB, and now keep only the spend.

## A small cluster

Under `bin/benchmark --rate 8000`, the leader's loop took 9% of a core, and half of that was the sweep, which reviewed 51,000
campaigns a second whatever the load. It now skips a campaign whose pool shows that it is far from exhaustion. In `LedgerCost`, where 40% of the
campaigns have no pool, the idle thread fell from 0.054 to 0.037 s/s in a concurrent pair of runs. The rest of a replica's CPU there was
Raft's threads, the compiler, the receipt store and the load generator's queries.

## What to try next

1. Renew small budgets too, with a pool that grants can use. By the profile, a refill costs roughly ten renewals.
2. Give background tasks a snapshot without accounts, or one that they share.
3. Move the encoding of entries and the check for isolated bidders off the path of a report.
