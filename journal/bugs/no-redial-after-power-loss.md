# Nodes never dialed a replica again after its power loss

**Found by** an independent test with random fault schedules, by a model.

**Symptom.** A replica lost power while peers were connecting. They had not dialed again 50 s after it was ready, and
once it led, gateways answered every request `unavailable`.

**Cause.** TCP and TLS had timeouts, but the wait for the service reply had none. A TLS 1.3 client finishes first, and then has
nothing to retransmit, so it gets no reset from the rebooted machine.

**Fix.** `ConnectionHandler` has one timeout of 10 s from the creation of a channel to its first frame, on both ends
and for every service. Until then TCP keepalive probes each second, so that a rebooted peer resets the connection earlier.

**Not chosen.** A timeout of 2 s. By argument, a server that the whole fleet dials at once would then work on handshakes that have already timed out.

**Test.** `TransportTest.closesWhenServerIsSilentAfterTlsHandshake`. The keepalive has no test of its own.

**Cost.** An idle open connection gets a keepalive probe each minute.
