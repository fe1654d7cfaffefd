# A throttled campaign gets no more refills (open)

**Symptom.** Fault seed 31979576, one of 200,000, fails the check that each paced campaign bids on a new day. It fails on commit 8daed6d6 too. The campaign had released money, and did not bid for the
remaining 30 s, which are over 20 simulated days.

**What the trace shows.** The wallet had announced the campaign as throttled to both cells. Its last refill, of one price, was spent at 3.9 s, just after a gateway had returned with an empty disk.
Grants were then delegated, and an edit that kept the budget and the prices was committed. The cells then requested nothing, and the wallet neither probed them nor ended the throttling.

**The cause is not known.** Two guesses: `ReleaseDistributor` believes that both cells still hold a price, or the released money is reserved for a delegate, and so is not grantable.
`FaultSimulationTest` runs the seed, and expects the failure.
