# Packet loss at the gateway marked a remote witness as slow

**Found by** `ZoneScenarioTest`, after a change of routing had shifted the simulator's random retransmission delays.

**Symptom.** After three outages of 300 ms on the link from a gateway to its only bidder in another zone, the cell kept its
copies in one zone for 5 s. The loss of that zone then left money in doubt. A floor of two zones was not affected.

**Cause.** `SlowWitnessDetector` counted the gateway's late heartbeats, although the stream's bidder still reached the witness. The
exception for that case had been removed with the shortage timer. The test still passed, because its seed happened to
merge the outages into one that ended the witness's stream.

**Fix.** The exception is back, and lasts until the late heartbeat is answered, also if the witness is replaced meanwhile.

**Test.** It destroyed the zone 200 ms after the last outage, and a retransmission can take 400 ms. It now waits 700 ms, which is
still far less than the 5 s for which a witness stays slow, and it fails without the fix.
