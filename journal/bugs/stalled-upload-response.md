# A stalled error response stopped archiving

**Found** by an independent test of receipts, by a model. One PUT got the headers of a 503 and no body, and the node had not recovered 100 s later.

**Cause.** The request's timeout ends with the response's headers.

**Fix.** One deadline of 30 s covers the whole exchange, and the connection is then closed.

**Test.** `S3FaultTest.endsUploadWhoseErrorBodyNeverArrives`.

**Cost.** None.
