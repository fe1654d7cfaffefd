# Tokens in the ledger only, with a lease

**Problem.** A replica and its token file synchronized in both directions. The file had two writers and no common lock, and
the replica inferred an operator's intent from differences. Nine bug entries in this journal come from that, and two known
issues remained: a lost revocation, and a new token revoked by an editor's save. A third had another cause: nodes cached tokens
without a limit. With two of three replicas paused, a replica and a gateway of 0.3.0 still accepted their tokens when the
13 s test ended. The manual also copied the admin secret to every machine.

**Rule.** Only the ledger decides. A node accepts tokens for one lease TTL after a quorum confirmed them. Except where a figure
is given, the options below were compared by reasoning.

| question | chosen | rejected |
|---|---|---|
| The first tokens | `wallet format` writes a snapshot that has them, as a restore does | A seed file that the first replica commits: other replicas could serve an empty table first, and a node would still read a file |
| A replica's confirmation | A read barrier every 250 ms | A barrier for each request: every scrape would cost the leader a round of heartbeats |
| A gateway's confirmation | Every 500 ms it asks all replicas, which pass on the rest of their own lease, counted from the request | The cell lease: a gateway without one (warm-up, restore, failed log) could serve no metrics. A fresh TTL from each replica: the bound would double |
| A bidder's confirmation | It asks before each call, as before | Periodic renewals: work for each of 8,000 bidders, and a revocation would have to wait for them |
| A bid request without a lease | 204 `unavailable` for every token | 401, which blames the exchange for our outage and breaks P2 |
| Monitoring in an outage | `/healthz/metrics`: six gauges, no token | Old read-only tokens on `/metrics`, which is the bug. A reduced 200 on `/metrics`, which looks like acceptance of a revoked token. A client certificate, which plain HTTP lacks |
| Lockout | A secret that each start of a replica writes to its data directory | An operator certificate: 0.3.0 discarded the authority's key, so an upgraded cluster could not get one, and it can be lost like the admin secret. The node certificate, which every bidder holds. A Unix socket: paths are limited to 108 bytes, and it needs a second HTTP listener |
| Files of earlier releases | Read once, before the ports open, on data that such a release wrote | An import command: until it is run, a 0.1.0 cluster has no token, and a revocation made while 0.3.0 was stopped is not in effect |
| A restore | Gateways store the whole table, and a restored wallet confirms nothing before it has merged one copy | Merging in the background, as 0.3.0 did: a revoked admin token could create another meanwhile. Waiting for every gateway: one that was removed since the backup never answers. Storing only revocations: a rotation of the admin token, then a restore, would be a lockout |
| A delayed creation | It presents the name's revocation count, and every revocation raises that, even one that finds no token | A count that the handler reads: a request can be delayed before the handler runs. Never reusing a name: a mistyped revocation would block that name for good |

**Measured** on a local cluster of three replicas, one gateway and one bidder, with two replicas paused for 13 s, twice each:

| | 0.3.0 | now |
|---|---|---|
| First 503 of `/metrics`, replica and gateway | Never | 9.8 to 10.05 s, polled every 30 ms or more |
| First `unavailable` | 10.0 s | 9.8 and 10.0 s |
| First bid after the replicas resume | 0.13 and 0.34 s | 0.15 and 0.38 s |
| `wallet format`, three runs | 0.6 s | 0.9 to 1.0 s |

**Costs.** A gateway can stop bidding up to 0.8 s before its cell lease ends, by the two renewal intervals. After 10 s without a
quorum, `/metrics` and `allow_stale=local` need the recovery secret, which only replicas have, so gateways and bidders show only the
six gauges. A bid request compares its arrival time with one volatile field, in place of the earlier flag, and reads no clock.
The product code did not shrink (1,167 lines added and 1,079 deleted): the migration, the restore rule and the repair of a local cluster's tokens replaced the file synchronization.

**Wrong guesses.** A bidder's route first looked like any other, but its lease has always expired between two scrapes, so the
router would have refused the call before the renewal. `cluster up` replaces tokens that do not work, which would have hidden
a failed migration from `UpgradeIT`; that test now checks that the old secrets are the ones in use. The simulator's check
identified commands by reference, and failed in the seeds that encode them.

**Evidence.** Without the count check, the simulator failed 20 of 830 seeds. `TokenApiTest` and `TokenMigrationTest` fail without
the lease's expiry, the restore rule or the migration. `TokenIT` runs an outage, a lockout and a restore on real processes.

**Limits.**
- Every node has the one certificate that the Raft port accepts. No command turns it into a token, but a program that speaks
  the Raft protocol could. Closing that needs a certificate for each role.
- One gateway's copy was trusted to be complete, which [a removed gateway's is not](bugs/removed-gateway-revives-token.md).
- If every gateway's disk is lost with the wallet's, nothing knows of the revocations since the backup.
