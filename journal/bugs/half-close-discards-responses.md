# A half-close discarded charged responses

**Found by** an independent test of the bid port, by a model.

**Symptom.** After a TLS `close_notify` on HTTP/2, 50 bids were charged and none was sent. An HTTP/1 caller that half-closed and read after
345 s got 29 of 100.

**Cause.** The TLS engine stops encrypting at that alert. And the gateway closed a half-closed socket once the kernel had its output, which
Linux aborts after about 325 s with a closed window.

**Fix.** Bids are voided once the connection can take no output. Holding the alert back, as HTTP/1 does, was rejected: TLS 1.3 hides a
record's type, and many HTTP/2 frames are as short. A socket stays open until its output is acknowledged, or until the idle timeout.

**Tests.** `Http2ConnectionTest.acceptsNoBidAfterTlsHalfCloseAndDeliversEarlierOnes`, `BidConnectionTest.keepsHalfClosedSocketUntilTheCallerHasItsResponses`.

**Cost.** An HTTP/2 caller gets no answer to requests that are open at its `close_notify`, and loses what its own closed window held back.
