# A revoked token removed a wallet replica

**Found by** an independent test of the admin API, by a model.

**Symptom.** The headers of `replicas:change` arrived before a revocation, and the last byte of the body 15 s after its 200.
The call removed a member.

**Cause.** A request was authorized at its headers, and again only as a side effect of a read barrier, which the replica
calls did not run.

**Fix.** `RequestDispatcher` authorizes every request again after its body. A slow reader could prolong a streamed response
in the same way, so the check also precedes each chunk, and a failure aborts the response. A bid request needs neither: its
deadline counts from its first byte.

**Test.** `HttpServerTest.refusesTokenThatIsRevokedBetweenHeadersAndBody` and `abortsStreamWhenTokenIsRevoked`.

**Cost.** One more route lookup per request and per 64 KiB of a stream; not measured.
