# Urgent recalls, and money in transit

## Problem

The [policy that splits small budgets in advance](slice-policy.md) missed up to 8.5% of a short-lived campaign on `uniform`,
8.6% of a cascade on `tunneled`, and 23% on `stalling`.

## Method

A trace sampled, each millisecond, where each nearly spent campaign's money was: at the wallet, in running cells, in stalled
cells, in unused grants, or in transit. Tuning used seeds 1 to 13, 32 cells, 128 bidders and only the phase's traffic. *Cascade* is
1 s, or 250,000 requests. *Short* is 96 campaigns of 120 to 420 prices at 1,250 requests/s each. *Crowd* is 40 moving crowds.
One long stall decides a cascade's total, so variants within a factor of two on four seeds cannot be ranked.
`experiments/slice-recall-variants.patch` has most variants, against commit 684baf6.

## Causes and changes

| Cause in the traces | Change | Misses before | After |
|---|---|---|---|
| A recall waited for one report's reply, and its return for the next report | Send it at the tick, and report early, while the wallet has less than its grant reserve | Short, `uniform`: 276; 26 of 192 campaigns over 1%, worst 17% | 3; 1; 1.7% |
| Recalls caused grants, which caused recalls, until the last 12% of a budget were all grants | Leave 2.5% of the budget in the cells | Short, `tunneled`, with urgent recalls: 376 | 183, with the next row |
| Those notices saturated the leader's packets in a cascade | None to a cell that requested grants in the tick | Cascade, `tunneled`: 15,565 and 25,522 | 4,640 and 22,935 |
| Queued offers kept distant fallbacks, and asked for grants beside unused ones | Review them after each reply | Cascade, `tunneled`: 38,793; `stalling`: 122,659 (two seeds) | 13,673; 82,546 |
| Cells returned what they would have spent within 5 ms | Keep the demand of the last 10 to 20 ms | Cascade, `tunneled`: 11,133 (two seeds) | 5,126 |
| A report cancelled fresh unused grants, and the revival waited for a tick | Delay the report by up to 10 ms, and announce at the commit | Cascade, `tunneled`: 144,952 (eight seeds) | 121,548, with announcements before the commit too |
| Two lagging cells held exactly 5% | The wallet keeps a quarter instead of a fifth | Cascade, `stalling`: 175,617 (four seeds). Crowd, `tunneled`: 339 | 107,486, likewise. 489 |
| The first offers of a cascade listed three candidates | Lengthen the lists after five consecutive offers for one small campaign | 21 `budget` no-bids on `uniform` at full size, seed 4302 | None on 13 seeds |
| Refills took 5 to 12% of a budget out of reach for one commit | No refill for the runners-up of such a burst | Cascade, `uniform`: on 2 of 6 seeds | On 1 of 8, for the first campaign |

## Rejected

| Variant | Result |
|---|---|
| The wallet keeps half or 95% of each campaign of a cascade, which is the best case of recalling those next in line | `tunneled`: 35,635 and 108,265 misses instead of 11,133, as 9 to 13% of grants are late. `stalling`: 48,480 and 164,205 instead of 78,850 |
| The wallet keeps 4% | Crowd: 146 instead of 339. Short, `uniform`: 24 campaigns over 1% |
| A reserve that grows with the square root of recent spend | Short: 4 misses on `uniform`, but 549 on `tunneled` |
| A limit on one batch's grants; no requests while the disk stalls; a lagging cell returns its next slices | No gain above the noise |
| Announcing a revival before its commit | Exhaustion changed with every report, and cells asked in vain |
| No refill during any burst; at most 2.5% of a budget in uncommitted refills (`uncommitted-refill-limit.patch`) | Both fix cascades on `uniform`. Crowd: 7 and 10 campaigns over 1% instead of 3. The second adds 9% to a `congested` cascade |
| Refilling the last listed runner-up in advance | No gain on `congested` |

## What stalls cost at least

`experiments/stall_bound.py` has the stalls of `tunneled`, no network delay, and every answer at the deadline, which is the most
favourable time for linearized misses. In its cascade, each campaign is split equally, and any request spends any running
holder's money.

| Holders | 1 | 2 | 8 | 21 | 33 |
|---|---|---|---|---|---|
| Misses in 300 s of cascade, % | 0.51 | 1.42 | 3.19 | 0.45 | 0.68 |

So no equal split reaches the target of 0.01%. This bounds neither unequal splits nor replicated holders, and the product is
several times above it.

| The wallet's share of an 800-price crowd | 0 | 4% | 12% | 25% | 50% | 100% |
|---|---|---|---|---|---|---|
| Campaigns over 1% through the leader's stalls, % | 0 | 0 | 0.48 | 0.72 | 0.92 | 2.17 |

The 72% of seed 4302 was one 24 ms stall of a leader that had 12% of the budget. **That is a trade-off, not a bound:** a
wallet with 4% avoids it, and breaks short-lived campaigns even on `uniform`. The two look alike until their first request.

## Against release 0.1.0

Misses plus timeouts, in thousands of 1,250,000 requests, at full size on the unused seeds 5301 and 5302. The simulator of 0.1.0
got a counter of linearized misses for this. Its requests have no restrictions, and its bids no witnesses.

| Network | Workload | 0.1.0 | Now | 0.1.0, strict | Now, strict |
|---|---|---|---|---|---|
| `stalling` | `zipf` | 31.3, 32.0 | 31.9, 33.4 | | |
| `stalling` | `flash_5` | 30.5, 31.1 | 33.7, 32.2 | | |
| `stalling` | `cascade` | 275, 281 | 147, 195 | 470, 467 | 549, 574 |
| `congested` | `zipf` | 7.5, 11.2 | 6.4, 6.2 | | |
| `congested` | `flash_5` | 11.4, 13.0 | 15.2, 6.9 | | |
| `congested` | `cascade` | 769, 781 | 780, 784 | 869, 880 | 863, 866 |

In the first two rows, misses fell from about 500 to about 20 or fewer, and timeouts rose. The cause of those is not traced.

## Also found

- The last campaign of a cascade whose traffic stops broke P5 on 2 of 8 `uniform` seeds: no later request spends the other cells' slices.
- On `tunneled`, every traced `budget` no-bid was an offer that still waited for its grant at the cutoff.
- `GRANT_TIMEOUT_NANOS` never was a timeout. An offer waits for up to three quarters of a long deadline, which a distant
  wallet needs, so the constant was only renamed.
