# Reports were refused for 10 s when most gateways lost the wallet

**Found by** an independent test of fault schedules, by a model.

**Symptom.** With two of three gateways cut off from the replicas, their money returned, and reports were current, only after the
lease TTL.

**Cause.** Before the TTL, a fence needed a strict majority of the other cells to be reporting.

**Fix.** A cell is also fenced after 2.75 s of silence if most of its bidders reach the leader, and some cell has been reporting
for 2 s.

**Not chosen.** After 750 ms the bidders' idle connections still look alive in an outage of the wallet. With no reporting cell, a
fence would stop all bidding, because the bidders have no cell to join.

**Test.** `FenceRuleTest`.

**Cost.** Such cells stop bidding from their slices after 2.75 s instead of 10 s, and their bidders move to the remaining
gateways.
