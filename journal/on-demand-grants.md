# On-demand grants: committed or from the leader's memory

## Problem

At most 5% of a budget is below the wallet, so a small or suddenly busy campaign bids through on-demand grants: 86% of
the bids in a cascade. A committed grant is simpler, but its path is two round trips, up to 1 ms of batching, the commit
and the receipt's sync. At a 2 ms round trip and a 5 ms commit that is 9.5 ms or more, and the gateway gives up at 9 ms.
A grant from memory omits the commit, at the cost of a holdback after each election and higher presumed spend.

## Simulated comparison

Both forms pass the fault simulator, which picks one for each seed (2,000 seeds with the final policy).

`bin/simulate slices --seed 12`, at full size. Memory grants have at most 0.0002% net misses and leave at most one price
in every workload; their table is in [the page of release 0.1.0](slices-release-0.1.md). Committed grants, over 4 s (`scaling`: 26 s):

| Workload | Commit | Net misses, % (worst campaign) | Most left, in prices | Requests with a bid, % | Wallet messages/s |
|---|---|---|---|---|---|
| `zipf` | 5 ms | 3.6 (95.8) | 139.12 | 98.92 | 12,951 |
| `correlated` | 5 ms | 0.6 (4.95) | 0.00 | 98.92 | 3,504 |
| `steep` | 5 ms | 9.1 (98.9) | 104.65 | 99.32 | 17,356 |
| `uneven` | 5 ms | 4 (96) | 43.12 | 98.90 | 10,757 |
| `double_bidders` | 5 ms | 5.4 (97.7) | 140.12 | 98.91 | 14,755 |
| `flash_5` | 5 ms | 26 (99.7) | 1030.00 | 99.24 | 18,201 |
| `flash_500` | 5 ms | 4.5 (97.2) | 89.53 | 99.21 | 12,875 |
| `flash_1m` | 5 ms | 4.4 (97.3) | 96.96 | 99.24 | 10,912 |
| `cascade` | 5 ms | 75 (100) | 269.95 | 26.25 | 29,299 |
| `scaling` | 5 ms | 1.8 (98.3) | 554.34 | 98.63 | 16,579 |
| `edits` | 5 ms | 4.8 (97.7) | 92.00 | 98.95 | 15,403 |
| `zipf` | 2 ms | 0.0004 (0) | 0.96 | 98.92 | 7,840 |
| `flash_5` | 2 ms | 0.0014 (0.63) | 0.96 | 99.24 | 6,498 |
| `cascade` | 2 ms | 2.2 (17.5) | 1.00 | 99.73 | 27,703 |

- At 5 ms almost no committed grant arrives in time. A busy campaign then spends one slice for each report, stays at the
  top of the auction for longer, and asks for still more grants.
- At 2 ms the grants fit, and Zipf demand and the 5 USD flash crowd meet the miss targets. The cascade does not. The
  likely cause is order, not money: runners-up are funded from slices while the winner's last grants wait for their
  commit. That was not isolated.

## A late grant cost the whole bid

The first version waited for a grant until the deadline and then answered no-bid, even if the cell could pay for a
runner-up. A few stalled campaigns thereby blocked all the traffic that they matched: only 84% of requests got a bid under
Zipf demand at full size, against 98.9% with memory grants. The cell now funds its best runner-up shortly before the
deadline. Measured alone at a tenth of the traffic, that raised the bid share from 96.5% to 98.9%, and cut timeouts from
3,351 to 667 of 250,000 requests. The margin was then 1.5 average sync times. It is now 2, because a receipt can wait
behind a sync in progress.

## Conclusion from the simulation

Only memory grants keep campaigns from stalling at these latencies. Committed grants need a commit of about 2 ms or
less, or a longer deadline.

## On real machines

Eleven 4-core virtual machines with round trips of about 3 ms: 3 wallet replicas, 3 gateways, 6 bidders on 3 machines,
and 2 generators that took turns. Both forms had a cluster of their own on the same machines, loaded alternately. Each
run sent 9,000 requests/s for 16 s to 4,000 campaigns: 8 s of Zipf demand, 2 s each of a 500 USD and a 5 USD flash crowd,
and 4 s of a cascade. Misses are strict, with no allowance for responses that overtake each other.

| Deadline | Grants | Misses: Zipf | 500 USD | 5 USD | Cascade | All, % (worst campaign) | Goodput/s |
|---|---|---|---|---|---|---|---|
| 10 ms | committed | 11 | 0 | 472 | 9,424 | 7.5 (84) | 7,048 |
| 10 ms | memory | 5 | 0 | 253 | 4,298 | 3.4 (50) | 7,879 |
| 10 ms | committed | 0 | 0 | 287 | 9,007 | 6.8 (73) | 7,182 |
| 10 ms | memory | 0 | 0 | 133 | 4,062 | 3.0 (55) | 7,689 |
| 20 ms | committed | 8 | 0 | 17 | 5,076 | 3.6 (50) | 6,706 |
| 20 ms | memory | 1 | 0 | 0 | 250 | 0.18 (13) | 5,943 |
| 40 ms | committed | 0 | 0 | 0 | 0 | 0 | 7,011 |
| 40 ms | memory | 0 | 0 | 0 | 0 | 0 | 8,090 |

A third pair at 10 ms sent nothing, because its generators were not ready at their start time. Goodput counts answers
within 10 ms, and varies more with the machines than with the form.

- Memory grants halve the misses at 10 ms, and remove 95% of them at 20 ms. They are the better default.
- The first committed run also failed the exhaustion check: two campaigns were refused for 5 and 9 s with 1.5 prices left.
- Neither form keeps P5 in the cascade at 10 or 20 ms on this network. Both do at 40 ms; nothing in between was tried.
  The simulation's zero misses at 10 ms were too hopeful for machines on which 2-8% of requests time out anyway.

## The first grant of a leader

After a default `cluster up`, a campaign with a budget of one price got 204 `budget` on its first request in 5 of 5 starts,
and again after a leader change. `-Xlog:class+load` showed why. The leader generated 27 classes in 9 ms before it had
reserved the grant: method handles for the first reflective decoding of `GrantBatch`, then the granter's lambdas. The
gateway and the bidder loaded none.

| Option | Result |
|---|---|
| Run the bidder's warm-up, a whole cluster on loopback sockets, in each replica | 204 `timeout` in 3 of 3 starts, and 3-7 s more for `cluster up` on 4 cores. It compiles the auction, which a wallet never runs, and encodes no command. |
| **Send 300 grants to a temporary leader, through both codecs, without sockets** | No class is loaded during the first grant. It takes 0.36-0.54 s in a restarted replica. `cluster up` took 20.1 s against 20.0 s, in one run each. |
| Both | No better: 10 of 14 first grants got a bid. `cluster up` took 23-25 s in three runs, against 16-18 s in five and 27 s in one. |

With the chosen option, and nine nodes on 4 cores of a host with a load average above 38 on 32 cores, the first grant got
a bid in 4 of 6 starts and after 6 of 6 leader changes. Later grants got 21 of 24, and each gateway's first bid from a
slice 12 of 12. A first grant still took about 1.5 ms longer than the next. Both of its misses were `timeout`, with a
receipt sync above 3 ms.
