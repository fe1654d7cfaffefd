# A restore was refused although it had every campaign change

**Found by.** A code review, by a model. Unit tests showed both cases.

**How it showed.** One unreadable `campaigns-*` file gave 503 although another gateway had a whole copy. A backup taken straight after a restore got 409
for changes that it held, and `--allow-incomplete` would have applied the earlier ledger's copy over them.

**Cause.** A read error failed the request, whereas damage only shortened the copy. The search for a copy continued into the ledgers that the backup's had replaced.

**Fix.** An unreadable page counts as damaged, and the stored memberships decide whether the remaining copies suffice. The search ends at the backup's ledger.

**Test.** `RestoreChangesTest.restoresPauseIfOneCopyIsUnreadable` and `ignoresCopyOfLedgerThatPrecedesBackup`.

**What remains.** A membership is up to 2 s old. A change of the wallet's last 2 s is lost unnoticed if every file that has it is also damaged.
