# On-demand grants: committed or from the leader's memory

## Problem

At most 5% of a budget is below the wallet, so a small or suddenly busy campaign bids through on-demand grants: 86% of
the bids in a cascade. A committed grant is simpler, but its path is two round trips, up to 1 ms of batching, the commit
and the receipt's sync. At a 2 ms round trip and a 5 ms commit that is 9.5 ms or more, and the gateway gives up at 9 ms.
A grant from memory omits the commit, at the cost of a holdback after each election and higher presumed spend.

## Simulated comparison

Both forms pass the fault simulator, which picks one for each seed (2,000 seeds with the final policy).

`bin/simulate slices --seed 12`, at full size. Memory grants have at most 0.0002% net misses and leave at most one price
in every workload; their table is in [docs/slices.md](../docs/slices.md). Committed grants, over 4 s (`scaling`: 26 s):

| Workload | Commit | Net misses, % (worst campaign) | Most left, in prices | Requests with a bid, % | Wallet messages/s |
|---|---|---|---|---|---|
| `zipf` | 5 ms | 3.6 (95.8) | 139.12 | 98.92 | 12,951 |
| `correlated` | 5 ms | 0.6 (4.95) | 0.00 | 98.92 | 3,504 |
| `steep` | 5 ms | 9.1 (98.9) | 104.65 | 99.32 | 17,356 |
| `uneven` | 5 ms | 4 (96) | 43.12 | 98.90 | 10,757 |
| `double_bidders` | 5 ms | 5.4 (97.7) | 140.12 | 98.91 | 14,755 |
| `flash_5` | 5 ms | 26 (99.7) | 1030.00 | 99.24 | 18,201 |
| `flash_500` | 5 ms | 4.5 (97.2) | 89.53 | 99.21 | 12,875 |
| `flash_1m` | 5 ms | 4.4 (97.3) | 96.96 | 99.24 | 10,912 |
| `cascade` | 5 ms | 75 (100) | 269.95 | 26.25 | 29,299 |
| `scaling` | 5 ms | 1.8 (98.3) | 554.34 | 98.63 | 16,579 |
| `edits` | 5 ms | 4.8 (97.7) | 92.00 | 98.95 | 15,403 |
| `zipf` | 2 ms | 0.0004 (0) | 0.96 | 98.92 | 7,840 |
| `flash_5` | 2 ms | 0.0014 (0.63) | 0.96 | 99.24 | 6,498 |
| `cascade` | 2 ms | 2.2 (17.5) | 1.00 | 99.73 | 27,703 |

- At 5 ms almost no committed grant arrives in time. A busy campaign then spends one slice for each report, stays at the
  top of the auction for longer, and asks for still more grants.
- At 2 ms the grants fit, and Zipf demand and the 5 USD flash crowd meet the miss targets. The cascade does not. The
  likely cause is order, not money: runners-up are funded from slices while the winner's last grants wait for their
  commit. That was not isolated.

## A late grant cost the whole bid

The first version waited for a grant until the deadline and then answered no-bid, even if the cell could pay for a
runner-up. A few stalled campaigns thereby blocked all the traffic that they matched: only 84% of requests got a bid under
Zipf demand at full size, against 98.9% with memory grants. The cell now funds its best runner-up shortly before the
deadline. Measured alone at a tenth of the traffic, that raised the bid share from 96.5% to 98.9%, and cut timeouts from
3,351 to 667 of 250,000 requests. The margin was then 1.5 average sync times. It is now 2, because a receipt can wait
behind a sync in progress.

## Conclusion from the simulation

Only memory grants keep campaigns from stalling at these latencies. Committed grants need a commit of about 2 ms or
less, or a longer deadline.
