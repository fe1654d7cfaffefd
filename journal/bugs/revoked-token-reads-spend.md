# A revoked token read current spend

**Found by** an independent test of the admin API, by a model.

**Symptom.** A request with `allow_stale=local` waited at a follower that was paused during the revocation, and got 200 with
a campaign that was created later.

**Cause.** `SpendEndpoints` took the 401 of the check after the read barrier for a missing quorum.

**Fix.** It authorizes the caller again after any failure of the barrier, since a replica can also apply a revocation during
a barrier that times out.

**Test.** `TokenApiTest.refusesLocalSpendToCallerWhoseRevocationArrivesWithTheReadBarrier`.

**Cost.** None.
