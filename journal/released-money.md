# How released money reaches demand

## Problem

A schedule releases a campaign's budget over time. Over 31 days, the median budget of the test workload releases half a price a second, and 2 USD one price an hour.
Under the rules for small budgets, such a campaign is at its last cents for a month. Each release would be announced to every cell, every cell with demand would ask
for the same price, and all but one would be refused. But a cell whose bidders skip a campaign cannot tell that it has demand.

All figures are from the slice simulator with the phase `paced` of `load` and 40,000 campaigns, unless a section says otherwise. Gateway `k` gets `1 / k` of the first one's traffic.

## Options that I rejected on paper

| Option | Why not |
|---|---|
| Announce each release, and grant | One broadcast to 432 nodes and at least one grant for each bid. |
| Sample hidden demand in the matcher, and send money there | It locates demand, but does not solve the hard case. With 4 times its rate in demand, spread over 32 cells, and a burst of two prices, a campaign sees at most a quarter of the demand that it needs, wherever the two prices lie. It also needs a second search, and a path from workers that answer `no-match` to the cell. |
| Move unused prices from cell to cell | The same bound holds. |
| Let each cell hold a price beyond the burst | It would work without grants, but a campaign could then spend 32 prices at once, and the interface promises its burst. |

Only a grant lets one price be eligible in all cells. So grants must serve rare demand and nothing else, and they double as the signal that locates demand.

## Design

Eligibility keeps its one rule: a bidder skips a price that neither its cell nor the wallet can pay. The new part is a state at the leader. A **throttled** campaign is announced once as
refused, and its money travels as refills in the replies to reports. A cell's refill request is the evidence of demand, and money that nobody requests probes the empty cells.
If money accumulates, the campaign returns to the ordinary rules. [Slices](../docs/slices.md#paced-campaigns) lists the thresholds. No message and no ledger command is new: a negated
refused price tells bidders that the answer is `no-match`.

## Steps

| Version | Run | Result |
|---|---|---|
| 1. Throttling ends when money accumulates. Allowances of small bursts are 0 | 8 cells, 20,000/s, 20 s | 3,286 grant batches/s, nearly all skipped, and 966 `budget` no-bids. The leader skips a grant above the allowance, so the slowest campaigns never bid and stayed on every list. |
| 2. An allowance is at least one price | The same | 431 batches/s, and no `budget` no-bid. |
| 2 | 32 cells, 250,000/s, 10 s | 6,440 messages/s, and 6.2% of bids by grant. Campaigns with demand below their rate left throttling, and the equal split gave the busiest cell one or two prices. All 11 short flights with ample demand left their schedule. |
| 3. A small burst stays throttled while cells ask, and two grants in a second throttle it. Probes go to busy cells first, and a campaign that is behind serves its largest request first | 32 cells, 50,000/s, 20 s | 2,224 messages/s. 42 of 49 short flights left their schedule, by up to 11% of the budget. |
| 4. Probes after the first two wait until no timer is due | The same | None of 49 did. At the start, 500,000 probes had delayed every timer by seconds. |
| 4 | 32 cells, 250,000/s, 30 s | 2,632 messages/s, 0.69% by grant, 12 `budget` no-bids in 7,500,000, and 73,000 slice entries/s. |

The changes of version 3 were measured only together.

**A wrong oracle.** In the last run, my own oracle found 7 of 87 short flights off schedule. Three were behind by 29 to 40% of the budget, each at the workload's first midnight. It had summed demand over the
whole flight, and I infer that these had none until competitors slowed down at that midnight. The simulator now uses `verify`'s check, which needs ample demand in each second. That check tolerates
at least 1 s of release, which is more than 2% of a flight under 50 s. The other four were behind by 2.0 to 3.1%, in flights of 22 to 26 s. Their burst is half a second, and a refill, its spend and the report take a
good part of that.

## The index

A change of eligibility flips two bits in the campaign's postings, as an exhaustion does, but without the sequence lock: no posting moves, so a concurrent match sees each word before or after the change.
A separate bit set would make the change cheaper, but a match would then read every ineligible posting, where the chunks' bitmaps skip 64 at once. I did not build it. In a profile of a real gateway (6,000 requests/s, two shared CPUs),
finding the winner took 104 samples with pacing and 114 without.

**I guessed wrong about what is expensive.** In that profile, listing runners-up took 293 of the thread's 2,081 samples, against 3 without pacing. The embedded bidder held only the slices of throttled campaigns, so every other
paced campaign listed runners-up, and any refusal lengthened all lists to 32. It now holds every small paced slice, and a list ends at its second funded candidate.

The leader's loop took 805 samples against 246. Most of the difference was the sweep, which evaluated the schedule of every unthrottled campaign about ten times. It now skips those that only wait for a grant request.

## Lost wake-ups

A campaign whose cells all have money sleeps until one asks, for up to 30 s. `verify`'s count of misses found three ways in which none did, which my own oracle had not seen because it judged only ample demand:

- A gateway joined, or was silent for 500 ms and lost its queued requests. It is now probed for every throttled campaign.
- A runner-up spent its cell's last price. Its demand was counted before the debit, so the balance still looked sufficient.
- The cascade rules dropped the request of a burst's runner-up.

With these fixes, and all cells probed at once for a campaign with known demand, misses fell from 5.8% to 0.46% (32 cells, standalone bidders, `tunneled`, 50,000/s, 20 s).

## Ample money ends throttling

I expected another lost wake-up behind [the earlier misses](#what-was-missed-before). A trace of every request, refill and miss showed two other causes:

- **Starved probes.** 1,400 of the 1,636 misses fell in seconds 3 to 8. Every even campaign starts throttled, and left that state only with 45 s of its release unspent. Until then a cell could bid only after a probe,
  and probes waited for 26,000 timers. On 32 real gateways, with late reports, an older build missed 23% and refused some campaigns for 20 s.
- **Money in slow cells.** Shares were sized for a burst of 60 s. The worst campaign had 600 prices unspent, nearly all in cells, while 14 cells waited for a refill.

Both have one root: P5 covers a campaign from 100 prices plus 2 s of release, and throttling went on far beyond that. It now ends at 80 prices plus 1.5 s, and its sizes follow that window instead of the burst.
The sweep checks this level, so a lost or late timer, request or probe delays it by one sweep at most. Raising the probes' budget would have left the second cause, and the dependence on a leader with time to spare.

The runs have 32 cells, standalone bidders, `tunneled`, 50,000/s, 20 s and seed 1:

| Version | Misses | Campaigns at 1% or more | Schedules beyond tolerance | Bids from grants | Messages/s |
|---|---|---|---|---|---|
| Before | 0.464% | 11 | 3 | 2.59% | 2,607 |
| Ample money ends throttling, and empty cells are told their limits | 0.005% | 0 | 4 | 2.52% | 2,611 |
| Also, timers and refills with demand or a short burst go first | 0.004% | 0 | 0 | 2.48% | 2,612 |
| The same, but empty cells are not told their limits | 0.038% | 1 | 0 | 3.35% | 3,031 |

At full size (250,000/s, 400 bidders, 20 s, seed 4201), the third version missed 0 of 1,726,508 impressions, against 0.32%. **It costs the leader more:** 3,185 messages/s against 3,070, 1.12% of bids from grants against 0.96%,
and 97,000 slice entries/s. 4 of 3,521 schedules lagged beyond their tolerance, against 13, but the worst by 6.9 times, against 4. The three that I traced have a burst of two or three prices. In two, those
waited in cells for up to a second while other cells' requests were queued. A recall of such a price, or grants for these campaigns, might help; I built neither.

A real cluster then showed a fourth lost wake-up, of campaigns without ample money. One that was reviewed before any cell had adopted it probed a single cell from the backlog, and slept for 30 s. A probe from the backlog now sets the timer.
The small `paced` test also showed `budget` no-bids for requests whose only match had just been throttled, with no time for a second auction. They are now `no-match`.
With both fixes, the run at full size missed 0 of 1,720,303 impressions, at 3,184 messages/s and 1.12% from grants. The same four of 3,519 schedules lagged, by up to 4.2 times their tolerance.

The rule also ends a daily budget's throttling at midnight. In `midnight` (32 cells, 50,000/s, 12 s, seed 1), grants fell from 8.1% to 7.0% of bids and messages from 4,873/s to 4,431/s, but the latest first bid
came 1.9 s after midnight instead of 1.4 s. I did not trace that. None of these changes has run on real processes.

## Short flights with ample money

Once P5 [judged short flights](test-changes-pacing.md), the run at full size had misses again. A burst of 0.3 s can hold hundreds of prices, but never 1.5 s of the rate, so such a campaign stayed throttled.
The threshold is now at most three quarters of the burst. These are single runs with seed 4201, and the first precedes a few unrelated changes of the wallet:

| Version | Misses | Campaigns at 1% or more | Schedules beyond tolerance | Bids from grants | Messages/s |
|---|---|---|---|---|---|
| Before | 25 | 2 | 3 | 1.13% | 3,209 |
| **The threshold follows the burst** | 0 | 0 | 3 | 1.46% | 3,449 |
| Also, two grants in a second throttle such a campaign, as before (`hasSmallBurst` with the former threshold) | 0 | 0 | 3 | 1.41% | 3,413 |

P5 is a promise, and the leader's target is missed either way, so I kept the second. Of the first run's 62,000 requested grants, 34% fell in the first 2 s, when all campaigns start, and 56% were for `asap` campaigns
with a daily budget, which follow the rules for small budgets. Throttling even campaigns sooner can therefore save little.

## What was missed before

In that run, 3 of 804 schedules lagged by more than their tolerance, by up to 1.9 times. All were flights of about 16 s, in the first 4 s after all 40,000 campaigns had started together, when 26,000 timers are due at once.
11 campaigns missed 1% or more of their impressions, one of them 53%. I did not find its cause.

That code at full size (250,000/s, 32 cells, 400 bidders, 20 s, seed 4201, not used for tuning) **misses its targets narrowly**. The leader got 3,070 messages/s, the start included; an earlier run of 30 s had 2,632.
13 of 3,552 schedules lagged by more than their tolerance, by up to 4 times; the five that were printed are flights of about 15 s. 0.32% of impressions were missed, and 31 campaigns missed 1% or more, one of them 78%.
0.96% of bids were grants, 5 of 5,000,000 answers were `budget` no-bids, none was late, and 681 campaigns bid within 1.3 s of their midnight. A run of 64 s, which `verify` needs to judge the ends of flights, did not fit a heap of 6 GB.
In the run of 30 s, all 87 short flights with ample demand ended within 1% or two prices of their budget, by my own oracle.

The phase `midnight` has daily budgets of 0.01 to 20 USD, and is thus a cascade all day. At 250,000/s on 32 cells, 8.6% of its bids were grants and the leader got 9,384 messages/s, as many before midnight as after.
5,272 campaigns had spent their day's budget, and the last was skipped 1.3 s into the new day.

## Real processes

`experiments/pacing/measure` runs both clusters at once on a 32-vCPU machine, each with one gateway on 6 CPUs, for 15 s after 15 s of warm-up. These are single runs on a contended host, from before the fixes of lost wake-ups.

| Offered | Campaigns | Goodput | p99, ms | Gateway µs a request | Wallet µs a request |
|---|---|---|---|---|---|
| 115,000/s | Unpaced | 76,756 | 21.4 | 33.1 | 8.7 |
| 115,000/s | `paced` | 66,162 (86%) | 17.2 | 31.0 | 12.2 |
| 60,000/s | Unpaced | 54,927 | 12.4 | 48.1 | 13.6 |
| 60,000/s | `midnight` | 57,850 | 10.8 | 45.9 | 24.3 |

The paced run passed the delivery check, with lags of up to 82% of the tolerance. It violated P5 (0.12% of impressions, and all of one campaign's) and the exhaustion check, as a lost wake-up would.
A pair at 150,000/s did not finish within its time limit. After midnight, 1,109 campaigns with ample demand bid within 1.9 s. Good answers were 89.6% in that second and 96 to 99.9% in the next four, against 87.3% and 98 to 100% in the unpaced cluster.

Both paced clusters were much slower in their first 14 s: 10 to 26% good against 41 to 59%, and 35 to 71% against 97 to 100%. All flights start then, and the nodes' warm-up has no paced campaign. I did not separate these causes.

Later single runs on four CPUs of a shared machine, with one gateway, are not comparable with those. At 20,000/s in `midnight`, every check passed, and 411 campaigns with ample demand bid within 1.6 s. Good answers were 97.7 to 99.1%
in the three seconds from midnight, and 92.6 to 100% in the other measured ones. `paced` violated P5 at 20,000/s and 40,000/s (0.02% and 0.11% of impressions), almost only by `budget` no-bids. By my reading of the code, those are requests whose deadline passed
during a grant: even a single cell needs grants, because the wallet keeps one maximum price of each campaign that is not throttled. The [late midnights](pacing-checks.md#a-false-report-of-a-late-midnight) of such runs were an error of the check.
