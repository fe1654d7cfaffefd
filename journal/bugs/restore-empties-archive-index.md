# A restore's dry run emptied the archive's index

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** With an empty mount point, `finish-restore --dry-run` lowered `archived_records` from 7,631 to 0.

**Cause.** It committed its rescan of the archive, removals included.

**Fix.** The rescan changes only a private copy of the ledger. A real restore commits the additions and never a removal. The stored membership has the index,
so an archive that was filled after the backup and is missing now refuses the restore.

**Test.** `ReceiptArchiveTest.keepsIndexOfObjectThatIsUnavailableDuringRestore` and `refusesRestoreWithoutArchiveThatWasFilledAfterBackup`.
