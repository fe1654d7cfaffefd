# Under quorum durability, offers that had timed out seconds earlier were charged

**Found by** an independent test of the core protocol, by a model.

**Symptom.** A gateway's disk stalled, and it was killed 5 s later. All 115 requests that had got `timeout` were presumed.

**Cause.** On a stalled disk the gateway reported only up to its last sent bid. Later void offers stayed pending in the ledger.

**Fix.** It reports every decided offer. A reported offer with no sent outcome is void, so it needs nothing on disk.

**Test.** `OverdueOutcomeTest.offersThatTimedOutOnAStalledDiskAreNotPresumed`.

**Cost.** None. A stall is recognized after 250 ms, so a gateway that is lost sooner still has the offers since then presumed.
