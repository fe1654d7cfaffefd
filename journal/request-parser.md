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
those needs a second, validating pass, which would use up the gain. A scanner of our own was not built.

## Choice

Jackson. Strictness costs at most 2 µs per request. Our own code adds about 10% to the tokenizer, so there is little left
to tune. The response writer copies pre-encoded creatives, and takes 0.18 µs.

## Decisions where OpenRTB is silent

- Floors go through `BigDecimal`, never `double`. The magnitude is compared before rescaling, because rescaling
  `1e999999999` would compute that power of ten.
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
