# What the fixes of 0.4.0 cost in speed

`bin/benchmark --rate 60000 --duration-seconds 20 --warmup-seconds 15` ran on an otherwise idle virtual machine with 32 AMD EPYC CPUs,
alternating between release 0.3.0 and the new code. The new workload has more restrictions, so 0.2% more of its requests match nothing.

| | 0.3.0 | 375f68d6 |
|---|---|---|
| Goodput per second | 57,856; 52,837; 49,968; 59,362; 58,730 | 30,800; 58,577; 56,798; 58,977; 59,354 |
| p99, ms | 10.7; 11.3; 11.6; 8.6; 9.6 | 20.4; 10.1; 10.7; 9.3; 8.5 |
| p99.9, ms | 122; 14; 55; 11; 11 | 63; 11; 13; 11; 10 |
| CPU µs per request | 76; 72; 75; 65; 76 | 69; 72; 74; 71; 71 |
| Seconds that the CPUs waited for their host | 16; 51; 35; 0.5; 35 | 94; 4; 10; 9; 17 |

Every run was valid. The host decided this comparison, so it shows no difference. Two earlier ones were quieter:

| | 0.3.0 | new |
|---|---|---|
| 1a2d4f60: goodput per second | 58,423; 58,744; 58,160 | 57,997; 56,569; 56,969 |
| p99.9, ms | 12; 11; 12 | 73; 89; 12 |
| CPU µs per request | 75; 71; 75 | 75; 76; 79 |
| ff351dc1, with a log of deoptimizations: goodput per second | 42,796 (108 s of waiting); 59,568; 59,826 | 58,649; 59,389; 58,828 |
| CPU µs per request | 74; 66; 63 | 76; 70; 65 |

So **a cost of 1 to 3% of goodput and of CPU time is likely** at this rate, which is near the two gateways' capacity. Goodput at saturation was not measured.

## Open

- **Stalls.** Six further runs of the new code alone (ff351dc1 and f731a383) gave 52,782 to 59,675, and three had a p99.9 above 70 ms. In the worst,
  over 0.1% of the requests were not sent or not answered, although the host was quiet. I took that for a regression, and guessed at deoptimizations from
  the `Date` header's branch, which is taken once a second. The log showed none there in three runs, but those runs had no stall either. Then 0.3.0 stalled
  in the same way, on a busier host. Whether the new code stalls more often is undecided: 5 of 12 runs against 0 of 6 before the last comparison, and 1 of 5
  against 2 of 5 in it. The slow seconds have thousands of `overload` answers, so the [deferred refusals](admission.md) probably make the tail.
- **One run of ff351dc1 ended with `verdict=violated`**, and the command had kept only that line. The next 11 runs of the new code were valid. P5 is the
  likely check, since the same few small campaigns miss 0.2 to 2% at the stricter thresholds in both releases, but that is a guess.
- Both releases lose much of their first one to six seconds to deoptimizations in `CellWallet`, `OfferFunder` and `BidderStream`, whose branches the warm-up does not take.
