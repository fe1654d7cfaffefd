# Deterministic simulation

## Problem

The promises depend on races that last a millisecond and need two or three faults together. A test on real processes
takes seconds for each attempt and cannot repeat a failure. The protocol has no I/O, threads or clocks, so it can run
unchanged on virtual time.

## Design

| Decision | Alternative | Reason |
|---|---|---|
| An abstract replicated log | Run JRaft, or write a small Raft | JRaft has its own threads and timers, and a second Raft would test only itself. The protocol needs just the contract: a committed prefix, a suffix that may be lost, and a leader that learns late that it is deposed. |
| An event loop with buffered outputs | Deliver each output when it is decided | The real loop flushes after `poll`. A pause or crash flushes a random subset of connections, so a response can leave after its lease has closed. |
| An oracle built from the bids that gateways send | Trust the ledger's own checks | Of 17 mutations, the ledger's checks were the first to fail for only 4. |
| Checks after each bid and commit | Checks after each scheduler event | Nothing else changes what they read. |
| Small clusters, and most budgets between 8 and 5,000 prices | Realistic sizes | Overspend shows only near the end of a budget. A seed has about 7 simulated seconds, 12,000 events and 290 bids, and takes about 10 ms of one core (15,000 seeds in 38 s on 4 cores). |
| A random subset of faults for each seed, with a burst of requests before each fault | All faults, under steady traffic | Particular combinations become frequent, and a fault finds offers at every stage. |
| Faults triggered by rare messages and commands | Random times only | An assignment or a fence is in flight for about 1 ms of a run. |
| Deadlines of 10, 100 and 1,000 ms, a 3 s lease in most seeds, and pauses with stopped clocks | Defaults only | A 10 ms deadline voids most late offers, which would hide a rule that depends on a clock. |

The same cluster runs at full size without the checkers: 32 cells, 400 bidders and 250,000 requests/s took 3.2 s for each
simulated second, with 30 campaigns and the synthetic matcher.

## Counterexamples

None of them overspent. Each is now a scenario test.

1. **A report looked current while a stream was uncharged** (112 of 12,000 seeds). After a fence, one bidder's presumed
   offers took all that the cell held of a campaign. `as_of` ignores a lease that holds nothing, although another stream
   of that lease had sent bids with the same money. Now a fenced lease also counts for every campaign that has presumed
   spend. Counting it for all campaigns would make unrelated reports stale while money is in doubt.
2. **A bid was sent after its pause was acknowledged** (12 of 12,000). The gateway funded an offer, received the pause and
   confirmed it during the receipt's sync, and then sent the bid. It now checks for a pause again after the sync.
3. **Each election gave a cut-off bidder another second of requests** (81 of 12,000). Isolation was a flag that the
   gateway copied from each reply, and a new leader starts with no bidder isolated. The gateway now ends the stream. This
   also keeps that bidder from putting the cell's money in doubt if the gateway fails later.
4. **Receipts did not reconcile after a stalled disk and a power loss** (2 of 50,000). To keep reports current, a gateway
   with a stalled disk reports bids whose outcome is not synced. If it and the bidder then crashed, the bid was charged,
   but no node knew that it had been sent. Withholding those bids would make reports stale for the whole stall, and
   giving up the lease would turn a shared disk stall into many fences. So the report carries those few receipts, and
   the ledger stores them.

The fourth was found by reading the code, after 200,000 seeds had passed. Disks were slow but never stalled, and a crash
kept a uniformly random prefix of the unsynced records, which usually included the first ones. Seeds found it once there
was a stall fault and half of all crashes lost every unsynced record.

One failure was the simulator's: it added gateways without bidders, and then expected every gateway to be ready.

One gap is known from reading and is left. A bidder that drains while its assignment is being committed exits without
knowing the stream. The gateway closes that stream after 1 s. If the gateway fails within that second, the money is in
doubt until its log is read, as if the bidder had crashed.

## Mutations

`simulator/mutate` compiles each mutation into a temporary directory. Seeds are tried in ascending order from 1.
The seed numbers are those of the "Command triggers" run below; any change to the protocol changes them.

| Removed | Failing seed | Failed check |
|---|---:|---|
| Rule 1: streams belong to an incarnation (in the leader and the ledger) | 28 | A closed stream has an uncharged bid |
| Rule 2: a reported stream never starts (and deposed leaders are ignored) | 39,016 | A closed stream has an uncharged bid |
| Rule 3: the limit on a cell's charge | 21 | A holding is negative |
| Rule 3: conversion of presumed spend | 21 | Confirmed spend differs from the receipts |
| Rule 4: a drain waits for the release | 1,126 | A receipt is lost with one disk |
| Rule 4: an ended stream is retained | 4 | A closed stream has an uncharged bid |
| Rule 4: a close waits for the backup | 2,445 | A receipt is lost with one disk |
| Rule 5: the log is used only if no bidder can report | 361 | A closed stream has an uncharged bid |
| Rule 5: the log reaches every known position | 71 | A closed stream has an uncharged bid |
| Rule 5: a copied log needs confirmation | 436 | A closed stream has an uncharged bid |
| Memory grants: the holdback | 152 | A balance is negative |
| Memory grants: the switch is committed first | 4 | `as_of` omits a bid |
| Memory grants: a switch reports received grants | 326 | Bids exceed the budget |
| Memory grants: grants stop when a fence is appended | 18,334 | A balance is negative |
| Memory grants: recovery may exceed the holding | 224 | A balance is negative |
| Quorum durability: a bid waits for the ledger | 3 | A closed stream has an uncharged bid |
| Lease expiry | 259 | A bid has no valid lease |

Granting after a fence's append survived two runs of more than a minute each, because a fence committed within about a
millisecond. It was caught once appending a fence could stall the leader's disk. That mutation and rule 2 need tens of
thousands of seeds, so the 500 seeds in the build do not replace the scenario tests. The limit of 256 uncommitted prices
is beyond the simulator's traffic, and has a scenario test only.

## Seeds run

| State | Seeds | Failed |
|---|---:|---:|
| Before any fix | 12,000 | 205 |
| Fixes 1 to 3, and message triggers | 200,000 | 0 |
| Stalled disks | 50,000 | 2 |
| Fix 4, and seeds in which only wallet replicas fail | 300,000 | 0 |
| Command triggers | 120,000 | 0 |
| Slices sized from stated balances | 100,000 | 0 |

The run of 120,000 had 825,000 simulated seconds and 34 million bids. Its streams were closed 257,413 times by a gateway,
174,146 times by a bidder, 112,806 times by a quorum fence, 15,657 times from a log and 9,778 times by an operator.

## Four mutations that 200 to 500 seeds missed

Runs with up to 10,000 seeds caught all four, so the seeds lack no fault, and none of the rules is redundant. The first three now have a unit test too,
which fails under its mutation. The first version of the pool's test did not, because the cap alone left enough for the lost grants.

| Removed | Failing seed | Failed check |
|---|---:|---|
| `node-removal` | 459 | A removed gateway has a lease |
| `pool-reservation` | 435 | Bids exceed the budget |
| `unused-grant-reported` | 638 | A correct gateway's report is invalid |
| `embedded-never-shrinks` | 578 | P3: a lease stays in doubt |
