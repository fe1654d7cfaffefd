# A close by the log released the witnesses too early

**Symptom.** 20 of 87,676 fresh fault seeds, such as 9230957 on commit 196d7eec, failed `FloorChecker`: an offer was dropped while only the gateway's disk had its receipt.
The checker had just begun to watch an embedded bidder's witnesses.

**Cause.** A restarted gateway's log closes a stream if its bidder is dead and too few witnesses answer. The log reports only the offers that are not charged yet.
Charged bids that no backup had were left on one disk until re-replication, and the wallet still told the witnesses to drop them. It also discarded the reports
of the witnesses that had answered. By reading, a standalone bidder's witnesses had the same gap in 0.3.0. No money was affected, and a loss also needed that disk to fail within seconds.

**Fix.** A close by the log is now handled like a write-off: the ledger keeps the receipts of the reports that it has, and asks each later witness for its copy
before it releases it. Entries of ledger format 3 and earlier replay as before.

**What failed first.** Seed 9214122 then left a witness with its copy forever. It had reported just before the close, and the wallet asks each witness only once.
A witness is now released as soon as its report is committed.

**Not chosen.** Replaying the log from its backups' position would also cover witnesses that never return, but that report has no bound while the backups are down.

**A second gap in the same close.** It stored only the witnesses' receipts of bids that were charged already. If a witness knew that an unreported offer was sent, and the log had
its receipt but not yet its outcome, the bid stayed presumed for good, because that witness had been released. The amount was right, and the invoice was not. Found by reading, and reproduced in
`WriteOffReceiptsTest`. The witnesses' confirmations now join the log's receipts before the charge. Their offers without an outcome do not: the log has every offer that could be sent.
