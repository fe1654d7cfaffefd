# Accepting a loss deleted intact receipts

**Found** by an independent test of receipts, by a model. With three gateways stopped, `prune --before 2000-01-01 --allow-incomplete` printed
"Pruned 0 receipts". The gateways returned, and deleted all 6,000.

**Cause.** A log in which the scan saw no receipt to keep was pruned to its end, and the scan skips unreachable parts. The rollup
also advanced past the unread bids, so they could never be invoiced, and it accepted whatever was missing at its own, later scan.

**Fix.** The ledger records an accepted loss apart from any bound: its amount, the logs that may hold it, and the records that no
store had although all answered. A rollup does not advance in those logs, so each invoice reads their ends again and counts what
has returned. A prune skips an incomplete log while any store is silent, and commits only the loss that it measured at its start.

Two designs were rejected by reasoning. Stopping at a log's first gap is unsafe, because a stream's sequences are not in log
order, and it would keep a long log forever after one lost object. Pruned ranges with holes cannot be computed, because not every
sequence has a receipt. A gap is therefore pruned only if all stores answer and a later receipt of its log is pruned.

A second independent test, by a model, found that the first version never accepted a lost opening record, so exports kept failing.
It also blamed an accepted loss on each later log with an unreadable end. An unchanged loss now shows that those logs are complete.

**Test.** `ReceiptLossTest`.

**Cost.** A new field in the ledger. The end of a log that lost uninvoiced bids stays on disk, and each rollup reads it again.
Exports work again only once the lost nodes are removed or run with empty disks.
