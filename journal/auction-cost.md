# The cost of parsing and matching

## Problem

Parsing and matching were half of a worker's time. The goal was to halve them. **It was missed.**

`AuctionComparison` alternates two builds in one process, and compares the checksums of their prices. Separate processes on
shared CPUs differed by more than most changes: the same parser took 1.15 or 1.8 µs, which suggests a busy sibling thread.

## Results

The gateway's JVM options, with ZGC and reduced inlining, on three shared CPUs of a busy machine. The seeds are new. Each cell has
the median µs of nine rounds before and after, and the median ratio. Absolute times vary by a factor of two with the neighbours.

| case | mixed | deals | open |
|---|---|---|---|
| Parsing | 3.6; 2.2 (0.60) | 2.6; 1.6 (0.61) | 2.0; 1.4 (0.67) |
| Parsing and matching, warm | 6.2; 4.0 (0.66) | 5.5; 3.8 (0.69) | 11.0; 7.1 (0.65) |
| Between system calls | 10.0; 6.5 (0.64) | 10.9; 7.3 (0.67) | 8.8; 5.8 (0.68) |
| Batches of 8 after 8 MB of other data | 9.9; 6.4 (0.64) | 10.7; 7.3 (0.69) | 9.0; 6.2 (0.69) |
| Half exhausted, 16 candidates | 12.0; 6.8 (0.60) | 15.6; 9.3 (0.60) | 13.1; 8.2 (0.64) |

With 400,000 campaigns, mixed traffic took 6.8 and 4.5 µs (0.67), and its cascade 24 and 19 (0.68). The index has 650 bytes per
campaign instead of 734. The public samples were parsed in 2.0 and 1.4 µs (0.68), and parsed and matched in 2.3 and 2.1 (0.89),
in a short run on one CPU.

With the JVM's default inlining the old code is faster, and the ratio is only 0.68 to 0.79.

## What each change gained

Mixed traffic and 40,000 campaigns on shared CPUs, with ZGC and the JVM's default inlining. Ratios are to the row above.

| change | parse, µs | parse and match, µs | verdict |
|---|---|---|---|
| Before | 1.58 | 3.79 | |
| A member's name and a plain number in one pass, and a perfect hash of names | 1.35 | 3.56 (computed) | Kept |
| The flat index, below | 1.35 | 2.94 | Kept |
| A Bloom filter that skips a banner's class | | ratio 1.00 | `experiments/matching/banner-filter-and-name-mask.patch` |
| Prefetching a list's second cache line | | ratio 1.01 | The same patch |
| A bit mask for repeated names | ratio 1.03 | | The same patch |
| Predicting each name from the previous one | ratio 0.98 to 1.01 | | `experiments/matching/predicted-member-names.patch` |
| A two-byte store at each `{`, against store-forwarding stalls | ratio 1.03 | | Dropped |

The parts of the flat index were not timed apart:

- A campaign is one `long[]`. It was an object with its terms, its creatives and their classes behind 5 levels of pointers.
- Classes and long lists have ids with reference counts, in place of a weak map. A put allocates 6.7 KB instead of 13.3.
- All keys of an impression are loaded before any is compared, and then all lists, so the misses of each stage overlap.
- A posting without a term filter has decided the targeting, which the evaluator repeated for every candidate.
- Two Bloom words in the campaign spare most matches from reading the advertiser and content classes.
- Creatives are checked only until one can bid, a single candidate skips the tie's bookkeeping, and the creative filters start
  after 16 rejected candidates, where they started after any 8.
- A plain URL is normalized without allocation.

## Roofline

On this machine (3.9 GHz), a dependent load takes 9 ns within 1 MB, 16 ns within 4 MB, and 150 to 190 ns from 16 MB, with
4 KB pages. The virtual machine has no performance counters, so the split comes from experiments.

| part | limit | measured | how |
|---|---|---|---|
| Validating 965 bytes with 58 members | 0.47 µs | | The lexer skips the whole body |
| Parsing them | | 1.15 µs, and 1.3 on varied requests | About 125 instructions per name, a third of them bounds checks, spills and barriers |
| Matching, all cached and predicted | | 0.7 µs before, not measured after | One request repeated |
| Mispredicted branches | | 0.6 µs before | Varied requests on 1,000 campaigns |
| Four stages of misses: slot, list, campaign's address, campaign | 0.6 µs if all miss | 1.0 µs before, about 0.5 after | The profile's loads |

The limit is thus about 1.5 µs with these structures, and the result is twice that. The profile is flat: outside the misses,
no method has more than 5%. What is left needs other designs: parsing several requests before matching any, so that their misses
overlap; huge pages, which ZGC gets only from shared memory; and a vector scan, whose API is still an incubator module.

## Wrong guesses

- I took the parser for latency-bound, and then for a victim of disabled store bypass. A C loop showed that bypass is on, and
  predicted names, which cut the dependency chain, gained nothing. It is bound by its instruction count.
- A loop without system calls understates the cost by half. With a loopback write and read before each request, and a sleep
  after every eighth, the figures come close to a worker's profile. The ratio between the builds stays.
- `BidResponseWriter` was 2.8% of a worker's profile, so it was left alone.
- `tryReserveBids` ran a stream for every request without stored bids, which was 3.5% of ranking. No microbenchmark called it.
