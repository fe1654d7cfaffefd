# Receipts did not survive the losses that three witnesses cover

**Found by.** It was a documented limit.

**How it showed.** With `--witnesses 3`, the money survived the loss of a gateway and two other hosts. The receipts were lost if those held its backups.

**Cause.** The number of copies was a constant.

**Fix.** A gateway that waits for `A` witnesses keeps its log on `A + 2` hosts, and at least three. The repair uses the highest number of any current lease for all logs,
because the ledger keeps no terms of closed leases.

**Test.** `BackupScenarioTest.releasedReceiptSurvivesItsGatewayAndTwoOtherHostsWithThreeWitnesses` and `ReceiptLossTest.requiresFourthCopyWithThreeWitnesses`.

**Cost.** With `--witnesses 3`, four copies in place of three, also of the existing receipts that are not archived.
