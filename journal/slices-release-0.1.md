# Slices in release 0.1.0

The rules and figures of the policy with a cap of 5%, which [the present one](slice-policy.md) replaced. Misses are strict,
and a runner-up's win also counted in the denominator, so shares are lower than today's. `tunneled` is now `congested`.

## Policy

`B` is the budget, `P` the campaign's maximum price and `N` the number of cells.

| Subject | Rule |
|---|---|
| Cap | All cells together hold at most `min(0.05 B - P - 1, remaining / 2)`, so the wallet can fund a bid while 5% is left. The cap of a paused, ended or exhausted campaign is 0. The wallet recalls any excess. |
| Cell slice | `max(128 P, 10 s of demand)`, within `cap / N` rounded down to whole bid prices. If that is 0, some cells hold one bid price and the rest nothing. |
| Bidder slice | `max(2 P, its share of 10 s of demand)`, within its share of the cell's slice. It comes from the cell, so more bidders add no refills at the wallet. |
| Refill | Requested at half, in the cell's next report: within 100 ms, or 25 ms if the slice would run out sooner. |
| On-demand grant | Funds one offer. The offer lists 3 candidates, or 16 after a refusal or a burst of grants, and the wallet funds the first that it can. A refusal at a floor price is cached for up to 500 ms. The wallet refuses a request that has waited a deadline in its queue. |
| Predicted receipt | With `memory` grants and local durability, the cell stores the receipt of the likely winner while it waits for the grant. A grant for a runner-up needs a second receipt. |
| Late grant | An offer with a predicted receipt waits until the cutoff, and is then answered `budget`. Any other offer falls back to a runner-up in time to store its receipt. So does every offer if grants were late repeatedly, or if the wallet has been silent for a deadline or 50 ms. |
| Unused grant | The grant of a void offer, or a late one, funds another offer of the same cell. The next report, due within 25 ms, moves it to that offer or returns it. |
| Exhaustion | Cells return what is left with their next report. The campaign bids again when all of it is back. For 30% of the deadline after an exhaustion, the stored bids of runners-up wait for the campaign's last bids to leave the other gateways. |
| Lower budget | Slices are recalled to half of the new remainder, and to the cap once the wallet has money again. |

`saltmarsh gateway --grant-mode` selects whether the wallet answers a grant after its commit (`committed`) or before it
(`memory`, the default). **Small and very busy campaigns win exactly only if grants fit the deadline.** With `memory`, that
takes two round trips and up to 1 ms of batching; `committed` adds the Raft commit and the receipt's sync.
At the latencies below, committed grants do not fit 10 ms: see [the comparison](on-demand-grants.md).

### Bursts

A cell is in a **burst** while over a quarter of its offers need a grant. A small campaign can then run out during one stall.

| Subject | Rule in a burst |
|---|---|
| Order | The grant is requested once the predicted receipt is stored, so that little granted money waits for a stalled disk. A third of the timeout before the cutoff, it is requested anyway. |
| Reserve | The cell keeps each slice of under 32 prices for offers whose grant is late, and gives its bidders none of it. A recalled reserve is spent until the next report. |
| Report | It waits up to 15 ms while the cell has unused grants. |

### Late grants

A cell is **throttled** when 4 of its last 32 grants were late, although the wallet had a quarter of the deadline for
them. Late grants whose replies arrive within 5 ms count as one, so a single stall throttles no cell. In a burst it takes 12. It stays so for 250 ms
after the last late grant, and four times as long at each recurrence, up to 16 s. It keeps bidding, but a runner-up wins
more often, and the 5% cap does not bind it.

| Subject | Rule in a throttled cell |
|---|---|
| Messages | At most 50 grants a second. Recalls and exhaustions arrive with the replies to reports and grants. |
| Cell slice | One to four prices even above the cap, within its share of half of the remainder. |
| Advance | A slice for 100 ms of a busy campaign's traffic, and for the runners-up that come next, within the cell's share of the remainder. What is left returns after 250 ms. |
| Last prices | After a missed grant, an advance of that one price, kept for up to 4 s. Other cells cannot spend it meanwhile. |
| Candidates | An offer lists 32. If the cell cannot pay for the first 12, its bidders skip them until the wallet answers. |

## Targets

A **miss** is an impression that a campaign with at least 5% of its budget left should have won and did not, even if a
runner-up bid. The remainder is read at the time of the response. A **net miss** is one whose campaign still has 5% left
1 ms later, when the bids that were funded earlier have left their gateways. Only misses are judged. They count from 50 ms
after a raise or a resumption, for which the API allows 2 s.

- Misses under 0.01% overall, and under 1% for each campaign with at least 100 impressions.
- A campaign with enough demand ends within one price of its budget.
- No request is lost, and a paused or ended campaign holds no slice after 1 s.
- Under Zipf demand: at least 80% of bids from the bidder's slice, under 0.5% on demand, under 3,000 wallet messages/s.

## Simulated results

```sh
bin/simulate slices --grant-mode memory --seed 2032   # every workload; about 3 minutes each on one core
bin/simulate slices --grant-mode memory --seed 2032 --workload zipf --seconds 60
```

The production protocol code runs with 250,000 requests/s, 32 cells, 400 bidders and 40,000 campaigns, from a
cold start. A round trip takes 2 ms, a commit 5 ms and a sync 0.5 ms, each within 10%. The deadline is
10 ms. CPU limits are not modelled. Shares are percentages, with the worst campaign in parentheses.

| Workload | Seconds | Misses | Misses at 1% left | Most left, in prices | Bidder-funded | On demand | Wallet messages/s |
|---|---|---|---|---|---|---|---|
| `zipf` | 60 | 0 | 0.0009 (11.5) | 1.00 | 92.1 | 0.35 | 2,133 |
| `correlated` | 60 | 0 | 0 | 0.34 | 98.5 | 0.05 | 1,243 |
| `steep` | 60 | 0 | 0.0009 (15.2) | 0.99 | 94.9 | 0.27 | 1,941 |
| `uneven` | 60 | 0 | 0.0005 (5.9) | 1.00 | 92.0 | 0.33 | 2,063 |
| `double_bidders` | 60 | 0 | 0.0016 (18.6) | 1.00 | 89.1 | 0.35 | 2,926 |
| `zipf` | 10 | 0 | 0.0055 (11.5) | 0.91 | 87.2 | 0.83 | 3,461 |
| `uneven` | 10 | 0 | 0.0027 (5.9) | 0.91 | 87.2 | 0.86 | 3,102 |
| `flash_5` | 10 | 0 | 0.0038 (24.1) | 0.91 | 90.7 | 0.74 | 2,977 |
| `flash_500` | 10 | 0 | 0.0036 (24.1) | 0.91 | 90.4 | 0.76 | 3,071 |
| `flash_1m` | 10 | 0 | 0.0036 (24.1) | 0.91 | 90.8 | 0.64 | 2,885 |
| `cascade` | 10 | 0 | 0.4 (87.8) | 1.00 | 6.6 | 86.37 | 31,515 |
| `scaling` | 26 | 0 | 0.0017 (21.1) | 0.99 | 85.0 | 0.96 | 3,888 |
| `edits` | 10 | 0 | 0.015 (22.6) | 0.91 | 87.1 | 1.38 | 4,861 |

- **The on-demand share and the message rate meet their targets over 60 s, but not in the first 10 s**, in which
  the busiest small campaigns spend their whole budgets. A budget under `20 N` prices cannot give every cell a slice:
  see [the lower bound](slice-policy.md#cold-start).
- No run lost a request. `scaling` adds 100 bidders and a gateway, and then drains 100 bidders, host by host, and a gateway.
- Paused and ended campaigns held nothing after 1 s.
- Misses at 1% left are mostly the 35 ms in which a busy campaign's last slices return.
- Doubling the bidders changes refill traffic by under 1% over 60 s: 468 to 470 reports/s, and 12,210 to 12,211 slice entries/s.
  Each bidder adds two status messages a second.

### Slow networks

With `--network distant`, every eighth gateway has a round trip of 6 ms to the wallet, so its grants barely fit.
`tunneled` also gives every delay a long tail, which times out 0.3% of requests, and limits the wallet to 8,000 packets/s.
Timeouts count as misses. **Bidding continues on both, but only Zipf demand on the first meets the miss targets.**

| Workload | Network | Requests with a bid | Spend, against the default network | Misses | Most left, in prices | Wallet messages/s |
|---|---|---|---|---|---|---|
| `zipf` | `distant` | 98.9 | 100.0 | 0.0032 (0.9) | 0.91 | 3,656 |
| `cascade` | `distant` | 99.8 | 99.9 | 18 (88.8) | 1.00 | 28,262 |
| `zipf` | `tunneled` | 98.6 | 99.6 | 0.62 (67.6) | 3.50 | 3,484 |
| `flash_5` | `tunneled` | 99.0 | 99.6 | 0.72 (68.8) | 11.79 | 3,127 |
| `flash_500` | `tunneled` | 99.0 | 99.6 | 0.68 (63.8) | 6.87 | 3,210 |
| `flash_1m` | `tunneled` | 99.0 | 99.6 | 0.65 (63.8) | 5.85 | 3,119 |
| `cascade` | `tunneled` | 99.5 | 99.6 | 45 (97.5) | 1.00 | 5,006 |

### Stalls

With `--network stalling`, every process and disk stalls five times a second for 2 to 100 ms, and 1% of requests time out.
Over seeds 1 to 6, this cascade misses 0.63% of the other impressions. With `short_stalls`, of at most 7 ms, it misses 0.017%.
`shared_host` stalls all disks at once.

```sh
bin/simulate slices --grant-mode memory --workload cascade --network stalling --seconds 8 --rate 20000 \
    --cells 8 --bidders 24 --round-trip-us 500 --commit-us 2500
```

### Beyond full size

1,000,000 requests/s, 400,000 campaigns, 128 cells and 8,000 bidders on 1,000 hosts ran for 3 s from a cold start (`zipf`,
seed 11), with no miss and no lost request. 48% of bids were bidder-funded and 4.3% on demand. The wallet received 57,900
messages/s, with 977,000 spend and 133,000 slice entries/s. The simulator needed
[32-bit slice tables](wallet-ceiling.md) to fit 47 GB.

The first bottleneck is the ledger's single thread: the real wallet applies those entries, but has no time left for grants.
A ledger sharded by campaign would remove it.

## Results on real processes

```sh
SEED=2032 benchmarks/slice-workloads   # 15 minutes; name a workload again to repeat it
```

3 wallet replicas, 8 gateways, 100 bidders and the generator share one 32-core virtual machine. Each role has its own CPUs,
and bidders warm up for 4 s. Each row is one run of 12 s at 20,000 requests/s, on a seed that was not used for tuning.
Shares are percentages, with the worst campaign in parentheses. `timeout` and `overload` answers are not misses here. A
request that waits for a grant until its deadline is answered `budget`, and is one.

| Workload | Steal time | `timeout` or `overload` | Misses | Misses at 1% left | Bidder-funded | On demand | Wallet messages/s |
|---|---|---|---|---|---|---|---|
| Zipf, as the first load after the start | 0.1 | 0.12 | 0 | 0 | 91.3 | 0.145 | 311 |
| Zipf | 0.6 | 0.01 | 0 | 0.0008 (0.66) | 91.9 | 0.149 | 315 |
| Correlated | 0.7 | 0.00 | 0 | 0 | 99.0 | 0.000 | 273 |
| Uneven | 0.1 | 0.04 | 0 | 0 | 92.1 | 0.161 | 331 |
| Flash crowd, 5 USD | 0.1 | 0.02 | 0 | 0.082 (8.8) | 93.5 | 0.998 | 450 |
| Flash crowd, 500 USD | 3.2 | 0.01 | 0 | 0 | 94.6 | 0.098 | 292 |
| Flash crowd, 1,000,000 USD | 0.4 | 0.00 | 0 | 0 | 94.7 | 0.097 | 292 |
| Cascade, run 1 | 0.3 | 0.02 | 0.0004 (0.09) | 11.2 (53.2) | 7.8 | 89.4 | 8,223 |
| Cascade, run 2 | 1.4 | 0.01 | 0 | 11.0 (58.9) | 7.8 | 89.1 | 8,145 |
| Cascade, run 3 | 1.9 | 0.02 | 0.0013 (0.28) | 12.3 (61.1) | 7.4 | 89.6 | 8,078 |
| Edits | 0.3 | 0.06 | 0 | 0.0021 (1.48) | 90.1 | 0.503 | 386 |
| 100 bidders and a gateway added, 320 s | 0.8 | 0.07 | under 0.0001 (0.27) | under 0.0001 (0.27) | 85.5 | 0.184 | 455 |
| The same drained, 36 s | 1.0 | 0.09 | 0.0004 (0.31) | 0.0004 (0.25) | 86.1 | 0.155 | 459 |

Every run met the miss targets. No request was lost or answered `unavailable`, and every exhausted campaign ended within
one price.

- **The cascade needs a quiet host.** 5% of 2 USD is 11 bids, or 0.6 ms of this traffic, so a stall of the wallet or of a
  gateway soon causes misses. Runs in which 0.6 to 6% of requests timed out missed 0.35 to 1.1%:
  see [the journal](stalls.md#the-wallets-heap).
- The added nodes start under `nice` on the bidders' 11 CPUs, which takes minutes.
- `PIN_THREADS=0` lets all threads share all CPUs, which causes more misses.
