# A command waited without limit on a stalled response

**Found by** an independent test of the admin API, by a model.

**Symptom.** `campaign export` was still waiting 1,200 s after a proxy had stopped forwarding its response.

**Cause.** The timeout of the JDK's HTTP client ends with the response's headers.

**Fix.** Each read of a body fails after 1 minute of silence, or after 5 minutes for receipts and backups, whose scans can be slow.

**Test.** `AdminClientTest.failsWhenResponseStallsAfterItsHeaders`.

**Cost.** A receipt export that produces less than one chunk of 64 KiB in 5 minutes now fails.
