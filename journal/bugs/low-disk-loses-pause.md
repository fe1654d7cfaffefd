# Gateways with little free space stored no campaign change

Found by an independent test of the restore fixes, by a model.

**Symptom.** With 220 MiB free on both gateways, a restore undid a pause without a warning.

**Cause.** A copy of the campaigns needed 256 MiB free, and bidding less. The membership named only the version that had been stored.

**Fix.** A change of one page may use the reserved space. The membership names the ledger's version, so `finish-restore` refuses a gap of any cause that a node knows of.

**Test.** `ChangeFileTest.storesOnlyChangeOfOnePageInReservedSpace` and `RestoreChangesTest.refusesRestoreIfGatewayKnowsOfChangeThatItDidNotStore`.

**Cost.** A change that was committed but not yet copied when the wallet was lost can require `--allow-incomplete`.
