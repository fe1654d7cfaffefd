# An even campaign kept releasing the old day's money after midnight

`paced-kill-leader-and-gateway` failed its Release check in two of two whole CI runs. One campaign had spent four prices 12 s into a day whose
midnight coincided with the kill. The check allows two prices, the previous day's burst and the new day's line, which was 3.65 prices. The daily budget held.

## Cause

The first guess was that the check forgot the new day's head start of one price. It does not: the new day starts at the higher of that price and what is already released, not at their sum.

The cause is the time between midnight and the day's start, which waits for the election and the dead gateway's fence. The old day's line has ended by then,
so only the burst limits a campaign that is behind. Each reported bid made room in the burst, and released more of the old day's remainder. A campaign
could thus spend all of it at one burst for each round trip, and then start the new day with a full burst. In `EvenPacingTest`, five reports after midnight spent 10 prices instead of 2.
Money that went into doubt had the same effect. Without a fault the window is about 0.3 s, which is within the check's tolerance for the gateway's time.

## Fix

A use of money that may pay for a bid after the day's end also ends the day's line at what is released. That is a charge with a later receipt, any change once the committed
time has passed midnight, and money that goes into doubt within two lease TTLs of it. The ceiling does not fall, and no stored format changes.

| Option | Why not |
|---|---|
| Allow more in the check | The excess had no bound but the daily budget |
| Decide by the committed time alone | After an election, a report can be applied before the time is |
| Exclude the spend that counts against both days from the burst | That amount can outlast the day, and would then stop the next one |
| Lower the ceiling when money returns from doubt | Holdbacks for lost grants rely on that money. It would need the leader's reservation, for at most one burst for each lost cell. The manual states this case instead |

These were reasoned, not built. On two CPUs, the scenario failed its Release check in 2 of 4 runs before the fix, and in 0 of 11 after it. Seven more runs on four CPUs passed.

## A second way into the new day

A history check found even campaigns that spent like `asap` after a restore. The restore only made the day start late. A campaign that was created on a day before
its `start_time` got a line of no length for that day, with a burst of 2% of the daily budget. If its first day then started after `start_time`, that burst counted as released,
which is 29 minutes of the line. A start at local midnight needed no fault. A day that ends before the flight starts now has a flat line, and does not count as a skipped day, which had
put a later start 60 s ahead.

## Why no test found it

The simulator checked even flights, but not the line of a day. It now does, and the mutation `even-day-ends` removes the fix. A seeded test of the ledger checks the bound with late days and a lagging committed time.
Its first version failed 4 of 6,000 seeds with the fix. Two counted receipts that a correction had left in the future. In the others, a change of zone, or a ledger that was two of its short days behind
a receipt, added one burst. The check skips those days. No workload had a start time on a later day.
