# Request restrictions

## Problem

In a replay of 1,500 real exchange requests, 12% of the bids of 0.1.0 violated their request, and each was charged.

## One evaluator

`Evaluator` decides eligibility, creative and price, or names a `Rule`. The index only proposes candidates, and `explain`
calls the same code. A creative is split into three interned classes (advertiser, content and markup), so that an index
can apply a rule once per class. Request lists are hashed once per request; [request-parser.md](request-parser.md) has
the figures. Six of the 35 public samples lost their bid: four to `wseat`, one to `acat` and one to `btype`.

## Pods

A gateway may fund any runner-up of each offer, so checking only the winners is not enough. These options were compared
by reasoning, and only the last was built.

| option | drawback |
|---|---|
| Check in the gateway | It would need the parsed request and the creatives' properties |
| No runners-up in a pod | A winner without budget loses the impression |
| Reserve candidates in the order of listing | The first impression's runners-up take the winners of the others |
| Reserve all winners first, then runners-up | Impressions in a pod are matched twice |

## Readings of the specification

- A deal with a floor of its own does not get the duration floors of `video`, as section 7.11 of the implementation
  guidance says. A `bidfloor` of 0 is the default value, so it counts as absent.
- An absent `api` supports no framework, as the specification says.
- `dnt`, a US Privacy opt-out and any applicable GPP section stop segment targeting, like GDPR. This loses bids for users
  whose GPP string allows targeting; the alternative is to decode every section's format.
- `mincpmpersec` is multiplied before it is rounded to micros. Rounding first would bid 3.02 for 20 s at 0.1505, not 3.01.
