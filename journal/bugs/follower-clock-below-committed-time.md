# A follower's clock fell below the committed time

**Found by** simulator seeds 3013480, 41042215 and 41063449, as a receipt dated before its lease's `receiptsUntilMillis`. An export up to that time would have lacked it.

**Cause.** A leader was suspended with a stopped monotonic clock, and its successor committed later stamps. The first resumed and answered a clock probe as the leader.
A follower that had the successor's entries, but no reading of its term, set its clock back below the committed time. Only a change of that time raised it again.
The follower then won an election, and the gateways followed its clock.

**Fix.** A reading is raised to the committed time before it is adopted. A leader's clock, and therefore a gateway's, is then never below a committed stamp.

**Rejected.** Ignoring such a reading: a follower whose probes are slower than its replication would never synchronize. Ignoring readings of older terms than the
last applied entry: a follower that is not synchronized takes the reading of any replica.
