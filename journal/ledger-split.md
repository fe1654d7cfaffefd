# Escrow state, control state, and scans of cells times campaigns

**Problem.** `Ledger` had 547 lines and all state, and 47 files of the admin API and the receipt store could apply commands to it.

`EscrowLedger` now has accounts, leases, recovered receipts and time. `ControlLedger` has nodes, tokens, daily spend, the archive
and restores, and refers to the first, never the reverse. `Ledger` keeps the one exhaustive switch, so that the compiler
finds a command without a rule. Two switches would each have needed a default case. The admin API and the receipt store get a `LedgerView`. A restore's
planner still applies commands, to a private copy. The split gains no speed. Campaign definitions stayed with the accounts, because
an edit changes both in one step.

## Scans that were removed

| step | was | is |
|---|---|---|
| A new leader | Filtered the unswitched leases for each campaign | Filters once per entry. Its longest step is 20 to 85 ms at 128 cells and 400,000 campaigns (shared CPUs) |
| Its greeting to each cell | Read a dense column of refused prices | Skips the empty pages |
| Limits on lost grants | One column per lease, each written at every payment and in every snapshot | One column per grant term |
| A listing of spend | Visited every lease for each campaign | Stops at the first lease, in order of `as_of`, that could hold the money |
| An import, and the wait for its edits to bind | Visited every lease for each campaign | Compares with the lowest confirmed catalog version. The wait still scans while a lease is behind |

A snapshot still writes one value per lease and row, and each fenced lease with lost grants stores a column of allowances.

## Daily spend as deltas

Every 15 s a rollup committed all of today's rows: 5.6 MB for 400,000 campaigns. It now commits the rows with new spend, and each
replica merges two sorted lists. The gain depends on traffic, and was computed, not measured: under Zipf demand over 400,000
campaigns, 15 s touch about 10% of them at 10,000 bids/s, and over 95% at 1,000,000. The merge runs on the ledger's thread.
A list of unmerged deltas would avoid that, but grows all day in every snapshot.
