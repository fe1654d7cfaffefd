Superseded by [ledger time](../ledger-time.md).

# An end time of now got 200 without binding

**Found by** an independent test with clock offsets, by a model.

**Symptom.** A caller set `end_time` to the current time through a replica whose clock was 200 ms behind. It got 200, and a cut-off cell sent 480 more bids.

**Cause.** The replica took that time for a future one, and only a past end time had to bind before the response.

**Fix.** An end time that moves to within the next minute binds too. Gateways allow the same difference between clocks.

**Test.** `AdminApiTest.waitsForEndTimeThatMayBePastOnOtherClocks`.

**Cost.** Such an edit waits for each cell's report, and gets 503 while a cell is cut off.

**Limit.** A replica whose clock is over a minute behind still answers early (`waitsForPastEndTimeOnReplicaWhoseClockIsAnHourBehind`, expected to fail). To it, that end time is a future one,
and if it leads, the ledger has no other clock's time. Only binding every earlier end time needs no clock, and then moving next year's end would get 503 while a cell is cut off. That was not tried.
