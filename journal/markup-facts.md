# Markup facts

## Problem

`secure`, `btype`, `protocols`, `linearity` and bitrates restrict what the markup contains, and bidders have no markup.
With half of 15,000 generated requests restricted, `verify` found 3,608 wrong answers from 0.1.0.

## Where facts are derived

| option | result |
|---|---|
| On bidders or gateways | Every node parses every creative at each start, on its event loop. Not built |
| A migration command in the log | Changes every campaign's version, and misses backups. Not built |
| **When a campaign is stored, and when a version 1 definition is decoded** | One place covers logs, snapshots and backups. Text stays as typed, so the mapping is injective and an old log replays to the same versions |

## Parsing

jsoup parses both HTML and VAST. A strict XML parser would stop at an unescaped `&` in a tracker's URL, and then know
nothing about the document. jsoup resolves no external entities. CSS and scripts are searched with patterns for the
constructs that load a URL; a script that computes its URL is not detected.

Two first attempts failed:

- Any quoted `http://` in CSS counted as loaded, which included selectors and `content`.
- Resolving each URL against `<base>` took 26 s for 256 KiB of images under a 60 KB base. Only the scheme matters, so a
  flag replaces it. None of 252 degenerate documents of 256 KiB now takes over 0.4 s.

## Checking

`verify` searches the generated markup itself and never reads the stored facts. Its first comparison with the bidder's
rules showed no wrong bid, and about 1% of impressions going to a lower price, only in traffic with deals: the
trie did not order fixed-price deals. With the flat index, the same 15,000 requests get no wrong answer and no miss.

The generator's wrappers had no `Linear` element although its requests always sent `linearity: 1`, so correct rules
refuse every video of the 0.1.0 workload. A workload now has a revision, and old records regenerate the old markup.
