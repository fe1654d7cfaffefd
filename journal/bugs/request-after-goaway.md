# A request in flight during a drain failed its HTTP/2 connection

**Found by** one failure of `Http2ConnectionTest.drainAnnouncesEndAndDeliversResponsesInFlight`. 520 repetitions passed.

**Symptom.** With a delay of 300 ms after the request that follows the last GOAWAY frame, the test failed in 3 of 3 runs. 0.2.0 closed
the connection without its open responses. Since connection errors wait for those, their bids became `unavailable` instead.

**Cause.** Netty creates no stream after a GOAWAY frame, and takes a DATA frame of a stream that never existed for a connection error.

**Fix.** Such a stream counts as one that may have existed, so its frames are ignored.

**Test.** The same test now waits for a PING reply after that request, and checks that the open request can still get a bid.
