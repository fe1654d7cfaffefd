# An S3 host name halted each store in turn

**Found** by an independent test of receipts, by a model. With an underscore in the host, listings worked, and the first upload halted the node.

**Cause.** The JDK's HTTP client throws an unchecked exception for that name, and the store caught only `IOException`.

**Fix.** The URL is refused at the start. Any exception of a store request or an archiving step is that request's failure.

**Test.** `S3FaultTest.refusesHostNameThatUploadsCannotUse`.

**Cost.** None.
