# Late grants

## Problem

On [103 real machines](full-scale.md) a cascade got a bid for 2-4% of requests. Every grant was late, its offer was void,
its money returned, and the top campaign never ran out. This is the counterexample to the rule that at most 5% of a budget
may be below the wallet: the rule assumes that the other 95% can be reached within a deadline.

`bin/simulate slices --network tunneled` reproduces it. All of the wallet's packets pass one queue of 8,000 packets/s. With
1 s of Zipf demand and then 3 s of cascade, 25.1% of requests got a bid, so under 1% in the cascade. Zipf demand alone
collapsed too, with 13% misses: late grants caused more grants. The limit is a guess, and the real machines did not
collapse under Zipf demand.

## Options

The chosen rules are in [the page of release 0.1.0](slices-release-0.1.md#late-grants). Each row removes one of them from an intermediate
version, in the same 4 s run (seed 1, one run each). 0.7% of requests time out on this network anyway.

| Variant | Requests with a bid, % | Campaigns exhausted | Reports/s |
|---|---|---|---|
| Before | 25.1 | 9 | 431 |
| All rules | 98.8 | 485 | 1,266 |
| No limit on the grant rate | 69.8 | 145 | 472 |
| Notices broadcast at once | 97.7 | 341 | 617 |
| No advances | 98.2 | 479 | 1,268 |
| Bidders do not skip unfundable campaigns | 98.6 | 496 | 1,267 |

- **The rate limit matters most.** The earlier window of three unanswered batches still let 9,000 batches a second through.
- **Notices were a second flood:** 280 exhaustions a second to 32 cells are 9,000 packets.
- **Advances buy exactness, not bid share.** Without them, a cascade at 9,000 requests/s on 3 cells had 37.7% misses instead
  of 5.7% (72% before any change), and a 500 USD flash crowd at full size 2.7% instead of 1.3% (19% before).
- **Advances follow each cell's share of the spend.** With uneven traffic on 6 cells, that cut a cascade's misses from 29%
  to 21%. With even traffic it changed nothing.
- Lists of 64 gave 1.3 points more bids than 32 in the first version. 32 stays, because an undecided offer is presumed
  against each candidate, and because the defect below explained that loss.
- Not built: a bidder that always lists a candidate which it can fund. In a cascade that one is 8,000 places down.

At full size a campaign lasts 4 ms and has about 28 bids in each cell, so cells that cannot ask the wallet drift a few
campaigns apart. 45% misses remain, and cost nothing measurable: spend is 99.0% of the fast network's, as is the bid share.
The workload's prices differ by one micro, which flatters that figure.

## Wrong guesses

**Bursts of no-bids** of 150 ms looked like the throttle's retries. They remained with a throttle that never ended, with
longer advances and with longer skipping. Their period, 950 ms, was that of the wallet's sweep: a stated balance of zero
scheduled no review, so hundreds of remainders revived together and filled the lists. Scheduling the review took the bid
share from about 97.5% to 98.8%.

**The last prices** were never spent on real gateways whose grants never fit, because the cap is 0 by then. An advance of
one price after a missed grant did not help, nor did retrying it or reporting sooner. The late grant itself exhausted the
campaign before the cell noticed the miss, and the cell ignored exhausted campaigns. With that fixed, six seeds ended with
under one price left.

## What remains

A cell learns that its grants are late only from late grants, and a campaign that lasts 20 ms is over by then. With every
eighth gateway distant, Zipf misses fell from 0.21% to 0.07% in the first 4 s, but the worst campaign stayed at 43% (seed 1).
A late grant also held its money until the next report, and one stall was enough to throttle a cell: see [stalls](stalls.md).
