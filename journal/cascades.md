# Cascades

## Problem

On real machines, timeouts grew through a cascade from 2% to 23% of a second's requests, and a later run had up to 27,000 `budget` no-bids a
second although a backfill campaign had money. The simulator missed 4.4% of a cascade, against a [bound](slice-recalls.md#what-stalls-cost-at-least) of 0.5 to 0.7%.

Figures are from the simulator on `tunneled`, seed 1, one run each, with each miss traced to its cause. One long stall can double a total.

## Why timeouts grew

It needed late grants to reproduce: 8 uneven cells, standalone bidders, a round trip of 3.5 ms and 62,500 requests/s.

While grants are late, a cell spends its slices of one campaign after another, and the wallet's parts remain. The wallet announces no
exhaustion, so the bidders keep listing those campaigns. Once there are 32, no offer has a fallback: it waits until it times out, or
gets a `budget` no-bid. A late grant of a void offer returns its money, so those campaigns never end.

A cell now hides all but the best ten unpayable candidates from its bidders, when its fallback is the 20th or later. It shows them again as lists have room.

| Second of the cascade | 1 | 2 | 3 |
|---|---|---|---|
| `budget` no-bids, before | 28 | 5,811 | 5,528 |
| After | 0 | 0 | 0 |
| Timeouts while waiting for a grant, before | 1,077 | 2,681 | 2,827 |
| After | 124 | 54 | 126 |

Over half of that cascade is still missed, because its grants cannot be in time. **This was not run on real machines again.**

Wrong guess: that matching slows down as it skips exhausted campaigns. A real gateway's profile was the same early and late in a 33 s cascade.

## Misses

32 cells, 2 s of cascade with 500,000 requests, after 1 s of Zipf demand. Each row adds to the previous one.

| Change | Embedded: misses; timeouts | Standalone |
|---|---|---|
| Before, with [real packet counts](leader-packets.md) | 22,045; 13,500 | 97,163; 24,600 |
| No round of replication per grant batch. The leader had compared all of a cell's deferred grants with one campaign's allowance | 8,201; 11,000 | 21,892; 26,700 |
| A smaller grant reserve, and slower recalls | 7,171; 11,200 | |
| A report waits up to 5 ms to share the packet of a grant batch | 1,767; 6,900 | 16,878; 25,500 |
| In a burst, a fallback starts three average syncs before the cutoff instead of two | 4,253; 4,300 | 18,132; 13,800 |
| Bidders do not ask during the gateway's own burst | | 12,790; 12,800 |
| At the end | 4,601 (0.9%); 4,000 | |

The earlier fallback trades misses for as many timeouts or more, and is kept because a timeout loses the whole bid. For sparse grants it only added misses.
Of the last 4,601 misses, 3,261 overlapped a stall of the leader. With no such stalls and no packet limit, 0.4% remained at the start.

## Uneven cells

Callers avoid slow gateways, and a slow cell kept its equal slice of each campaign after the wallet's part had ended. A recall takes longer
than such a campaign lasts. With 8 cells whose traffic falls as `1 / k^0.7`, 45% of the requests missed, on a network without late grants.

| Change | Misses |
|---|---|
| **A slow cell returns part of the runners-up from the 7th on.** It keeps 1.2 times the square of its demand share, and at least two prices | 8 cells: 4 to 6% |
| Every cell keeps only 40% of its demand share | 8 cells: 3.4%, but 40% more timeouts with even traffic |
| Every cell keeps 60%, or 20% | 32 even cells: 20,750 and 116,602 instead of 6,098, because more grants are late |
| **The leader skips a campaign whose allowance the cell has used, if a commit would be late.** A busy cell's late grants had kept over 5% of small budgets | 32 cells with `1 / k^0.4`: 4,737 misses instead of 24,340 |

With one cell, skipping raised the campaigns at 1% from about 10 to 34, so it needs three cells.

With 8 cells each holds 9% of a budget, so one stalled cell breaks P5: a single stall of 100 ms caused over half of the misses of 5 s.

## Failed

| Variant | Result |
|---|---|
| The wallet keeps 10%, with a smaller grant reserve | 5.5 times the misses: its part is what keeps the cells on the same campaign |
| A batch that is answered within 6 ms refunds its token, even if its first offer is late | 64 cells: 76,000 misses instead of 52,000 to 64,000. Without tokens, 94,000 |

**On two unused seeds the target of twice the bound was missed:** 1.4% and 9.3%, and 5.4% with standalone bidders. Most of the 9.3% fell into
two stalls of one gateway, of 100 and 69 ms. By reasoning, its slice and its grants in flight were then over 5% of one campaign, which the bound's model lacks.

**Cascades on 64 cells remain far from the bound:** 21 to 25% with [followers](follower-grants.md), and 57% without. Each cell needs a batch every few milliseconds.

## Slow syncs

On [the full fleet](full-fleet.md), 31% of a cascade's requests timed out. The simulator's sync of 0.5 ms hid the cause. With the fleet's 1.2 ms, five times the stalls and a round trip of 3 ms,
17% timed out against 3.6% under Zipf demand, and four fifths of them were waiting for a sync. `experiments/slices/money-trace.patch` has those settings, the counts by stage, and a trace of a campaign's money.
Each row is one run of 1 s with 250,000 requests on 32 cells.

| A late burst's fallback starts at most this share of the timeout before the cutoff | 25% (before) | 40% | **50%** | 60% |
|---|---|---|---|---|
| Timeouts | 42,632 | 25,093 | 22,340 | 19,990 |
| Bids slower than 7 ms | 97,672 | 78,408 | 55,721 | 46,097 |
| Misses | 99,523 | 103,006 | 105,995 | 124,963 |
| With the usual stalls and round trip, seed 2: timeouts; misses | 11,586; 22,084 | 5,970; 18,875 | 4,247; 5,884 | |

The misses are the money of stalled cells and of a stalled leader, and nothing here changes them.

**That did not suffice on real machines.** With this rule, 8 gateways at 62,500 requests/s missed 21%, and 23% of the requests timed out, against 3% in steady traffic. No run without the rule was made on them.
A steady request spent about 5.8 ms in such a gateway, so a wait for a grant and a second sync rarely fit. The timeouts' stages were not recorded for that run.

By reading, a request whose prediction was wrong waited for the predicted receipt's sync before it appended the right one. It now appends that at once. With 8 cells, a sync of 2 ms and 2.5 times the stalls,
that changed the timeouts from 7,759 to 4,111 of 62,500, and the misses from 7,276 to 9,804: a timeout is not counted as a miss, and a runner-up's bid is. This was not run on real machines.

## One large gateway

At 110,000 requests/s, one simulated cell missed 1.4%, and 22 campaigns broke P5. A list of runners-up ends at the second that a slice can pay for, so the cell refilled only two campaigns in advance,
and each lasts 8 ms. To get even those lists, a burst [left the batches](cell-thread.md#cascades).

The cell now matches one request of such a burst in each tick for 32 candidates, and makes no offer of it. A batch also spends the embedded bidder's slice last, because workers stop batching a campaign when that is empty.
The same run then missed 0.08%, all of one campaign. **The first one or two campaigns of a cascade still fail** (five of five seeds). By reading, they spend their standing slices of 256 prices in 2.3 ms,
and the rest of their money is then in a refill that waits for its commit.

**Real processes did not confirm fewer misses.** `experiments/slices/compare-cascades` ran both versions at once at 110,000 requests/s, with 9 s of cascade after only 4 s of Zipf demand. Of two such runs, one exceeded its timeout and gave no result.

| | Impressions judged, which excludes timeouts and refusals | Missed | `budget` no-bids among them | Campaigns spent |
|---|---|---|---|---|
| Before (e869535c) | 801,302 | 3.3% | 378 | 555 |
| After (62473121) | 950,583 | 3.5% | 67 | 674 |

So it answered a fifth more, and missed as much. Its four worst campaigns were among the first 64, and the old version's were later ones. The misses were not traced, and goodput was not recorded.

## Eight gateways on one machine

The cascade of `benchmarks/slice-workloads` missed 0.096% (seed 21) and 0.31% (seed 22) before these changes, and 0.63% (seed 31) after them. Those are single runs that stalls decide, so they neither show nor exclude that the earlier fallback costs misses there.
