# Daily spend

**Problem.** One day's invoices needed a scan of 2.4 TB of CSV, and a prune kept only one total per campaign. A year of
rows for 40,000 campaigns is 14.6 million, which must not be in the ledger's heap or in every snapshot.

| option | verdict |
|---|---|
| Cells report spend and counts by day | Adds work to the bid path and to every report, and 0.1.0's receipts need a scan anyway. |
| A summary beside each segment | A month at 250,000 bids/s has 1.4 million segments, and a prune deletes them. |
| Each replica keeps its own rollup | Three times the scans. After a prune, an empty disk needs a second replication protocol. |
| One rollup per day | A request that includes today would scan up to a day of receipts. |
| **The leader commits a rollup every 15 s, and past days become files of the Raft snapshot** | Chosen. Replication, backups and scrubbing are those of the audit log. |

Only the last was built.

## Exactness

The rollup's bound is a sequence per stream, as in a prune. A bound by log position cannot tell whether a receipt that a
bidder reports after a fence has been counted. Presumed receipts and adjustments can still change, so a request reads them from
the ledger, and the prune that removes them adds them to the rows.

The first design refused a request when any part of a log was missing. A damaged last block is missing forever, even if
it held no charged bid. Instead, each rollup and request compares its total with the ledger's confirmed spend. A rollup
that differs commits nothing, so a late disk cannot make a row wrong.

Writing this exposed a race in pruning: a lease opened between the copy of the ledger and the inventory looked closed, and
its first records were marked as pruned.

## Measurements

One run: three wallets, two gateways and MinIO on three shared CPUs. `experiments/receipt-sync/PastReceipts.java` wrote
one bid per day for 365 days and 40,000 campaigns, and a restore charged them.

| | |
|---|---|
| Sum of all rows | 14,600,000 bids and 73,021,104,533 micros, as written; the same after pruning half |
| First rollup, of the whole year | Done within 70 s, while the log was also copied and archived |
| Snapshot file before and after | 5.4 MB, 5.6 MB |
| Day files | 76 MB, or 5 bytes a row |
| A month of 100 campaigns, five calls | 0.39, 0.32, 0.22, 0.19, 0.30 s |
| A month of all campaigns, NDJSON | 1.4 s |
| The year of all campaigns, CSV (737 MB) | 26.7 s, 31.6 s |

A request decodes every row of its days, so files sorted by advertiser would be faster. They were not needed, and an
edit of a campaign's advertiser would have to rewrite them.
