# A restore reused campaign versions

**Found by.** Two independent tests of the operator's tools, by models.

**How it showed.** An `If-Match` from before the restore undid a later pause. An export from after the backup was skipped as stale, and a budget of 50,000 micros then spent 500,000.

**Cause.** A version is a position in the audit log, which a restore shortens. An import took any other version for an older one.

**Fix.** In a restored ledger, entity tags and export versions end with ten digits of the restore's id. An import refuses a differing row whose version this ledger never issued.
A suffix with letters was tried first, and broke the published pattern of the `ETag`.

**Test.** `RestoreChangesTest.refusesEntityTagFromBeforeRestore` and `doesNotSkipRowThatWasExportedAfterBackup`.

**Cost.** An edited export from before a restore needs `--overwrite`, or a new export.
