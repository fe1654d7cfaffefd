# Schedules in the ledger

## Problem

With 200 month-long campaigns at 1,500 requests/s, five were exhausted within a minute and 191 never bid. Campaigns needed even pacing
and a daily budget, and the daily budget had to be as hard as the total one: through elections, cut-off cells, money in doubt and wrong clocks.
The ledger's work had to follow the bids, because 400,000 campaigns times one release a second would exceed all its other work.

## Decision: one cumulative ceiling that never falls by itself

`spent + leased + in doubt + pool <= ceiling <= budget`, and `available` is what is left below the ceiling. The ceiling is a function of the campaign's
stored schedule, its zone's current day and the committed time. A charge stores a new schedule only if it changes one.

Every existing proof about money (uncommitted grants, holdbacks, followers' shares, pools) assumes one thing: `available` falls only when the leader has reserved the
difference. A ceiling that only rises is a series of top-ups, which those proofs cover. An edit that lowers it reuses the pending decrease of budgets. The allocator and the
reviewer needed no change for safety.

| option | why not |
|---|---|
| The leader commits releases | Campaigns times seconds of log, and a long entry at midnight |
| A counter that is reset at midnight, with a recall of all slices | A cut-off cell cannot be recalled, and 40,000 campaigns would stop until their refills. Leaving held money in place and counting it against the new day needs neither |
| Money tagged with its day, which cells refuse afterwards | It puts a time comparison into every debit of cells and bidders, and a tag into every amount of the protocol |
| No allowance for paced campaigns | Built first for small even campaigns. The leader then skipped every grant whose commit would be late: 3,300 refused batches/s, and a campaign with sparse demand starved. It is not needed for safety. They have one price now |

These were reasoned, not built, except the last.

## Which day a bid belongs to

A bid belongs to the day of its receipt, whose time comes from its cell's estimate of ledger time. That can lag or lead the committed time, so one instant cannot be the boundary. There are two:

- **A cell that lags** could date a bid yesterday and pay for it with today's grant, because a grant carries no time and a predicted receipt precedes it. So a day starts only when every open lease has
  reported past midnight. Fenced leases get no money, and their lost grants are limited by what was available at the fence.
- **A cell that leads**, or any cell before the day starts, dates bids today and pays with yesterday's money. So a report carries its latest receipt time, and spend that may follow midnight counts against both days.
- **Recovery** charges an offer in flight before the gateway has dated it, and presumed money can later pay for a cut-off cell's bid. Such charges count as dated two lease TTLs later.
  The first version used a constant 60 s, which was wrong for a longer `--lease-ttl-ms`; the leader now commits its setting with each day.

The cost is that under 100 ms of spend counts twice at midnight. Splitting each report by day would avoid that, for a second set of amounts in every range.

`models/daily-budget.pml` has two cells, one midnight, an election, fences, recovery and write-offs: 112,306 states, and 8 s of CPU for all eight runs. It is unsafe without any one of seven rules.
Its first version failed with all rules, and the model was wrong: a write-off can presume the money of another lease's lost grant, and that bid later converts it. Bids never exceed the
limit, but bids plus presumed spend do until the conversion, exactly as for the total budget. The model has no followers, edits or zones; the simulator has them.

## Even pacing

The released amount follows a line from an anchor to the end of the flight or the day, whichever is lower, and stays within a burst of the spend. Values are computed from the line's ends in integers, so
0.75 micros/s is as exact as millions of dollars. The anchor moves only when the burst has limited the release, which spreads the unused money over the remaining time.

- **The burst uses the planned rate, not the current one.** The current rate grows without limit near the end of a period without demand, so the whole daily budget would be released just before midnight.
  The ceiling cannot fall, and the next day would start as `asap`.
- **The burst has at least two prices.** With one, the release stops while that price travels to a cell and its bid is reported. By calculation, 50 prices in 60 s with a delay of 0.3 s would fall 4.6 prices behind.
- **A burst under 2 s does not move the anchor at once.** Unreported spend fills such a burst, so each slow refill was spread over the rest of the flight, and the lags added up. The line now stays ahead of the
  release by the difference. With one simulated cell, 60,000 requests/s and commits of 60 ms, 14 of 909 schedules left their tolerance instead of 40 of 904; with 25 ms, none did in either version. At full size it was 3 instead of 4, among other changes.
- **Money in doubt is outside the burst**, or one lost cell would stop a campaign until its write-off. When it returns, the anchor keeps what was released.
- **A day without a charge stores nothing**, so the state after several days must be at least what any read in between has seen. The next day therefore starts with a burst, not with one price.
  A property test checks that the ceiling never falls.

## Zones, corrections and restores

- The leader commits `(zone, start, end)`, once for each zone. If two leaders' zone databases differ, the next day starts where the last ended, and a remainder of under half a day gets no budget of its own.
- After a change of zone, the period lasts until a day of the new zone starts at or after the old day's end. That is up to two days on one budget. Prorating would break the promise for one of the two zones.
- After a correction of time, a daily campaign does not bid until the time is back in the latest started day. Continuing with that day's money would put two budgets into the corrected day's receipts.
  The first version had no other rule, so an error of a year disabled daily budgets in that zone for a year, for new campaigns too. Dates over 24 hours ahead are now discarded:
  the stop lasts at most a day, and the falsely dated receipts do not count against their date when it really comes.
- A restore has totals without times, and counts all that the backup lacks against its own day.
- A first daily budget must count what the campaign has spent today, but a per-charge hook for unpaced campaigns would cost on the hottest path. The ledger copies the spend column at UTC midnight instead, and keeps two copies.
- Spend under 0.3.0 has no day in the ledger, and counts against none. Counting it all against the day of the upgrade would stop every older campaign that gets a daily budget then. The manual states the exception.
- An import's wait for its lower budgets times out 5 s after the last one that bound. A fixed 5 s was too short for 400,000, because a cell returns at most 2,048 slices in a report.

## Cost

`LedgerCost 32 CAMPAIGNS 250000 [asap|even]`, on two shared CPUs, where equal runs differ by up to 50%. Times are the leader's thread in 2 s of load, with the distribution of released money.

| campaigns | load | across midnight | longest step at midnight | heap |
|---|---|---|---|---|
| 40,000 unpaced, before schedules (mean of 12 intervals) | 303 ms | | | 69 MB |
| 40,000 unpaced, with schedules (the same, alternating) | 315 ms | 263 ms | 3.0 ms | 69 MB |
| 40,000 with a daily budget | 280-610 ms | 355 ms | 2.4 ms | 76 MB |
| 40,000 even with a daily budget | 370-640 ms | 970-1,140 ms | 16-21 ms | 88 MB |
| 400,000 unpaced | 190-310 ms | 282 ms | 10.8 ms | 426 MB |
| 400,000 with a daily budget | 500-640 ms | 590 ms | 11.6 ms | 492 MB |

A schedule is up to six objects, and their cache misses were 27% of the thread. Caching the last evaluation saved a fifth across midnight (1,250-1,290 ms before). A flat column would save more, at the price of handwritten codecs.
The step at UTC midnight is the copy of the spend column, which also takes 16 bytes a campaign. The longer steps of even campaigns are the timers of throttled campaigns, not the ledger.

## What the checks found

- The simulator's check that paced campaigns bid again after faults failed in 3 of 4,000 seeds. The time of the next release named midnight even if no day releases that much, so the leader waited for the rest of a
  batch while a price was available. With real days, that stranded up to two prices in the last minute.
- No seed broke the daily limit. Seven of eleven mutations fail within 250 seeds. Four survive 1,200 seeds, and `DailyBudgetTest` catches them: the wait for lagging leases, the recovery horizon, the stop after a correction and the day of a pool's charge.
- Seed 12228, which has no pacing, showed that a single cell spent past each lower budget, so that the edit was undone. Such a cell may hold a whole remainder, and that figure includes
  its unreported spend. While a decrease is pending, the cells now keep at most three quarters.
