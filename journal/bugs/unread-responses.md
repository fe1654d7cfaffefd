# A caller that read late hung a gateway, or exhausted its memory

**Found by** an independent test of the bid port, by a model.

**Symptom.** 34 responses of 32 MB behind an HTTP/2 window stopped a gateway for over 45 s when it opened. 58 exhausted a heap of 2 GB.

**Cause.** Only the number of responses was limited. Unsent output was one buffer, which was copied whenever it grew.

**Fix.** A response's creatives may have 4 MiB. Unsent responses may have 8 MiB per connection, and 32 KiB while the gateway holds 256 MiB.
Beyond that, bids are voided and the request is refused. Unsent output is a queue of buffers.

**Tests.** `BidRendererTest`, `Http2ConnectionTest.countsResponsesBehindTheWindowUntilItOpens`, and in `BidConnectionTest`
`refusesBidsAboveTheLimitOfUnsentBytesAndReleasesThem` and `servesOnlySmallResponsesWhileOtherConnectionsHoldAllMemory`.

**Cost.** 32 stalled connections can make other callers' responses of over 32 KiB `overload`, until the idle timeout ends them.
