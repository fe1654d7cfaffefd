# A witness that dialed the wrong process counted as connected

**Found by** an independent test of the core protocol, by a model.

**Symptom.** Bidders on three machines advertised the same loopback address, and 12% of requests timed out without any fault.

**Cause.** Each witness reached itself. A bidder answered a request for any stream with an empty copy, because witnesses
connect before their stream starts. The gateway then switched to witnesses that never got an offer.

**Fix.** The request names the bidder's incarnation, and any other process closes the connection.

**Test.** `WitnessAddressTest`.

**Cost.** `StartCopy` and `CopyRequest` changed.
