# A stored bid was sent below a floor that had risen

**Found by** simulator seed 41035928, one of 100,000.

**Cause.** The gateway checked the floor when a bid was witnessed. The bid of one impression can then wait for the second auction of another,
for most of the deadline. In the seed the second host registered during that wait, and the bid was sent 120 ms after the gateway had learned the new floor.

**Fix.** The floor is also checked where the lease and the bidder's isolation are, just before the response. A request that fails is auctioned again.
This reads one more field per offer.

**Wrong guess.** A response that waits behind an earlier one of its connection was already safe: it is checked again, and times out.
