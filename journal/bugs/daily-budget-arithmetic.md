# Three errors in the arithmetic of daily budgets

All three were found by reading `Schedules`, and reproduced on a local cluster with a client that records its bids.

## A very large daily budget stopped the wallet

The API accepts any `daily_budget_micros` up to 2^63 - 1. The day's limit was `base + daily budget`, where the base is the spend of
earlier days. With 2^63 - 2, that sum was negative from the second day on. Cells kept bidding from their slices, so nothing showed until the
next edit: a pause failed the ledger's invariant while it was applied, and all three replicas exited.

The sum now saturates, in one method that both users call. A lower limit in the API was the alternative. It would need a limit on the
total budget too, which earlier releases did not have. The property test of the ceiling now also draws amounts near 2^63.

## The last day of an even campaign released only part of its daily budget

The day's line always ran to midnight, also when the flight ended earlier. A flight of 60 s whose budget equalled its daily budget
spent 0.8% of it. One from 09:00 to 12:00 would spend 20%, and a longer flight that its daily budget limits would lose the rest of its last day.
The line already started at `start_time` on the first day. It now ends at `end_time` on the last.

The burst of later days still assumes 24 hours, so on a short last day it is less than 60 s of the rate. That keeps the schedule independent
of whether a campaign was read on a skipped day.

## `explain` named the wrong time after a change of zone

After a change to a zone whose midnight comes earlier, the period lasts until that zone's second midnight. `explain` gave the former zone's
midnight, at which nothing is released. The ledger has no calendar, so it now adds whole days of 24 hours to the new zone's next midnight.
That is an hour off if the clocks change on that day, and exact from the next midnight on.
