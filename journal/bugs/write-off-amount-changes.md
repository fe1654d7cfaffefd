# A write-off could not succeed while other cells bid

**Found by** an independent test of the money protocol, by a model.

**Symptom.** A cell was lost with the leader. `write_off_micros` changed several times a second, so 24 of 24 attempts got 409.

**Cause.** For grants that the election may have lost, the charge included the allowance up to the money available *now*, which
follows other cells' returns and refills.

**Fix.** From the first entry of a later term, the ledger keeps for each unswitched lease the least money that has been available.
A lost grant stays part of the available money, so that is a bound, and it never rises. The leader holds the same figure back, so
other cells do not lower it. What recovery charges to one lease is deducted for all leases of its term.

**Rejected.** Taking the figure once, at the fence: a top-up before the fence would count, and another cell's lost grants
could take the available money below it.

**Test.** `AllowanceTest.writeOffAmountFollowsNeitherReturnsNorTopUpsNorASnapshot`. The simulator checks after every commit that no
fenced lease's charge has risen.

**Cost.** Each replica scans all campaigns once per election, as only the leader did. A snapshot holds one more figure per campaign
and unswitched lease. Entries of earlier formats set no limit, so a lease that is in doubt at the upgrade gets its limit then.
