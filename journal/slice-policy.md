# Slice policy

## Problem

Large slices strand a small budget in places with no demand for it. Small slices make 400 bidders ask for refills
thousands of times a second. The policy must avoid both for budgets from 2 USD to millions. The rules, the definition of
a miss and the current figures are in [docs/slices.md](../docs/slices.md).

## Options in the earlier model

**The figures in this section come from a discrete-event model that preceded the code.** It had constant delays, no
targeting and 60 s runs. The flat policies were never implemented in the product. Misses in % (worst campaign):

| Policy | Zipf | Flash, 5 USD | Flash, 1M USD | Cascade | Scale-out |
|---|---|---|---|---|---|
| Equal split among the bidders, repeated at each fleet change | 13 (100) | 35 | 0 | 100 | 70 (71) |
| RTBkit's rule: refill each bidder to 0.10 USD every second | 11 (99.3) | 88 | 82 | 100 | 95 (96) |
| Cells, 2 s of demand, idle slices returned, one candidate | under 0.001 | 0 | 0 | 44 (95) | 0 |
| Cells, 5% cap, standing slices, 16 candidates (chosen) | 0 | 0 | 0 | 0 | 0 |

An equal split of 2 USD among 400 bidders is two bids each, and a scale-out stranded the last 10%. A fixed 0.10 USD is
too much for a small budget, which 20 bidders take whole, and too little for a large one: 40 USD/s over the fleet.
Returning idle slices put 13% of bids on demand, at 34,000 messages/s; standing slices gave 0.41% and 2,600. The model
rejected a 50% cap (cascade misses 33%) and routing a thin campaign to one cell (7.6% on demand).

## What the production code did

`bin/simulate slices` first gave 3.4% on demand in the first 3 s of Zipf demand, and 7.7% net misses in the cascade.
Tuning used seed 1 and memory grants. Seed 11 was seen before the last change, and seed 12 was never tuned on. Each figure
is one deterministic run.

### On-demand share

These runs use a tenth of the traffic on 32 cells: `--rate 25000 --campaigns 4000 --bidders 64 --seconds 40`.

| Change | On demand, % | Reports/s | Decision |
|---|---|---|---|
| First version | 1.59 | 689 | |
| Cells state their balances, with the next three changes | 0.89 | 573 | kept |
| ... without the new rule for early reports | 0.90 | 633 | rule kept |
| ... with recalls to half of the cap instead of the cap | 0.90 | 591 | recall to the cap |
| ... without rounding limits to whole prices | 0.87 | 674 | rounding kept; see the cascade |
| ... with early reports after 10 ms instead of 25 ms | 0.83 | 649 | rejected: more messages in total |
| ... with early reports only at four times the demand | 1.00 | 385 | rejected |
| ... with a cap of at least two prices for each cell | 0.43 | 582 | rejected; see below |
| Limits in bid prices instead of maximum prices | 0.64 | 664 | kept |

The first version sized refills from the ledger's holdings, which include grants and unreported spend. For a small
campaign these exceed the cap, so one grant caused a recall, and the recall caused more grants: one campaign had 1,622
grants and 64 bids from slices. The leader now keeps its own table of the balances that cells state.

What remains is mostly the price of the cap. A budget under 640 prices cannot give 32 cells a slice within 5%. Raising
the cap to `min(2 N P, remaining / 2)` halves the grants, but the wallet can then run out with more than 5% left, and the
cascade had 0.35% net misses instead of 0. A promise outranks a message rate, so the cap stays, and the first seconds
after a cold start exceed 0.5%.

That explanation was less than half right. A histogram of grants at full size (10 s, seed 1) put 58% of them on large
budgets. Wrong guess: the first cells to start had taken the whole cap. In fact one campaign had 1,830 micros left, a bid price of
1,660 and a floor of 2,130. It was never exhausted, so each of its offers asked the wallet, which granted the runner-up.

| Change | On demand, % | Reports/s | Messages/s | Decision |
|---|---|---|---|---|
| Before | 2.40 | 1,277 | 7,852 | |
| A cell repeats a refill request that found the cap in other cells | 2.16 | 1,276 | 7,285 | kept |
| ... and caches refusals at a floor price | 0.87 | 1,276 | 4,180 | kept |
| ... and reports early at 190 ms of demand instead of 750 ms | 0.91 | 969 | 3,964 | |
| ... at 95 ms | 1.01 | 659 | 3,877 | kept: a report costs a commit |
| ... at 47 ms | 1.07 | 530 | 3,892 | |
| ... at 95 ms, with a cap of at least 64 prices once a campaign has spent | 0.55 | 673 | 2,777 | rejected |

The last row again gives up the bound of 5%: a cap of only 32 prices, for every campaign, raised the cascade's misses from
0.012% to 0.47%.

### Cold start

The first 10 s of `zipf` stay above 0.5% on demand and 3,000 messages/s. In the earlier model these were limits for steady
traffic, measured over 60 s. Its limit for the first 5 s was 1.5%, and it had none for the messages. Seed 2027 was first
used after the last change to the policy. The model's requests had 8 independent Zipf candidates instead of targeting.

| From a cold start | Model: on demand, % | Messages/s | Product, seed 2027: on demand, % | Messages/s |
|---|---|---|---|---|
| 5 s | 1.3 | 4,400 | 1.03 | 4,110 |
| 10 s | not measured | | 0.78 | 3,378 |
| 60 s | 0.41 | 2,600 | 0.33 | 2,071 |
| 60 s, correlated | 0.083 | 1,600 | 0.057 | 1,298 |

On seed 12, the 3,547 messages/s of the first 10 s are 2,029 grant batches, 805 bidder statuses and 713 reports. A cell
requests 65 grants a second, so batching for 1 ms merges only 3% of them. 30% of the 20,888 requests fall in the first
second, and 100 campaigns cause 79%.

| State of the cell's slice at the request | Requests | % of bids |
|---|---|---|
| None, because 5% of the budget is less than one price for each cell | 10,907 | 0.44 |
| Spent before its refill arrived | 7,683 | 0.31 |
| None, although the budget is larger | 1,578 | 0.06 |
| Its limit is below the impression's floor | 720 | 0.03 |

**Lower bound.** A cap of `C < 32` prices leaves `32 - C` cells without a slice at every moment, and requests arrive at
random cells. Even with instant refills, `1 - C / 32` of that campaign's bids need a grant. Summed over 372 such campaigns,
that is 10,220 grants, or **0.41% of all bids**; they requested 11,781. With 800 statuses and 320 regular reports, the bound
is about 2,100 messages/s. It does not exclude the targets, but leaves only 0.09% and 900 messages/s for all other causes,
and a refill takes 7 ms and a message:

| Variant, seed 12, 10 s | On demand, % | Reports/s | Messages/s | Misses at 1% left, % |
|---|---|---|---|---|
| Unchanged (chosen) | 0.85 | 713 | 3,547 | 0.008 |
| Early reports after 7 ms instead of 25 ms | 0.82 | 1,147 | 3,946 | 0.001 |
| ... and at 3 s of demand, so that every cell reports continuously | 0.68 | 4,529 | 7,007 | 0.013 |
| Cap of the whole remainder instead of half, still within 5% | 0.98 | 774 | 3,904 | 0.21 |

No variant had a miss at 5% left. Continuous reports are the fastest committed refills, so no report schedule reaches 0.5%,
and they cost nine reports for each grant saved. Wrong guess: that a larger share of the last 10% in slices would save
grants. Not built:

- **Statuses every 750 ms** would save 267 messages/s, half of the excess, but halve the margin before a healthy bidder counts
  as isolated.
- **A slice with each memory grant** could remove part of the second cause. A new leader would then have to recover
  uncommitted slices as well as single offers, to save at most 22% of a load that the wallet
  [sustains three times over](wallet-ceiling.md).

### Cascade

Full size, 2 s of cascade. Wrong guess: that the misses were only an effect of jitter. They remained with constant delays.

| Whole list | Collected remainder | Deferred return | Net misses, % |
|---|---|---|---|
| no | no | no | 4.5 |
| yes | no | no | 14.4 |
| no | yes | no | 11.6 |
| yes | yes | no | 2.3 |
| no | yes | yes | 7.7 |
| yes | yes | yes | **0** |

- **Whole list.** A grant request listed only the candidates above the first one that the cell could pay for. Eight
  offers in a batch all counted on the same slice of one price, and seven found it spent. It now lists every candidate.
- **Collected remainder.** Each cell's return revived an exhausted campaign for a bid or two, and such campaigns filled
  the lists of 16. The wallet now waits for all returns.
- **Deferred return.** A cell returned its slice as soon as it learned of the exhaustion. It now does so in its next
  report, and by then the offers in flight have spent it, so most campaigns never revive.

The first two were each worse alone, because the failure sustains itself: an overflowed list causes a retry, its grant
times out, and the returned money revives another campaign. Rounding limits to whole prices cut the misses at 1% left from
40% to 4.4%. Lengthening the lists on a burst of grants gained nothing measurable (2.28% without, 2.33% with, before the
deferred return). It stays on an argument: three 2 USD campaigns are spent before the first refusal can arrive.

Read exactly at the response, 0.3% misses remain. 5% of 2 USD is 44 microseconds of this traffic, and group syncs reorder
responses by up to 1 ms. With constant delays the count is 0. The simulator first judged the net count.
An independent check rejected that: 1 ms is a quarter of a campaign's life, so a stall with 30% left would pass. The
verdict is strict again, and a test requires no miss with constant delays.

A cell now delays a runner-up's bid after an exhaustion. That changes only the order of responses, and costs those bids up
to 0.75 ms. Runs of 4 or 5 s, seed 1:

| Delay | Misses, % (worst campaign) |
|---|---|
| None | 0.36 (27.5) |
| 0.45, 0.6, 0.75 ms | 0.041 (20.9), 0.011 (7.4), 0.002-0.012 (6.5-21.7) |
| 0.75 ms, counted from the end of the previous delay | 0.011-0.014 (17.3-21.1); rejected |
| 0.75 ms, except when a revived campaign runs out again (chosen) | **0** |

A campaign that was revived for a few prices delayed the last bids of the current winner, and the next one overtook them.

With constant delays, three other seeds had 2-4 no-bids: a bidder funded an offer from a slice that the cell had just taken
back, and listed no runner-up. It now lists them for a campaign whose slice was recently recalled.

### Edits

Counted from the commit of each edit, `edits` had 97 misses (worst campaign 2.1%) on seed 11. The API allows 2 s for a
raise or a resumption to take effect, so the simulator now allows 50 ms. Seed 12 then had none.

An independent check found that the allowance covered every edit, although the API gives none for a lower budget. Limited
to raises and resumptions, seed 12 has 82 misses (worst campaign 3.38%), and 129 without any allowance. The wallet
subtracted a pending decrease at once, and declared the campaign exhausted for 35 ms while the cells held its remainder.
Recalling to half of the remainder first left 61 misses, because a return vanished from the remainder between its arrival
and its commit. Counting uncommitted returns left none.

### Placement

400 bidders start in random order on 50 hosts, for 32 cells.

| Swap rule | Moves | Last move | Hosts for each cell |
|---|---|---|---|
| One bidder considered in each round | 588 | 55 s | 2.3 |
| A tenth of the bidders in each round | 640 | 6.8 s | 2.3 |
| ... and a swap must add 2 same-host pairs (chosen) | 496 | 5.8 s | 2.5 |
| ... or 3 pairs | 434 | 4.9 s | 2.9 |

With cells on so few hosts, draining whole hosts can empty a cell. A draining bidder therefore serves for another 500 ms,
while the wallet moves replacements in. This was added by argument, together with the faster swaps.

## One policy, and the refund of grant tokens

The cap of 5% assumed that every grant is in time. Cells now hold half of the remainder, and more as grants get late.
The throttle, advances and reserve are deleted, and a token bucket limits late grant batches. On the `tunneled` network,
the worst campaign's strict misses under Zipf demand fell from 29.7% to 2.6%, but in a 5 USD flash crowd rose from 68% to 80%.

Cascades under stalls regressed, so several refunds were tried. Each row is one simulation of 5 s at full size, seed 3001.

| tokens refunded | `stalling`: strict, % | linearized, % | requests with a bid, % | `tunneled`: strict, % |
|---|---|---|---|---|
| Release 0.1.0 | 23.5 | | 85.4 | 42.5 |
| 1 if all offers are in time | 41.1 | 35.0 | 95.0 | 41.2 |
| **2 if all are** | 28.5 | 14.6 | 91.5 | 41.0 |
| 2 if all are, 1 if any is | 30.8 | 17.2 | 91.3 | 41.7 |
| 10 if all are | 30.6 | 16.2 | 91.4 | 43.6 |
| 2 if any is | 28.7 | 13.3 | 91.4 | 42.1 |

Two tokens for a timely batch gave the fewest strict misses of these refunds on both networks, at a cost of 3.5 points of
bids under stalls. No other seed was run.

## The study behind that policy

Means of three seeds, strict misses in %. *Paced*: 500-price campaigns at 40 requests/s. *Slow* is `congested` with a 3 ms
round trip. Cascades ran for 1 s on one seed.

| One change | Paced, `congested` | Paced, slow | Zipf, slow | Cascade, `uniform` | Cascade bids, `congested` |
|---|---|---|---|---|---|
| Release 0.1.0 | 1.63 | 3.37 | 5.02 | 0.01 | 84 |
| ... with two prices per cell | 0.82 | 1.75 | 2.36 | 3.8 | 83 |
| ... without its throttle | 6.49 | 16.5 | 15.2 | 0.01 | 4 |
| Cap of half of the remainder | 0.11 | 0.35 | 0.15 | 0.81 | 99 |
| ... without ranking cells by late grants | 0.26 | 0.51 | 0.15 | 0.81 | 99 |
| ... with a cap that ignores late grants | 0.12 | 0.55 | 0.25 | 0.81 | 90 |
| ... without tokens | 0.11 | 0.35 | 0.15 | 0.81 | 69 |
| ... with reports every 50 ms | 0.13 | 0.38 | 0.25 | 0.97 | 99 |

In a model of a cascade, one exact counter had 12% strict misses at latencies of p50 5 ms and p99 9 ms, so linearized misses
are judged. The network that this page calls `tunneled` above is now `congested`.

## Fitting the network

| Measured on the test machines | `tunneled` |
|---|---|
| A round trip: 1.0 ms at best, p50 1.5-1.9 ms, p99 2.8-4.6 ms on a few machines | One way: 0.5 ms plus an exponential of 0.5 ms, so p50 1.8 ms and p99 4.3 ms |
| 1.0% of round trips over 10 ms on 228 machines, from steal time | The process stalls of `stalling`, which give about 1.1% by calculation |
| The leader handled 26,000 packets/s | That limit. It is the most that was seen, and may not be the ceiling |
| 3.5-4.4% of gateway-requested grants were late | 2-3% under Zipf demand |

Raft adds four packets at most once per millisecond. That interval is inferred from the leader's 13,000 packets/s under
Zipf demand.

## Splitting small budgets in advance

A flash crowd spends 5 USD in 20 ms, before any refill. Its grants then need 64,000 packets/s. With the cap of half of the
remainder, idle cells held only 5% of it, and the worst campaign of a moving crowd missed 66% on `tunneled`.

Linearized misses in %, with the worst campaign in parentheses. Seed 1, 3 s, of which 2 s have the phase. Each figure is
one run, and cascades under stalls vary by a factor of two between nearly equal variants. The first table has Raft packets
for every entry.

| Held in advance | Cascade, `uniform` | Cascade, `tunneled` | Cascade, `stalling` | Moving crowd, `tunneled` | Zipf, `tunneled` (4 s) |
|---|---|---|---|---|---|
| 5% | 0 | 54 | 16 | 5.0 (66) | 0.056 (36) |
| 75%, reserved fallback | | | | | 0.004 (1.5) |
| 85%, reserved fallback | 0.004 | 42 | 8.9 | 0.43 (7.3) | |
| 90%, reserved fallback | 0.011 | 47 | 12 | 0.37 (7.7) | 0.009 (4.0) |
| ... and a batch every 3 ms | 0.010 | 28 | 11 | 0.32 (9.7) | |
| ... and one unanswered batch | 0.008 | 13 | 15 | 0.14 (6.8) | |
| ... and cells return the slices of later runners-up | 0.009 | 40 | 15 | 0.37 (7.9) | |
| 96%, reserved fallback | 1.6 | 53 | 34 | 0.41 (10) | 0.024 (14) |

- **Reserved fallback.** Without it, holding 90% missed 11% of a cascade on `uniform`, as the study had found. Wrong guess:
  that cells drift apart. They do, but the wallet's part corrects that, unless requests that list every candidate spend it
  several campaigns ahead. Ending the list at a slice of three prices did not help (12%): waiting offers counted on the
  same slice.
- **Falling back in time** instead of waiting until the cutoff cut a stalling cascade's `budget` no-bids from 5,021 to 166.
- **Strict misses** in a cascade on `uniform` rose from 0.5% to 20%. The order of bids differs by a few milliseconds.

| From 75%, one unanswered batch | Cascade, `tunneled` | Cascade, `stalling` | Other effect | Decision |
|---|---|---|---|---|
| Unchanged | 5.1 | 12 | | |
| Two unanswered batches; any number | 36; 45 | 6.9; 4.5 | Moving crowd: worst 5.6; 25 instead of 1.9 | one, because `tunneled` is the measured network |
| No runner-up delay and no suspension of candidates | 5.4 | 11 | Strict misses on `uniform`: 20 instead of 12 | both deleted |
| No cache of refusals at a floor | | | Zipf: 5,370 messages/s instead of 2,661 | cache kept |
| The wallet keeps 3 times the recent grant requests, up to half | | | `floors` on `uniform`: 0 campaigns over 1% instead of 7 | kept |
| Limits in maximum prices; cells return fractions | | | The same: 3; 6 | rejected |

On seed 3, with 80% held, six times the requests and no upper limit took `floors` from 2 campaigns over 1% to none, and
the worst campaign on `tunneled` from 16% to 2.9%. Sizing the wallet's part by all spend, instead of grants, was as good on
`uniform`, and doubled the misses of small campaigns on `tunneled`. Stating every changed balance gained nothing.

Keeping at least two prices per cell at the wallet removed the misses of about 60 short-lived campaigns of 120 to 400 prices on
`uniform`, and tripled them on `tunneled`. Doing so only while no grant is late still left one campaign at up to 4.7% on
`uniform`, so it was rejected.

What remains:

- **Cascades under stalls.** Two stalled cells hold 5% of a campaign, and so does a stalled wallet. Holding 73 or 86%
  instead of 80% did not help, over three seeds. On `stalling`, strict misses and timeouts together are 692,000 of
  1,250,000 requests, against 476,000 in release 0.1.0, although timeouts fell from 134,000 to about 55,000.
  Linearized misses and timeouts together were 222,000 and 321,000 on two later seeds. The simulator of 0.1.0 counts no
  linearized misses.
- **Budgets of a few hundred prices that last under 300 ms.** The wallet's part ends while cells still hold 8%, and a recall
  takes 50 ms. A skew between gateways has the same effect: with weights of `1/k`, one such campaign missed 48%, and none
  did while cells held 5%.
- **The last campaign of a cascade whose traffic stops**, because no later request spends what other cells still hold.
