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

One run each on a 32-core virtual machine. In the run with 128 cells, its CPUs waited for the host's for 24% of the time that they wanted to run.

| | measured | target |
|---|---|---|
| Opening 256 leases | 5.4 s | Missed |
| 1,000,000 bids/s | Leader's loop 80%, followers' 34 to 44%. Reports p50 48 ms, p99 600 ms. Grants p99 48 ms. 2.4 GB | Missed |
| 2,000,000 bids/s | Overloaded: reports took 1.7 s, so slices ran out, and the cells sent 43,000 grant batches/s. 3.1 GB | Missed |
| The leader's kill, 5 s after that overload | No cell was fenced. Reports were current after 8.1 s, and the overload had not ended | Missed |

The benchmark's final comparison of spend failed in that run, because the reports were still stale and so had no amounts.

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
