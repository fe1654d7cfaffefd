# Campaign index

## Problem

Each impression needs the highest-priced eligible campaign of 40,000 or 400,000, and at times 16 runners-up. Ties must be
even, also when a floor raises thousands of campaigns to one price. Edits arrive on the event loop that answers requests.

## Structure

Only the last option was built; the others were rejected by analysis.

| option | assessment |
|---|---|
| Bitmaps per targeting value, in price order | A miss reads whole bitmaps, so cost is linear in the catalog. A price edit renumbers them. |
| One price-ordered list per value of a campaign's narrowest dimension | Narrowness is unknown: a segment that every user has gives one long list, which a rare size scans. |
| A list for every combination of values | No scan, but memory is the cross product of every campaign's lists. |
| Burst trie over deal, domain, segment, format, country, device type | Builds the cross product only where a list is long. |

A match merges the leaves that it reaches (9 on average) by price. Postings of one price are drawn by a lazy Fisher-Yates
shuffle. Starting at a random offset would be cheaper, but favours a campaign that follows ineligible ones. A campaign
reached through two segments would win twice as often, so only its canonical posting counts. Each leaf is also ordered
by maximum price, which makes the campaigns tied at a floor one range.

Values are compared as seeded 64-bit hashes, so there is no dictionary to look up or to clean. The price is a false match
with probability 2^-64 for each pair of values.

## Changes

40,000 campaigns, open auction, three alternating runs on a busy shared VM. Absolute times varied by up to 1.7x, so the
table also divides each by the parse time of the same run. Rows up to the fourth are cumulative.

| version | µs per match | relative to parsing |
|---|---|---|
| First version, with binary searches | 3.2-3.6 | 0.80-0.93 |
| Linear search of short term lists | 3.1-3.8 | 0.73-0.85 |
| A 64-bit signature rejects postings before the campaign is read | 1.8-2.8 | 0.58-0.78 |
| Case folding inside the hash loop (kept) | 2.3-2.9 | 0.58-0.60 |
| Leaves of 32 postings instead of 96 (no gain) | 2.2-3.2 | 0.57-0.65 |
| Leaves of 384 postings (no gain) | 2.1-2.8 | 0.56-0.67 |
| Transparent huge pages (no gain) | 1.9-3.2 | 0.59-0.62 |

The target of 1 µs was missed. In the best run, hashing the request's strings took 0.5 µs, finding and opening leaves
0.8 µs, and checking candidates 0.7 µs. Storing signatures in the leaves is the next thing to try.

## Shapes

Median µs from one run of `MatchBenchmark.findWinner` (40 iterations of 50 ms) at a load average of 35-47 on 32 cores.

| shape | 40,000 | 400,000 | ratio |
|---|---|---|---|
| Open auction | 2.6 | 5.3 | 2.0 |
| Deals | 3.4 | 5.8 | 1.7 |
| No targeting, one price | 2.5 | 3.8 | 1.5 |
| One domain | 2.9 | 5.0 | 1.7 |
| High floors | 2.6 | 4.3 | 1.6 |
| Ties at the floor | 2.6 | 3.8 | 1.5 |
| Higher-priced half ended | 1.6 | 1.4 | 0.9 |

Reading 16 candidates took 9 µs, replacing a campaign 7 µs, and one `setExhausted` 1 µs. A match allocates 36 bytes. The
first version built 40,000 campaigns in 0.2-0.4 s on a cold JVM and 400,000 in 1.1-3.4 s, with 280-500 bytes for each at
both sizes; signatures add 8 to 12.

## Failures

- Suspending at most 256 ended campaigns per match was meant to bound latency. With 200,000 ended campaigns, each of
  hundreds of matches then read them all, and took 26-55 ms. Now one match reads them, and the next removes them.
- The first benchmark matched 65,536 requests parsed in advance, so it included cache misses on the requests themselves.
- The first signatures rejected every campaign for a request with no segment or domain. Generated requests have both, so
  the benchmark looked fine; the public sample requests failed.
