# Request parser

## Problem

A bidder parses every request. The parser must accept what exchanges send (quoted numbers, numeric ids, nulls, unknown
fields), and must refuse malformed JSON anywhere in the body, because a bid spends money.

## Options

Times are from one run of `benchmarks/jmh OpenRtb` on a shared AMD EPYC VM. Strictness is from 26 malformed documents,
each read field by field with the library's skip call and default settings.

| option | µs per request | malformed documents accepted |
|---|---|---|
| fastjson2 2.0.66, skipping everything | 1.1 | 12 |
| Jackson 2.23 streaming, skipping everything | 2.8 | 0 |
| `BidRequestParser` on Jackson | 3.1 | (Jackson's tokenizer) |

fastjson2 was the expected choice, since it was the fastest library in the roofline study. It accepted `{'a':1}`, `01`,
`+1`, `1.`, `.5`, `1L`, `"\x41"`, a raw newline in a string, `{1:1}`, `Set[1]` and a comma after the root object. Refusing
those needs a second, validating pass, which would use up the gain.

## First choice

Jackson. Strictness costs at most 2 µs per request. Our own code adds about 10% to the tokenizer, so there is little left
to tune. The response writer copies pre-encoded creatives, and takes 0.18 µs.

## A parser that reads in place

A later profile of the bidder gave parsing 5.3 of 11.3 µs, and 2,650 bytes per request. That study compared:

| parser | µs | malformed accepted, of 28 |
|---|---|---|
| Jackson 2 and 3 | 5.5 | 0 |
| fastjson2 | 3.3 | 13 |
| jsoniter | 4.4 | 20 |
| dsl-json | 6.5 | 19 |
| simdjson-java | 7.2 | 0 |
| A scanner for a subset, with Jackson as its fallback | 1.5 | 0 |

The fallback would have needed every restriction twice. So the schema is written once against `JsonCursor`. The product
has one complete implementation, and the Jackson one serves the stock peer and `ParserDifferentialTest`. The body is
copied once, to get a sentinel and to decode escapes where they are. An error finds its path by reading the body again.
The differential test found that those paths kept the escapes of names, and then passed on 400,000 mutated bodies.

Medians of three alternating runs on two CPUs of a busy host, with an empty index. Runs differed by up to a factor of
two. Each cell has the µs for parsing, and for parsing and hashing all impressions. Parsing allocates nothing.

| request | 0.1.0 | in place |
|---|---|---|
| Generated, 1 KB | 3.5; 4.4 | 2.3; 2.8 |
| 34 public samples | 4.1; 4.8 | 2.5; 3.0 |
| 300 `badv` | 13; 42 | 7; 24 |
| 100 impressions, 2,000 `badv` | 193; 22,400 | 110; 243 |
| 128 impressions, 25,000 `badv` | 802; 257,000 | 505; 1,690 |
| 128 impressions, 4,096 segments | 394; 21,200 | 247; 350 |
| 20,000 deals | 1,540; 2,130 | 939; 2,780 |
| 125,000 one-digit `badv` | 4,930; 8,580 | 1,850; 6,500 |

One earlier run parsed the generated requests in 2.7 and 1.35 µs. So the gain is 1.6 to 2 times, against the subset
scanner's 3.7 in the study. This parser reads 72 field names instead of 32; the difference was not profiled.

Unusual requests found two mistakes in the first version:

- `String.toLowerCase` took 300-500 ms for a `bcat` of 6,000 capital sigmas and 6,000 dotted capital Is. Case is now
  converted one character at a time.
- Converting 256 long non-ASCII domains to Punycode took 6-14 ms. Such domains are now limited to 4 KiB per request.
- The first conversion loads tables, and stalled a bidder for 36 ms. The warm-up now includes one.
- In `benchmarks/large-inputs`, 28,000 URLs in `badv` or 24,000 non-ASCII `bcat` entries moved other callers' p99 to 9-10 ms.
  Deals times segments had no bound below 16 million index searches. Three limits now bound a request's work: 16,384 list
  values, 4,096 deals, and 65,536 pairs of a segment with an impression or a deal.
- 16,384 non-ASCII `bcat` entries still gave 8 to 13 ms, so the limit on non-ASCII values covers every list of strings.
- An unpaired surrogate became `?`, so the response had another id than the request. It now becomes U+FFFF, which ids refuse.

## Decisions where OpenRTB is silent

- Floors are read as fixed-point digits, never as `double`, so `1e999999999` costs no more than its length.
- A floor above zero in another currency closes only the auction that it applies to: the open auction or one deal.
- A fractional `tmax` is truncated, but 0.5 becomes 1, since 0 means no deadline. A negative `tmax` is refused.
- A used field of the wrong structure is refused. Ignoring it could drop a floor or a block list.
- Duplicate `imp` ids are refused, because their bids could not be told apart.
- Limits: nesting 64, 128 impressions, request and impression ids of 256 characters, 4,096 segments, deals or sizes.

## Fuzzing

`bin/fuzz request|message|frame|log [SECONDS]` runs Jazzer on one decoder.

| target | inputs | finding |
|---|---|---|
| `request` (parser, index, response writer) | 1.0 million in 90 s | none |
| `frame` | 2.3 million in 90 s | none |
| `log` (blocks and records) | 1.6 million in 90 s | none |
| `message` | 1.2 million in 60 s, after the fix | `Amounts` accepted a campaign index above 2^31, whose new encoding it then refused |
