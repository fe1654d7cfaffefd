# Campaign index

Its layout of campaigns and its lazy bitmaps are superseded by [auction-cost.md](auction-cost.md) and [shared-index.md](shared-index.md).

## Problem

Each impression needs the highest-priced eligible campaign of 40,000 or 400,000, and at times 16 runners-up. Ties must be
even, also when a floor raises thousands of campaigns to one price. Edits arrive on the event loop that answers requests.

The first index, a burst trie, had cliffs. 4,000 campaigns with 5,000 domains each took 5.9 GB per bidder, and 100 price
changes of them failed 90% of other bids for 7 s. A flat prototype removed some cliffs and worsened others (µs from frame
in to frame out, so the prototype's faster parser is included):

| shape | trie | flat prototype |
|---|---|---|
| The match alone, deals | 3.0 | 1.0 |
| No domain or segment lists; top bidders also exhausted | 7.8; 6.9 | 2.2; 1.8 |
| 400,000 campaigns | 11.3 (205 MB) | 3.3 (364 MB) |
| 5% list 500 domains, plus segments | 8.5 (218 MB) | 3.5 (519 MB) |
| `bcat` blocks the top 400; the top 10,000 | 48; 1,080 | 5.6; 2.5 |
| Real sample requests | 53 | 1.4 |
| 300 `badv` and 12 `bcat` | 85 | 17 |
| 100 segments; 20 deals and 30 segments | 45; 77 | 13; 38 |
| 10,000 campaigns end together, one stall | 35 ms | 140 ms |

## The flat index

- Lists are keyed by a deal and one domain or segment. A campaign has at most 128 keys, and at most two per term.
- Its other lists go into a bit-sliced Bloom filter. Equal lists share their terms and their filter, so a price change
  hashes the lists again but moves only the postings.
- A posting has four words, which reject by format, country, device type, exhaustion, floor and creative class. A class
  is evaluated once per impression and deal, by the code that decides the bid, so the index repeats no restriction.
- A list is a sequence of 64-posting chunks, each with its own lazy bitmaps. An edit discards one chunk's bitmaps, where
  the prototype discarded the list's. An exhaustion flips two bits. A start or end changes no list: each chunk caches its
  scheduled slots with the interval for which they hold.
- Large ties (one price, a floor, a fixed-price deal) are drawn by rejection sampling, so no second order by maximum
  price is stored. A floor that depends on the duration opens the lists once for each distinct floor.

Rejected by analysis: a posting per domain of a long list (640 MB for the case above, and 5,000 moves per price change);
one key per distinct long list (a popular domain opens thousands of lists); and a heap of evaluated candidates for
duration floors (`mincpmpersec` has no useful upper bound, so every video campaign would be evaluated).

`MatchBenchmark.findWinner`, 40,000 campaigns, hashing of the request included. This is **one short run of each**, side
by side on a busy shared VM, so only large ratios mean anything. The trie is release 0.1.0's jar, which checks fewer rules
and whose generator makes requests with fewer restrictions. "Top" is about 10,000 campaigns with the highest prices.

| shape | trie µs | flat µs | bytes per campaign: trie, flat |
|---|---|---|---|
| Open auction | 2.5 | 2.2 | 391, 455 |
| Deals | 2.4 | 2.0 | 503, 592 |
| One domain; high floors | 1.3; 1.7 | 0.8; 1.4 | |
| 5% list 500 domains | 2.8 | 2.4 | 2,327, 707 |
| 300 `badv` and 12 `bcat` | 34 | 17 | |
| 100 segments | 26 | 12 | |
| 20 deals and 30 segments | 10 | **21** | |
| No targeting; one price; ties at the floor | 0.8; 1.6; 1.8 | 1.0; 2.4; 2.2 | 295, 293 |
| Top exhausted; ended; in another country; below the floor | 0.8; 0.8; 1.0; 1.2 | **3.2; 3.7; 3.3; 3.3** | |
| Top blocked by `bcat` | 3,060 | 13 | |
| Top blocked by 20 `badv` | 3,256 | 56 | |
| Top videos too long | 288 | 24 | |

The cliffs are gone, and the target of 1 µs is still missed. Campaigns that the trie never reached now cost about 15 ns
per chunk, and a cold build takes 0.5-0.7 s instead of 0.2-0.3. A blocked chunk costs one step per distinct class, where
the prototype had a bitmap per category. The prototype's batch prefetch and flat campaign records were not built.

`benchmarks/large-inputs` gives other callers' p99 in ms, at 1,000 requests/s with a 100 ms deadline. Each column is one
run on four CPUs. In the pinned runs the wallet, the gateway, the bidders together and the clients have one CPU each. The
4,000 campaigns have one common list of 5,000 domains, except in the third run.

| window | unpinned, 2 bidders | pinned, 2 bidders | the same, distinct lists | pinned, 1 bidder |
|---|---|---|---|---|
| `control` | 446.1 | 2.1 | 2.3 | 2.1 |
| `blocked-by-bcat` | 247.7 | 2.1 | 1.9 | 2.0 |
| `blocked-by-badv` | 86.5 | 1.8 | 1.5 | 1.9 |
| `blocked-by-secure` | 18.0 | 1.3 | 1.0 | 1.6 |
| `blocked-by-wseat` | 2.3 | 2.0 | 1.5 | 2.6 |
| `blocked-by-floor` | 10.3 | 2.0 | 1.7 | 2.3 |
| `100-imps-2000-badv` | 2.2 | 3.1 | 3.8 | 2.5 |
| `start-and-end` | 2.1 | 2.4 | 3.9 | 2.5 |
| `control` | 2.7 | 1.3 | 1.2 | 1.4 |
| `load-domain-lists` | 17.8 | 12.3 | 15.3 | 6.4 |
| `control` | 1.9 | 0.9 | 1.1 | 1.2 |
| `change-100-prices` | 5.2 | 5.3 | 5.1 | 3.1 |
| Resident MB of a bidder | 255-260 | 256-261 | 255-405 | 256-258 |
| Load average on 32 cores | 31-41 | 8-13 | 12-17 | 3-5 |
| Steal time, % | 0-9.6 | 0 | 0 | 0 |

The unpinned run's first four windows had the steal time, and are inconclusive. With two bidders, loading the lists misses
10 ms. A suspected cause is that the gateway paces deltas only while a request is in flight, so that at a low request rate
the bidders index at full speed and compete for a CPU.

With the generated workload, a bidder is 256 MB resident at 40,000 campaigns, and 507 MB at 400,000 (one run each).

## The burst trie of release 0.1.0

### Structure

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

### Changes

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

### Shapes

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

### Failures

- Suspending at most 256 ended campaigns per match was meant to bound latency. With 200,000 ended campaigns, each of
  hundreds of matches then read them all, and took 26-55 ms. Now one match reads them, and the next removes them.
- The first benchmark matched 65,536 requests parsed in advance, so it included cache misses on the requests themselves.
- The first signatures rejected every campaign for a request with no segment or domain. Generated requests have both, so
  the benchmark looked fine; the public sample requests failed.
