# Followers answer grant requests

## Problem

After [the cuts](leader-packets.md), the leader's packets still made grants late with 128 cells, or whenever 64 cells asked at once.
Without the packet limit, dense Zipf demand had 81 misses instead of 2,340. Stalls of the leader caused a minority of the misses.

## Options

| Option | Why not |
|---|---|
| A follower holds a small share, and is asked when the leader is late | It helps only against stalls, and two answers for one offer break the ledger's rule of one grant per offer. Not built |
| Followers relay and merge requests | Two more hops, and each follower has the same queue. Not built |
| Followers forward their grants to the leader, which waits for them before a report or a fence | A silent follower then blocks reports, or needs a new term. A forwarded grant that arrives after its cancellation is leased twice. Not built |
| **Followers grant from a share, and the cells' reports settle those grants** | Chosen. The ledger already charges grants that it has never seen, for elections |

## Rules

1. A share stays reserved at the leader until the follower returns it, or a committed report settles it.
2. A report lists the follower's grants of its unreported offers, and a cell changes followers only with a report.
3. A cell accepts at most 32 unsettled grants of a campaign, and none once it knows of a later term or of [a revision that no renewal has covered](bugs/follower-grant-at-raised-price.md).
4. The ledger marks the lease as delegated. Its fence then keeps the allowance plus those 32 prices as a holdback, as an election does.
5. A fence ends the lending to that follower, and no other lease's overdraft lowers the fenced lease's limit.
6. The leader frees a lost follower's share when each of its cells has confirmed that it accepts nothing more, or is fenced. No election is needed.

`models/check-follower-grants` explores 2.9 million states, and finds an overspend without any one of seven rules. **It found a real error:** the
first design let a new leader's reply renew the cell's limit, although the holdback covers that limit only once. Three quarters of the
fault seeds run with follower grants, but at first those seeds missed even a removed holdback at the fence, because followers rarely granted.
A fault now sends a burst to one cell, and cuts it off after a follower's grant. That still gives only about 0.6 such grants a seed. Of the eight rules that
`simulator/mutate` removes, the seeds catch three, and unit tests the others.

## Results

Simulator, `tunneled`, embedded bidders, three replicas in both columns, one run each. `--follower-grant-cells` selects the design, so both remain.

| Workload | Leader alone: misses; worst campaign | With followers |
|---|---|---|
| 32 cells, moving crowds, two seeds (leader alone: one replica, so other stalls) | 45 and 4; 5.3% | 6,067 and 71; 78% |
| 64 cells, moving crowds, three seeds | 81, 4 and 29; 2.2% | 88, 55 and 18; 2.0% |
| 64 cells, dense Zipf, two seeds | 5 and 3; 1.1% | 4 and 5; 0.7% |
| 64 cells, 1 s of cascade (leader alone: one replica) | 137,607 | 52,000 to 64,000 |
| 128 cells, dense Zipf | 664; 22% | 106; 2.3% |
| The same at three times the rate, for 1 s | 21,897; 71% | 3,946; 41% |

So followers answer from 48 cells on. With fewer, they only add processes whose stalls keep money out of reach.

- The first version looked only at a request's best price, and missed 88% of a cascade on 32 or 64 cells: every request went through the leader once
  one share was empty. In a batch of four or more, a follower now grants the next price that it can.
- Lending 90% of the wallet's part left the leader too little: 336 misses in crowds, against 84 with 60%. It is now 80%, for cascades.

## Costs

A fenced cell holds back an allowance and 32 prices of every campaign until it is closed, a write-off charges them, and spend reports of all
campaigns are stale while it is in doubt. When a gateway disconnects, the follower that has sent it grants starts a new delegation (at first both did), and that follower's share is
out of reach until the cells' next reports. Real processes ran this only with three gateways, in the fault suite.

## Followers refuse exhausted campaigns

With 128 cells at 1,000,000 requests/s, seed 1 missed 0.20%, because several small campaigns ran out in the first 100 ms. A trace (`experiments/slices/money-trace.patch`) showed that followers passed on
35 requests a millisecond for a campaign that had just run out. The leader's refusals then queued for about 20 ms, with the notices that would have stopped the requests, and with every other grant.
The leader now tells the followers each refused price. A refusal moves no money, so the model's rules are unchanged.

| Seed 1, one run each | Misses | Late grants | Worst campaign |
|---|---|---|---|
| Before | 3,871 | 21.5% | 60% |
| **Followers refuse** | 1,783 | 5.6% | 42% |
| Also, limits are counted in the lowest price of recent grants (`experiments/slices/slice-price-unit.patch`) | 1,589 | 6.0% | 36% |
| Also, 95% of the wallet's part is lent | 1,013 | 2.9% | 31% |

The first row also lacks the [earlier fallback](cascades.md#slow-syncs). The worst campaign's floor raised every bid above its bid price, so slices of one bid price, 6% of its budget in all, could fund nothing.
The third row addresses that too late, after the refills, and was not kept. Lending 95% raised the misses of moving crowds on 64 cells from 243 and 218 to 538 and 4,647, so it was not kept either.
With the third row, a cascade on 64 cells missed 39,626 instead of 49,386, which is within the noise of one stall.
