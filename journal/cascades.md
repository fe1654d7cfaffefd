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
