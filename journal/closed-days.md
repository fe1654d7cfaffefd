# Closed days

## Problem

Release 0.3.0 called a day final once a leader's clock, and every lease's report, had passed it. Its rows were still
recomputed from receipts' times, so anything that added a receipt with an old time changed an invoice:

- a write-off, and the receipts that were found after it;
- an accepted loss whose log returned;
- a leader whose clock was ahead at midnight, and was then corrected;
- a restore, followed by a leader whose clock was behind.

Five fixes had each guessed when a clock was wrong. None could help with the first two cases, which involve no clock.

## Decision

A receipt gets its invoice day when a rollup covers it: the day of its time, or the first open day. `CloseDay` is applied only
when all of the day's rows are in segment files, and the ledger refuses any later segment of that day. A closed day is thus a set of
immutable files, and serving it reads no receipt. Time only chooses when to close: after ledger time and every lease have passed the day.

An export must name the same day for each receipt. The rollup therefore remembers the exceptions: sequence ranges that it covered late,
and the values of each presumed receipt and adjustment. A healthy cluster stores no range.

## Options

| option | why not |
|---|---|
| `CloseDay` stores each open stream's charged sequence, and rows are recomputed | 8,000 streams for 365 days are 2.9 million bounds in every snapshot. The bids of an accepted loss are below those bounds, so their return still changes the day. A restore that lacks pruned receipts changes it too. |
| An invoice day in each `RecoveredReceipt` | A restore compares these records with the backup's, and creates adjustments anew, so the field would have to survive both. A receipt that lost it would be counted in a closed day and in an open one. |
| Mark only the late recovered receipts | "Not marked" then means "already invoiced", so a mark that a restore lacks hides spend. With the covered ones marked, an unknown receipt is invoiced on an open day. |
| `from` and `to` of an export select by invoice day | Monthly exports would never miss a late receipt. But a prune selects by time, and must match its exports, and a scan could no longer skip segments by time. |
| Close every day that ledger time has passed | If most clocks jump a year ahead, one rollup closes a year, and after the correction all spend lands on one day. The leader closes only up to the last finished day with spend. Later empty days are closed by the first request for them. |

## Restore

The gateways store the rows of closed days, and the rollup at the last close, as a fourth restore table. `MarkDaysFinal` follows that copy, and only
it sets the `final` column. Without that second entry, a replica that restarts while no gateway runs could not tell whether a day is final.
The settlements and campaigns are copied before the days, because the rollup refers to them.

## The upgrade

0.4.0 confirms old presumed bids as soon as it starts, which would have changed the days that 0.3.0 had shown as final before the first rollup
closed them. The first entry of format 4 therefore stores that day and the number of recovered receipts. The first rollup gives later receipts an open day.

## What was wrong at first

- The readable bids of a log with an accepted loss were never covered, because a stream's bound would hide the missing ones. They would have moved
  to the first open day at every close, and never been final. They are now listed one by one, and covered as ranges.
- A stream's bound cannot cover bids that are found after a write-off, because copies of its log appear in any order. They use ranges too.
- A restore read the days only from the lost ledger and its ancestors, as it does for other tables. The property test restored one backup three times, and lost
  the day that the first restored ledger had closed, because the second had made no copy yet. It now takes the most days of any ledger of the cluster.

## Costs

- Each presumed receipt and adjustment has a second entry of about 15 bytes in the snapshot, until it is pruned.
- Up to three gateways keep all daily rows, and a restore reads them into memory.
- If a restore cannot recover the settlements (over 16 MiB, or a prune of receipts newer than the backup), it returns presumed spend as
  one adjustment on an open day, although closed days have it too. Confirmed spend is not affected.
- A clock that stays far ahead past its midnight closes the days up to it for good.
