# A gateway confirmed a revocation before it had stored it

**Found by** an independent test of [revocations after a restore](restore-revives-token.md), by a model.

**Symptom.** All nodes were killed just after a revocation got 200. After a restore with the original secrets, the token was valid.

**Cause.** A gateway answered from memory, and wrote its file every 100 ms.

**Fix.** It writes the file before it answers, off the event loop.

**Test.** `TokenApiTest.keepsRevocationAfterRestoreWithOriginalSecrets`, which no longer writes the file itself.

**Cost.** A revocation waits for each gateway's disk.

**A failed write** was at first only logged, and the revocation still got 200 (found by reading, by a model). The gateway's reply now carries the error, and the call
gets 503 after 5 s until it is repeated with a working disk (`confirmsRevocationOnlyOnceTheGatewayHasStoredIt`). The token is refused meanwhile.
