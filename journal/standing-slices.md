# Standing slices and pools

**Problem.** The ledger kept a dense column of holdings for each lease, and the leader kept a second one for sizing. At 128
cells and 400,000 campaigns that was 820 MB. Each new lease requested 400,000 first slices through the log, and a new
leader visited every lease for every campaign, for longer than the fence timeout at 256 cells.

**Decision.** Each campaign has one *standing slice* and one *pool*. A lease holds the standing slice of every campaign
below its adopted count, plus a difference. Only a campaign with a nonzero difference has a row.

## Method

`LedgerCost 128 400000 1000000` times the leader's thread on virtual time, with 40% small budgets, a refill for every tenth
bid and a grant for every 250th. **All figures are from three shared CPUs of a machine with a load average near 30**, one run
each. The same build varied by 30% between phases, so only the large ratios are reliable.

| | dense | standing slices, and no scans | + sparse leader tables | + large pages, sweep filter | + short prefetch loops |
|---|---|---|---|---|---|
| Open 128 leases: thread, s | 23.4 | 2.7 | 2.4-3.1 | 2.0-2.3 | 2.2 |
| Their log, MB | 306 | 6 | 6 | 6 | 6 |
| Live heap, MB | 1,243 | 561-579 | 567 | 577 | |
| Snapshot, uncompressed MB | 579 | 456 | 456 | 456 | |
| Thread, s/s, best phase at 1,000,000 bids/s | 0.61 | 0.57 | 0.54 | 0.49 | 0.39 |
| Idle thread, s/s | 0.04 | 0.08 | 0.04-0.05 | 0.03-0.04 | 0.03 |
| A new leader's longest step, ms | not run | 85 | 38 | 19 | 20 |

**Wrong guess: renewals would make a bid cheap.** By themselves they gained nothing in the steady state. The time goes to the
refills of small budgets, at about 3 µs each in cache and TLB misses, and those budgets have no pool. The later columns attack
these misses. [The wallet's ceiling](wallet-ceiling-0.4.md) has the results with real replicas.

## Options

| question | options | choice |
|---|---|---|
| Where is a pool accounted? | In `leased`, as in the prototype; or a term of its own | Its own term, shown to users as available. The stored spend includes the pool, so a renewal writes one value |
| Who pays for a new lease's slices? | The leader reserves each at the append; or the pool pays at the commit | The pool. Sizing a campaign takes about 100 ns, which would be paid for each cell |
| How many cells is a pool sized for? | A configured count, as in the prototype; or the open leases | The open leases. The first report that adopts a block of 1,024 campaigns funds it for all of them, and a later lease funds it again |
| Which spend is renewed? | All that the pool can pay; or only that of a holding equal to the standing slice | The second. Otherwise a difference never changes, so its row is never freed, and a thin slice stays thin after its budget is raised |
| Layout of the differences | An array for each campaign; a hash map for each lease; a column for each lease, indexed by row | Columns. A query snapshot can omit them by lease, and a map needs about 20 bytes an entry, not 8. Only this was built |
| Is renewed spend validated? | Not if the pool covers the report, as in the prototype; or always | Always, but only at the commit. Otherwise a faulty gateway could drain a pool without an alarm |

A pool is safe for the same reason as a slice: the leader reserves a deposit like a refill, so the holdback and answered
grants never depend on it. A pause or a decrease empties it in the same entry, and the ledger drops deposits that were
appended before the leader saw that edit.

**Migration.** A snapshot of format 1 to 3 has whole holdings by campaign. They become differences from a standing slice of 0.
An old entry has an adoptable count of 0, and nothing unadopted is renewed, so it replays as it did.

## Seed 3958

The prototype failed one of 6,000 fault seeds, and only with its planned cell count set to 3. An offer was presumed 360 ms
after its auction, where the checker allows 100 ms.

1. One request has several offers for a campaign with a few prices left, and a deadline of 1 s. The cell's slice and one grant
   fund some. The wallet has nothing for the last.
2. The prototype had deleted the leader's table of stated balances, and took the ledger's holding for the cell's balance. That
   holding still has the spent slice, so the leader defers the request and recalls the money, every 10 ms.
3. The cell has nothing to return. It cannot report the spend either, because the offers are decided together with the deferred one.
4. The request waits for its timeout of 750 ms. The gateway loses power first, and all its offers are presumed.

No money was lost, but a request waited for money that did not exist. The leader now corrects the ledger's holding by the balance
that the cell stated, until the ledger has caught up or a pool has credited the cell (`SliceBalances`). My first version dropped the
correction at the next report, which would have brought the recall back in every other report.

## A bug that fresh seeds found

Seed 702525: the charge of a write-off rose after the fence. The limit on lost grants is the least money that was available
since their term ended, but a budget decrease did not lower it. It needs a lease whose first report names an ended term, so that
the leader holds nothing back for it. The rule does not involve pools. Format 4 lowers the limit.

## Checks

Of 22,000 fresh fault seeds on the final code, one failed. In seed 803777, the witnesses of an embedded bidder date an offer that was 5 ms
old by up to 96 ms earlier, which the checker takes for an offer that was not in flight. It is open. Each of the eight mutations of pools and standing slices
that seeds can reach fails within 1,600 seeds.

## Costs

- Small budgets still have a row each once they are spent from: 8 bytes per cell. The benchmark had 117,000 rows.
- A gateway credits each renewed entry. That was not timed.
- A share is rounded down to whole prices, and the rest waits for demand. If a cap has fewer prices than there are cells, the
  first leases to adopt get one, not those with the most late grants.
- On one seed of `tunneled` with 120,000 requests/s and 32 cells, misses before and after were 3 and 2 (`zipf`), 18 and 31
  (`flash_5`), and 22 and 24 (`floors`). One seed cannot tell that from noise.
- Closing a lease still visits every campaign: 25 to 100 ms at 400,000.
