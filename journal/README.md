# Journal

Each file records one decision or measurement: the problem, the options with their numbers, and what failed. Figures are of the commit that
the file names or was written at; the [manual](../README.md#manual) describes today. A superseded file names its successor in its first line.
[`bugs/`](bugs) has one file for each bug, named by its effect, with its cause and fix.

## Architecture and testing

- [Architecture: escrow, with streams that either end can close](architecture.md)
- [Bursts in the fault seeds](bursty-seeds.md)
- [CPU starvation in the fault suite](cpu-starvation.md)
- [The fault suite's default cluster](fault-suite-default-cluster.md)
- [Fault testing on real processes](fault-testing.md)
- [The load generator and the verifier](load-and-verify.md)
- [Maven modules and parallel tests](modules.md)
- [An independent check of the upgrade, the console and the ad features](operations-check.md)
- [The independent check of release 0.4.0's promises](promise-check-0.4.md)
- [Deterministic simulation](simulation.md)
- [The fault tests that changed in 0.4.0](test-changes-0.4.md)
- [Review of the test changes for the new data path](test-changes-data-path.md)
- [Review of the test changes that came with pacing](test-changes-pacing.md)
- [Review of the last test changes of 0.4.0](test-changes-release.md)

## Measurements

- [The central-counter peer](central-counter-peer.md)
- [The comparison on 8 CPUs](comparison.md)
- [The comparison for release 0.4.0](comparison-0.4.md)
- [What the fixes of 0.3.0 cost in speed](cost-of-0.3.md)
- [What the fixes of 0.4.0 cost in speed](cost-of-0.4.md)
- [Figures of release 0.1.0](earlier-figures.md)
- [Embedded or standalone auctions on real machines](embedded-fleet.md)
- [The required fleet with batches and witnesses](fleet.md)
- [Admission, pacing and cascades on real machines, after their fixes](fleet-admission.md)
- [The 2 ms between the relay and Saltmarsh](fleet-latency.md)
- [Full scale on real machines](full-scale.md)
- [Figures of release 0.2.0](performance-0.2.md)
- [Pricers and routing, measured for release 0.4.0](pricer-results.md)
- [Where the time goes at full size](time-profile.md)
- [Where the time goes with workers and an embedded bidder](time-profile-workers.md)
- Superseded: [The required fleet with workers, an embedded bidder and pacing](full-fleet.md)

## The request path

- [Refusing only while a thread is busy](admission-by-busy-share.md)
- [The bid port: arrival times, uploads and closing](bid-port.md)
- [The bid server: Netty, or our own](bid-server.md)
- [The cell's thread handles batches](cell-thread.md)
- [A cold bidder with a pricer](cold-pricer.md)
- [The embedded bidder](embedded-bidder.md)
- [The fixed cost of a small cell](fixed-cost.md)
- [Large inputs](large-inputs.md)
- [Why three times the peak collapses](overload-backlog.md)
- [Pods with a pricer](pods-with-a-pricer.md)
- [Pricers](pricers.md)
- [The cost of a request at saturation](request-cost.md)
- [Where a bid waits](request-stages.md)
- [Restarts under load](restarts.md)
- [Batches, routing and admission by measured work](routing-by-measured-work.md)
- [Speed on one machine](speed.md)
- [Stalls](stalls.md)
- [Start-up and a bidder's memory](start.md)
- [The slowest requests of an import and of a whole machine](tail-latency.md)
- [Threading, transport and JVM settings](threading-and-transport.md)
- [Warming up workers and the embedded bidder](warm-up-of-workers.md)
- [Cheaper refusals, and no collapse](worker-overload.md)
- [A share of the CPUs for each worker](worker-placement.md)
- [A worker's CPU time, and rounds](worker-rounds.md)
- [Workers in front of one cell](workers.md)
- Superseded: [Admission control](admission.md); [Batches between a gateway and its bidders](batching.md); [CPU placement](cpu-placement.md); [Routing and hedging](routing.md); [Admission in the workers](worker-admission.md)

## Auctions

- [The cost of parsing and matching](auction-cost.md)
- [Campaign index](campaign-index.md)
- [Catalog deltas](catalog-deltas.md)
- [Exclusions and shared lists](exclusions.md)
- [Markup facts](markup-facts.md)
- [Native ads, notice URLs and macros](native-ads.md)
- [Extensions that forbid a bid](request-extensions.md)
- [Request parser](request-parser.md)
- [Request restrictions](request-restrictions.md)
- [One campaign index for all workers](shared-index.md)

## Slices and grants

- [The allowance, and reports that the wallet cannot trust](allowance.md)
- [Grants that the bidder requests](bidder-grants.md)
- [Cascades](cascades.md)
- [Followers answer grant requests](follower-grants.md)
- [Late grants](late-grants.md)
- [The wallet leader's packets](leader-packets.md)
- [On-demand grants: committed or from the leader's memory](on-demand-grants.md)
- [Slice policy](slice-policy.md)
- [Urgent recalls, and money in transit](slice-recalls.md)
- [Where a missed campaign's money was](slice-tuning.md)
- [Slices in release 0.1.0](slices-release-0.1.md)
- [Standing slices and pools](standing-slices.md)

## Pacing

- [Judging pacing from outside](pacing-checks.md)
- [Pacing as users meet it](pacing-interface.md)
- [How released money reaches demand](released-money.md)
- [Schedules in the ledger](schedules.md)

## The wallet

- [A year of history](aged-ledger.md)
- [The CPU time of the wallet and of the receipts' background work](background-cpu.md)
- [Failover: catch-up, leadership transfer and restart](failover.md)
- [A leader that the cells cannot reach](leader-reachability.md)
- [When a slow leader is replaced](leader-transfers.md)
- [Escrow state, control state, and scans of cells times campaigns](ledger-split.md)
- [Ledger time](ledger-time.md)
- [The Raft library](raft-library.md)
- [Validating reports against a stale ledger](report-validation.md)
- [The vote filter](vote-filter.md)
- [The wallet's ceiling](wallet-ceiling.md)
- [The wallet's ceiling with standing slices](wallet-ceiling-0.4.md)
- [A wallet's restart after a power loss](wallet-restart.md)
- Superseded: [The wallet at 128 cells, 400,000 campaigns and 8,000 bidders](wallet-scale.md)

## Receipts, witnesses and invoices

- [The advertiser of spend](advertiser-cutoff.md)
- [Archive keys contain the cluster id](archive-cluster-keys.md)
- [Cheaper witnesses](cheap-witnesses.md)
- [Closed days](closed-days.md)
- [One floor for a bid's copies](copy-floor.md)
- [Daily spend](daily-spend.md)
- [The export barrier](export-barrier.md)
- [Damaged receipt logs](log-damage.md)
- [How long an outcome exists only in the gateway's memory](outcome-delay.md)
- [A returned log confirms presumed bids](presumed-confirmation.md)
- [A prune presents the digest of its exports](prune-digest.md)
- [Compressing and archiving receipts](receipt-archive.md)
- [Three copies of each receipt](receipt-copies.md)
- [Receipt durability: local or quorum](receipt-durability.md)
- [Receipt log](receipt-log.md)
- [Receipt scans](receipt-scans.md)
- [A campaign change is acknowledged only when a restore would recover it](recorded-campaign-changes.md)
- [S3 retries, profiles and listings](s3-faults.md)
- [Witnesses](witnesses.md)

## Administration

- [The admin API](admin-api.md)
- [CSV cells that a spreadsheet has changed](ambiguous-csv-cells.md)
- [The audit archive](audit-archive.md)
- [Edits that cannot do harm](campaign-edits.md)
- [The web console](console.md)
- [The Date header, and gzip on the admin port](http-date-and-gzip.md)
- [A file has the format of its name](output-file-names.md)
- [Tokens in the ledger only, with a lease](token-lease.md)
- [A write names the version that it replaces](write-preconditions.md)
- Superseded: [The order of admin writes](admin-write-order.md); [Tokens in the wallet](tokens.md)

## Deployment

- [Certificates follow their files](certificate-rotation.md)
- [One cluster version, negotiated per connection and activated in the ledger](cluster-version.md)
- [Every connection verifies its addressee](connection-addressee.md)
- [The Helm chart, and how it is tested without a container engine](kubernetes.md)
- [Heaps follow the memory limit](memory-limits.md)
