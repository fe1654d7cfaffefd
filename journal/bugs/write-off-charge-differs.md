Superseded by [presumed-confirmation.md](../presumed-confirmation.md).

# Presumed spend grew by less than a write-off's confirmed amount

**Found by** the fault scenario `write-off` with `--safety-only`, once, at a load average of about 100. **Open:** the cause is not confirmed, and no fix was tried.

**Symptom.** The write-off with `expected_micros=3866104873` succeeded. The sum of `presumed_micros` in `/v1/spend?allow_stale=true` grew by 3,866,096,832, which is 8,041 less.
The scenario ended there, so its later checks did not run.

**Known.** `RecoveryRules.writeOffExactly` compares the amount in the entry that charges it. The scenario reads the sums in separate requests while other cells bid.
The run was the first with [the edits at their original times](extended-load-moved-edits.md); whether that matters is unknown.

**Likely cause, from reading.** `Ledger.writeOffLease` also records the staged receipts of incomplete recovery reports, and `LateReceiptRules` subtracts
such receipts from presumed spend. The total charge would then be exact, and the scenario, which sums only presumed spend, would have to add those receipts.

**Test.** Only that scenario, which shows it rarely.
