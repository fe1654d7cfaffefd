# Two errors gave "null" as their reason

**Found by** a code review, by a model.

**Symptom.** A write whose replica did not poll its sockets for 5 s got 503 with the detail "null; the change is not in effect". A backup file that ended within its gzip
trailer was refused with "not a wallet backup: null".

**Cause.** A `TimeoutException` from `orTimeout`, and some `EOFException`s, have no message.

**Fix.** Both errors name the cause.

**Tests.** `LedgerClientTest` and `ReceiptApiTest.refusesDamagedBackup`. The 503 was not reproduced on processes.

**Cost.** None.
