# The allowance, and reports that the wallet cannot trust

## Problem

Release 0.1.0 let the leader grant 256 prices per cell and campaign ahead of the commit, and held that much back for a
cell lost in an election. With the leader, a gateway and one of its bidders killed, a 2 USD campaign with 1.89 USD
available stopped bidding. The write-off showed 23,099 USD and charged 79,676, paused and later campaigns included.

## Which figure

An exhaustive search of a model with two cells, a budget of 5 and two elections:

| Rule | Result |
|---|---|
| Compute the allowance from the current remainder | Overspends |
| Compute it at the election | Overspends after a change of the price or the cell count |
| Commit it, and apply a decrease at its commit, or an increase at its append | Overspends |
| Commit it, and lower it while a lease has not switched terms | Overspends |
| **Commit it; increase at the commit, decrease at the append, never while a lease is unswitched** | No violation in 499,436 states |

A lease in doubt can stay unswitched for days, which would freeze every allowance. So a fence copies the allowances into
the lease, and only open leases block changes. A campaign created or resumed later thus costs that lease nothing.

## How large

The design started at one cell's share of the remainder. `bin/simulate slices --grant-mode memory --seed 3001 --workload
cascade`, with 32 cells, for 2 s. `R` is the remainder, `N` the number of cells, and each figure is rounded down to a power
of two in prices.

| Allowance | Linearized misses | Lost requests of 500,000 |
|---|---|---|
| `R / (N + 1)` | 5.1% | 13,941 |
| The same, never lowered while grants are uncommitted | 5.5% | 14,155 |
| `4 R / (N + 10)` | 0.005% | 34 |
| `8 R / (N + 22)` | 0 | 0 |
| Always 256 prices, nearly | 0 | 0 |

The first guess was that one grant above its allowance made its whole batch wait for the commit. All rows have that
fixed, and it was not the cause. A cascade spends a whole budget within one commit, so every cell needs its share at once,
and about half of the cells need more than that. The product uses `R / (3 + N / 8)`, close to the fourth row. Its cost: 7
of 32 cells lost together with the leader can hold back a whole small budget.

With 3 cells, single requests were still lost, for two reasons. The last few prices can all go to one cell, so the floor
is 4 prices instead of one. And 64 answered grants could wait for another command before their append, which was a whole
small allowance; the limit is now a quarter of the allowance.

## The holdback is not money left

The holdback did not count when slices were sized, so that an election recalls none. Once cells held 80% of a small budget
in advance, the fault suite's `write-off` scenario failed: the wallet's share of the remainder was all holdback, so it
recalled nothing from an idle cell and refused the busy one. The holdback of a lease in doubt now counts. Counting it only
once the wallet covered it was not enough: recalls stopped one price short, and 53 of 83 prices were spent. But recalled
slices fill the holdback first, and that of many lost cells can exceed a small budget. So it does not count if it would
take more than half of the slices, and the surviving cells spend what they hold.

That exception is deleted. A leader grants only available money, and a lost grant stays part of it, so all lost grants together
are at most the least that was available since the election. With that limit, recalled slices and top-ups never fill a
holdback. Recovery can still presume more than the limit, and a later grant's spend then converts the excess.

## Reports

- A report that broke an invariant halted every replica when it was applied. The leader now validates it before the
  append, and each replica again before applying it, because uncommitted entries can change the verdict.
- A recovery report above 32 MiB ended each leader's term. The leader now asks for one part after another. The ledger
  stages parts by sequence number and charges them with the last, so parts may repeat across leaders.
- The validator's alarm fired in 3 of 102,000 fault seeds, and a fourth never became ready. A gateway whose disk recovered
  during its lease request sent a second one, took the first lease, and reported on a session of the second. A gateway now
  has one request outstanding.
