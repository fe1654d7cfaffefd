# A price tie left a pod's slot empty

**Found by** an independent test of the auction and the admin API, by a model.

**Symptom.** With a 15 s and a 30 s ad at one price and `poddur` 30, 249 of 1,000 responses had one 15 s ad and an empty slot.
With duration floors, 7 of 9,000 random requests had a wrong winner without a tie.

**Cause.** A pod's winners are reserved first, and each slot was then searched again for its offer. The second search drew the tie
again, and saw the reservations of later slots, which can move a campaign to a creative with a higher floor.

**Fix.** A slot's offer starts with the winner that was reserved. Its runners-up follow from that price down.

**Test.** `PodRulesTest.offersTheTiedWinnerThatItReserved` and `keepsTheWinnerIfALaterSlotRaisesAnotherCampaignsFloor`.

**Cost.** One small allocation for each slot of a pod. A campaign whose price rose above the winner's is not a runner-up in that slot.
