# Judging pacing from outside

P5 says that a campaign with 5% of its budget left must win its impressions. A paced campaign has nearly all of its budget left, and must
lose almost all of them. `verify` therefore needed another rule, and a workload in which that rule has something to judge.
Figures are from two shared CPUs.

## When a paced campaign has a miss

| Option | Result |
|---|---|
| Never | Not built. A cluster that skipped every paced campaign would pass P5, and its cheap no-bids would count as goodput |
| Whenever one exact counter holds a price | Not built. With r released prices, at most r of 32 cells hold one, so only a round trip for each bid could pass |
| By the wallet's own reports | Not built. They come every 5 s, and would let the ledger judge itself |
| **While an exact counter, given the received bids, holds 100 prices and 2 s of the rate** | Chosen. With 40,000 paced campaigns it still judges 690,311 of 1,400,000 impressions |

The counter uses the first rate of the flight. The ledger's rate is never lower, because it spreads unused money over the remaining time, so the counter is a lower bound.

Everything below that amount is left to the Delivery check. It measures demand as the impressions that a campaign won or would have won, and judges a
period while every second has four times the rate. The target allows a lag of 2% of the budget, which for a month is 15 hours, and cannot fail in a run of two minutes.
So the tolerance is also capped at the money that can accumulate, beyond which released money is lost.

Both rules scan the candidates above the winner, which are hundreds when most have no money. A test of one bit or one counter now precedes the test of
eligibility. Verifying 1.4 million answers takes 15.7 s with pacing, and 13.0 s without (one run each). The generator does nothing new for a request.

## The workload

The first plan was a phase with its own deals and short flights, like the other phases. It would have missed the hard case: over two minutes, the median budget
releases 10,000 prices a second, so nearly every campaign has plenty. Over a month it releases one price every 2 s. So 70% of the campaigns have flights of 7 to 31 days.

The first version had short flights only among random campaigns, and in 13 seeds of a small market not one had ample demand until its end; with 40,000 campaigns at
20,000 requests/s, 9 had. The tests that strand their money passed the check, which is how this showed. One campaign in 1,000 now buys the whole network with 2 USD.

A midnight inside a run needs either a false clock on every node, or a zone. The API accepts fixed offsets down to the second, so the workload computes the zone from
its start time, and works on any cluster. The cost is that the start time must be known before the import, so a run without `--start-time` waits for a fixed allowance.

## What the checks tolerate

A gateway dates a bid in ledger time, which it gets from the leader with some delay. Received bids therefore count for a day only if they were sent 500 ms after its start, and
received 100 ms before its end. Receipts have the gateway's own time, so their check is exact.

`PacingVerifierTest` runs an exact pacer, which passes, and nine defects, each of which fails its check: bids past the daily budget, presumed receipts past it, a day that starts
1 s early or 6 s late, a release 500 ms early, a flight that stalls for 3 s, 1.4% that is never released, a skipped campaign with ample money, and bids 2 s after the flight.

## What they found

- A gateway that joined a healthy cluster skipped campaigns with ample money for up to 25 s: 568 misses of 22,529 impressions, all on that gateway. The wallet probed
  no new cell until a campaign's timer was due. The same run now has none.
- A runner-up that had spent its last price in a cell requested no refill, and did not bid again in the run, with 100 to 200 prices released. Exhaustion reported it.

A rule that excused every paced campaign would have passed both.

## A false report of a late midnight

Overloaded runs reported a campaign that "did not bid within 5 s of its midnight", while all others bid within 0.6 s. I suspected that refills starved the probes of a single cell, and simulated that with
commits of 120 ms: no midnight was late. The record of a real run (40,000 requests/s on four CPUs) then showed that the campaign had money in the cell throughout. It was cheap, matched a large share of all requests, and was outbid in every
auction. Its only "demand" was `budget` no-bids, whose deadline had passed while a better campaign waited for a grant. The check counted each of them for every eligible campaign.

Such a no-bid is P5's miss of the best campaign with ample money, so it now counts only from that price up. The same record passes, with 67 of the 68 other midnights and 108 of 118 schedules still judged.
Ignoring all `budget` no-bids would have excused a wallet that refuses a new day's money with that reason, which `PacingVerifierTest` now covers.
