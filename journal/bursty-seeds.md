# Bursts in the fault seeds

**Problem.** The seeds send 40 requests a second, so the [batches](cell-thread.md) of a worker almost always had one request.
A first attempt made 11 of 12 intervals shorter than 0.2 ms, for about six times the rate. Then 22 of 1,200 seeds (from 50000) failed
"every budget is spent to within one price".

**Wrong guess.** That bursts strand a remainder, as [earlier bugs](bugs/remainder-below-floor.md) did. In all 22 seeds every small budget was spent.
The one that was not had a million prices, and its campaign was bidding when the run ended.

**Cause.** Before that check, the workload lowers each large budget to its reported spend plus 60 prices, once a second.
The reported spend is up to 80 ms old, and the recall needs the cell's next report and one more. At about 800 bids a second, 60 prices last 75 ms. So spend passed the
new budget before it bound, and the wallet [refused the decrease](bugs/refused-decrease-cut-budget.md), as the API promises with 409.

| Evidence, in each of the 22 seeds | Result |
|---|---|
| Decreases, of 31, that the sent bids passed within 100 ms | 21 to 30 |
| Decreases that they had passed before the call | 0 to 11 |
| The same seeds and traffic, with 360 prices instead of 60 | All pass |

**Options.**

| Option | Result |
|---|---|
| Scale the 60 prices with the rate | Passes, but gives these seeds a check of their own |
| Recall at once, without waiting for a report | Not built. It narrows the window, but no recall saves a budget that unreported bids have passed |
| Keep the bursts in the last phase, at that phase's usual mean of 200 requests a second | Chosen. The check and its decrease stay as they were |

Seeds whose number is 0 or 1 modulo 17 send bursts of 12 requests on average, each to one gateway, at a mean interval of 4 ms instead of 25.
A modulus of 8 would have tied bursts to one number of zones. The other seeds draw the same numbers as before.

| 850 seeds from 50000, on three shared CPUs | Without bursts | With bursts in 2 of 17 |
|---|---|---|
| Batches with several bids | 372 | 1,520 |
| Bids in batches | 17,329 (6.0%) | 20,902 (6.0%) |
| Events | 15.9 million | 16.1 million |
| Time, in two alternating runs | 29.6 and 27.1 s | 30.5 and 24.9 s |

The share of bids in batches did not rise. It needs an embedded bidder, local durability, one impression and a slice that pays, and bursts change none of the first three.
With bursts in every seed, one of 5,000 failed, which showed [a late timer](bugs/zone-change-delays-timer.md).

**Rules that seeds do not reach.** `EmbeddedBidder.isInStep` was never false in 1,000 seeds with bursts, so `EmbeddedBidderTest` checks it directly.
`BatchDeliveryScenarioTest` lets the lease expire, and the floor rise, during a batch's sync. The floor is checked twice, by `StreamWitnesses.isWitnessed` and by
`BatchPipeline.deliverBatch`, so its mutation removes both.
