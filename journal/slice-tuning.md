# Where a missed campaign's money was

## Problem

P5 failed in a cascade on **one** gateway (0.34% of impressions, worst campaign 29%), with a pricer, and in cascades on larger fleets.

## Method

A temporary trace in the slice simulator sampled each millisecond where the next 40 campaigns' money was (wallet, followers, running cells, stalled cells,
unused grants, in transit), and charged each miss to the largest part. For real processes, `experiments/slices/list-misses` lists each campaign's misses
beside the gateways that lost requests meanwhile. Tuning used seeds 1 to 4. `experiments/slices/variants.patch` has the switches, against commit fb3bf76d.
Figures are misses in the simulator, one for each seed, unless they say otherwise.

## One gateway

**Wrong guess:** that a worker's old ranking, with its three candidates, caused them. On three shared CPUs, 1,123 of 1,219 real misses were bids of the
runner-up, and the simulator reproduced them without workers. The single cell funded 36 to 41% of its bids with grants, so each stall of the wallet lost impressions:

- The wallet kept a quarter of each budget, and recalled more as grants arrived, although there was no other cell to give it to.
- Each campaign began with 256 prices, which last 13 ms at 20,000 requests/s, and its first report left up to 25 ms later.
- From 512 prices on, a quarter of a budget was in the renewal pool. Its withdrawal took a commit, and the campaign then stayed hidden until the next report.

| Change, each added to the previous; `stalling`, 100,000 requests of a cascade | Misses | Grants |
|---|---|---|
| Before | 911; 1,648 | 41%; 36% |
| A single cell holds all but one price, and a burst's runners-up inherit its demand | 71; 447, the worst in the first campaign | 0.4%; 0.3% |
| A burst brings the report forward, and a pool needs 4,096 prices (with fewer background campaigns) | 0; 0 | 1.1%; 1.2% |

The two changes of each row were not measured apart. Real processes on an idle machine then missed 0 of 344,250 impressions, in one run.

**Costs.** A write-off of the only gateway can charge all of a small budget instead of three quarters. The first version also let the cell spend past a lower budget,
which undid that edit: a fault seed found it, and a pending decrease now limits the cap to three quarters. The warm-up's cluster has one cell, so its
campaigns got a high maximum price, which keeps its grants.

**Still open:** at 100,000 requests/s on `tunneled`, a crowd spends a cold campaign's 256 prices in 6 ms, before any refill. One cell then missed 1.1% of
`moving_crowd`, half of it while the leader stalled. A standing slice of `2,048 / N` prices would cover that, but it multiplies what a write-off charges by eight, so it was not built.

## Two to twenty gateways

Each holds over 3% of a budget. A stall of a few milliseconds left one of them behind, with more than 5%, when the wallet's part ended.

| Cascade | The wallet keeps 25% | **40%** | 62%, so that no cell has 5% |
|---|---|---|---|
| 2 cells, `short_stalls` | 0; 23; 0 | 1; 3; 0 | |
| 4 cells, `short_stalls` | 8; 35; 161 | 0; 2; 0 | |
| 8 cells, `short_stalls` | 37; 14; 11; 69 | 5; 8; 5; 5 | 26; 14; 23; 28 |
| 8 cells, `stalling` | 688; 1,732; 1,141; 120 | 598; 1,971; 933; 16 | 907; 1,834; 958; 112 |
| 8 cells, `tunneled`, 62,500 requests/s | 5,466; 2,133; 3,123 | 1,337; 460; 8,698 | |

With short stalls, 13 campaigns of these runs broke P5 at 25%, and none at 40%. Long stalls cost the same under every split. The part is now `8 / N` up to 40%, which
also removes a special case. **It costs grants:** 22% of a cascade's bids instead of 13%, and 15% more packets at the leader. Real processes do not show the gain:
their two runs differed tenfold in timeouts, and missed 0.096% before and 0.31% after. In the second, 582 of 698 misses fell into three stalls of gateways, of about 40 ms.

## Pricers

An offer from a pricer has time for one round trip to the wallet. It spent that time behind the cell's previous batch, or took its fallback three syncs before the cutoff,
just before its grant arrived. Such a grant counted as timely, so the stated late share was 0.1%.

| `moving_crowd`, 400 serving bidders, 1,000 µs | Misses | Worst campaign |
|---|---|---|
| Before | 888 | 4.3% |
| **A batch leaves early if an offer has only a round trip left**, unless that round trip indicates a queue | 279 | 1.0% |
| **Also, a burst takes its fallbacks early only while its grants are overdue** | 10 | 0.08% |
| Instead, count those grants as late, and shrink the wallet's part five times as fast | 5,501 | 26% |

So the obvious remedy was the worst. It also raised standalone bidders' misses from 270 to 1,571. Asking for a grant before pricing was not built, because a grant names
an offer, which exists only after pricing.

**The first version harmed unsteady networks,** which only the reporting seed 7301 showed, so that seed is not untouched for this rule. Both changes now need the mean round trip plus four
deviations to be under 30% of the deadline. The run above then has 18 misses.

| A cascade with standalone bidders on `tunneled` | Late grants | Campaigns at 1% | Timeouts | Misses, which single stalls decide |
|---|---|---|---|---|
| Neither change | 3.0% | 98 | 12,182 | 22,280 |
| Early batches | 11.6% | 329 | 12,855 | 62,705 |
| Both | 8.6% | 233 | 18,856 | 38,144 |
| **Both, only with steady round trips** | 2.7% | 100 | 12,007 | 38,715 |

The manual's rows for `scaling`, for some embedded workloads on 64 cells, for pricers (4,000 or 10,000 campaigns), and for cascades on 1, 8 and 64 cells precede that condition. The pricer's cascade had 2 misses with seed 1, and 1,768 with seed 7301,
nearly all of one campaign. That is not traced. Standalone bidders on `tunneled` gain nothing: one or two campaigns of most runs still miss 1.2 to 2.4%.

## Cascades on 32 and 64 cells

Nothing here improved them. About 0.6% of a cascade falls into the leader's stalls beyond the deadline, by the stall model alone. The heavy tail is a cell that stalls with a slice
of 2.3% and one batch of grants, as guessed: one such stall cost 12,000 misses.

| Variant, 500,000 requests | Misses | Without it |
|---|---|---|
| An allowance of 1/19 of the remainder instead of 1/7; of 1/38 | 14,552; 2,731, and 36,139; 37,217 | 12,252; 1,813 |
| The wallet keeps 33% | 16,135; 2,416 | The same |
| One batch gets at most 2.5% of a budget | 1,606; 10,672 | 2,372; 9,963 |
| The same, with a gateway stalled for 25 ms in every 33 | 3,448; 23,314 | 5,390; 16,452 |
| 64 cells, 250,000 requests: the wallet keeps 25%; and lends 95% of that; or has ten times the tokens | 82,806; 66,408; 85,866 | 75,220 |

A refused request moves on to the runner-up, so every bound on a cell's grants trades rare long outages for frequent short ones. With 64 cells the leader's packets are exhausted by
forwarded requests and reports, a third of the cells run out of tokens, and the cells drift up to 15 campaigns apart.

**Splitting the known sequence in advance does not replace grants**, by this estimate. After `H` ms, Poisson arrivals put a cell of 32 about `0.36 sqrt(H)` ms ahead of the mean or behind it. A cell misses
once it leads the slow cells by more than its response time of 2.5 ms. That costs about 1% if money is assigned 10 ms ahead, and over 14% with the 25 ms of a report. Assigning it 5 ms ahead needs as many
packets as grants do now.
