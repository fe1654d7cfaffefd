# A witness drops an undecided offer whose receipt has no backup (open)

**Symptom.** Fault seed 27483430, one of 100,000 on commit 8daed6d6, fails `FloorChecker`: an offer was dropped while only the gateway's disk had its receipt.

**Cause, from the trace.** A witness was partitioned, and so had an offer with two candidates and no outcome. The gateway sent that bid and reported it. Then the bidder was killed, and the gateway lost power
before a backup had the receipt. The gateway's log closed the lease, and reported only the offers that were not charged yet. The witness then reported its offer as presumed. The ledger stores only
confirmed receipts of charged bids, since it cannot tell which candidate bid, and released the witness.

**Effect.** The receipt has one copy until the repair has replicated the log. Losing that disk meanwhile loses the receipt, and its amount stays charged. The witness's copy alone could not have confirmed it.

**Not fixed.** Either the wallet releases witnesses only after the repair, or the log's report starts at its backups' position, which has no bound while the backups are down. Both change the protocol.
`FaultSimulationTest` runs the seed, and expects the failure.
