Superseded by [copy-floor.md](../copy-floor.md), except for the probes and the idle bidder.

# Bidders bid without witnesses although their cell had, or was about to have, others

**Found by** a code review, by a model, and reproduced in the simulator. Independent tests, by models, found the last six causes, the last two by reading.

**Symptom.** The loss of the gateway and that one bidder left the cell's money in doubt.

| cause | fix |
|---|---|
| The wallet fills a new cell over several rounds. Its first bidder got a stream without witnesses, and bid for that time. | A stream that has not bid yet waits until no bidder has joined for 300 ms. |
| A bidder that reached no other bidder dropped its witnesses. It then looked fastest, so it kept the requests. | It keeps them while another bidder has working ones, and the router prefers that one. |
| Unreachable hosts were excluded for 5 s, although their links had returned. | A bidder with too few witnesses tries them again at once. |
| A reset of the only witness's connection counted as its crash. | The bidder waits 120 ms for it to rejoin. |
| A cut-off bidder still dropped its witnesses for good if it restarted, or if one of them paused. | A new stream stays idle too. One that is without witnesses and reaches none ends, and its bidder rejoins. |
| In a cell of two, a bidder that accepted no peer connections dropped its witness when the other paused. It did not rejoin, because it was the other's only witness. | It rejoins then too. |
| While it rejoined, the other bid without a witness. | The other waits up to 2 s for its return. |
| It rejoined only after trying every host. With over 20, the first counted as reachable again before the last was tried. | It rejoins after its first failed attempt. |

**Failed attempt.** A router that skips streams without witnesses. The lease still did not close, because that stream stayed open, and the wallet cannot know that it was unused.

**Tests.** In `WitnessScenarioTest`: `firstBidderOfACellWaitsForAWitnessThatJoinsLater`, `addedGatewaySendsNoBidWithoutAWitness`, `witnessesAreUsedAgain*`, `*ConnectionWasReset`, `cutOffBidderStaysIdle*`, `bidderKeepsItsOnlyWitness*`, `bidderWithoutWitnessesRejoins*` and
`bidderThatReachesNoWitnessSendsNoBidWhileOthersHaveWitnesses`.

**Cost.** A bidder for which its cell has no witness starts 300 ms later, and resumes 120 ms later after its last witness crashes. One without witnesses opens and abandons a stream about every 0.5 s while it reaches no host. A cut-off bidder adds no capacity. If one of its witnesses leaves, it bids
without witnesses until its next search fails, because that witness could not finish its drain otherwise.
While a bidder rejoins, one that has no other witness sends no bid.
