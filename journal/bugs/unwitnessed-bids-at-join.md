# A healthy cluster sent bids without a witness while bidders joined

**Found by** a [review of the changed tests](../test-changes-0.4.md), by a model.

**Symptom.** After a gateway's start, its first bidder bid for about 50 ms before a second had joined the cell. The loss of those two
machines would then have left money in doubt, although the cluster had hosts for a witness. Release 0.3.0 did not do that.

Simulated bids without a witness, with one host per node and 1,000 requests/s per gateway:

| case | 0.3.0 | with the floor alone | fixed |
|---|---|---|---|
| 2 gateways restart in turn, 6 or 24 bidders | 0 | 102 | 0 |
| 6 bidders start 100 ms apart, 2 gateways | 0 | 359 | 0 |
| 9 bidders start 100 ms apart, 3 gateways | 0 | 847 | 0 |
| 6 bidders restart in turn, 2 gateways | 0 | 0 | 0 |
| 4 bidders drain and restart in turn, 2 gateways | 2,250 | 2,124 | 2,124 |

In the last row a cell is left with one bidder, which is too few hosts.

**Cause.** [The floor](../copy-floor.md) replaced `WitnessShortageTimer`. That class had two jobs: it gave up copies that the floor
now keeps, and it waited for a witness above the floor. The tests of the second job were deleted with it.

**Fix.** A successor with fewer witnesses than a bid should wait for is deferred: by 300 ms for a new bidder, and by 120 ms if a witness's
connection has ended. The timeout counts from the first deferral, so a bidder that keeps crashing cannot extend it. The floor does not depend on it.

**Not chosen.** The old class also waited 2 s for a silent witness, and for one in a second zone of two. That stops a cell's bids
during a fault, for copies that the floor does not require.

**Test.** `HealthyWitnessTest`, and three restored tests in `WitnessScenarioTest`. Without the fix, 12 of their 17 cases fail.

**Cost.** As in 0.3.0, a cell that can have no witness, as on one host, starts 300 ms later. A cell whose last witness is killed sends no bid for another 120 ms.
