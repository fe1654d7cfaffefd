# One valid request occupied a bidder for up to 48 s

**Found by** independent tests of the bid port and of the auction, by models.

**Symptom.** Pods with unfillable slots, duration floors with many segments, and thousands of deals each stopped a cell's bidding.

**Cause.** The limits counted the items of a request, but the work is a product of those and of the catalog.

**Fix.** A match counts its steps (`WorkCounter`), and the request gets 400 at the limit, with nothing charged. Each read of the
request's term sets counts by itself, so a new rule is covered too. A time limit was rejected, because a pause of the process would then
refuse ordinary requests. Runners-up have a quarter of the limit for themselves, and are omitted beyond it.

The first weights refused plausible requests, such as a pod of four slots when all videos share a creative id. So a pod now remembers
its duplicates and unfilled slots, and durations outside an impression's range open no lists.

These are medians of 41 matches in one process on a shared machine, before the cost of finding a tie was tripled because of the last row.

| request | campaigns | result | ms |
|---|---|---|---|
| 128 impressions, 500 segments | 40,000 | 128 bids | 1.0 |
| 4,096 deals | 22,288 | bid | 0.6 |
| Pod of 32 slots, 23 categories | 40,000 | 23 bids | 3.5 |
| Pod of 6 slots, 50 segments, 116 duration floors | 2,000 | 6 bids | 2.2 |
| 10 impressions whose `wseat` excludes 30,000 different advertisers | 40,000 | refused | 7.5 |
| 4,096 deals, and campaigns with 4,096 others | 20 | refused | 9.2 |
| Pod of 128 slots, 23 categories | 40,000 | refused | 6.4 |
| The same with 500 segments | 40,000 | refused | 18.6 |

**Test.** `WorkLimitTest`.

**Cost.** A request above the limit is refused even if the deadline would allow it. The counting's effect on throughput was not measured.
