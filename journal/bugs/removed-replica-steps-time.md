# The clock of a removed replica stepped ledger time

**Symptom.** In a wallet of five, two replicas had clocks one hour ahead, and ledger time ignored them. Removing those two with
`wallet change-replicas`, the obvious repair, stepped ledger time forward by 3,600 s. So did shrinking a wallet of four to one,
when one of the removed replicas was ahead. Such a step ends campaigns early, and near midnight closes a day for good.

**Cause.** `Timekeeper` knew only the number of members. A reading is valid for 2 s, so after a removal the readings of five replicas
were compared with the majority of three. Two wrong clocks that agree were then a majority, and of several majorities the latest wins.

The same omission has a second case. An added replica refreshes its member list once a second. If it becomes the leader within that
second, the list can be that of a former wallet of one, and its own clock counted although the list lacks it. A unit test shows this case.

**Fix.** `Timekeeper` gets the members' addresses, and counts only their clocks. A replica that is not in its own list has no majority,
so it continues the previous leader's time until the list is refreshed.

**Rejected.** Clearing the readings when the count changes misses a reply that is in flight, and a replacement that keeps the count.

**Why tests missed it.** The simulator's wallet has fixed members. `WrongClockIT` now removes a replica that runs under `faketime`.
