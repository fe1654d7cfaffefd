# A cold bidder with a pricer

**Problem.** A new bidder with a pricer of 300 µs and one CPU, at 70% of its capacity, lost a fifth of its requests for its first seconds, although it had warmed up with the pricer.

`experiments/cold-pricer/measure.py` gives such a bidder all of a warm gateway's 1,800 requests/s as soon as it is ready. All figures are from three CPUs of a busy machine,
where a warm bidder also lost 20 to 170 requests/s.

**Cause.** The bid path needs about 8 s of the compilers' CPU time. The optimizing compiler has nice 10, so it got a quarter of the CPU, in the warm-up and under load alike.
It had done 2.4 s at readiness, and then took the CPU time that the load had left.

| variant | ready after, s | lost of the first 5,400 requests |
|---|---|---|
| Before | 6.5 to 7.3 | 881, 959, 1,176, 1,484, 1,606 |
| The ahead-of-time cache trained with a pricer too | 6.6 | 1,410, 1,501 |
| The same, with a warm-up of 6, 14 or 25 s | 9, 17, 28 | 1,267 and 1,901; 1,221; 1,371 |
| The same cache, and 8 s of sleep after a warm-up of the default length, or of 10 s | 16, 21 | 511; 37 |
| **Auctions without the pricer, 15 rounds with it, and then sleep until the compiler is idle** | 12.6 to 14.0 | 207, 346, 879 |

Both first guesses were wrong: profiles of the pricer's path gain nothing, and neither does a longer warm-up, which keeps the compiler from the CPU as the load does.
The first version of the experiment had no other bidder, so every warm-up ended early for the outage, and all variants were equal.

The fixed counts of that variant took 20 s on saturated CPUs, and delayed a gateway that restarted beside it until a fault scenario failed. The stages now follow `--warm-up-ms`, whose default with a pricer is 7 s.

**Cost.** On one CPU the bidder is ready about 7 s later, which an autoscaler must allow for. An outage still ends the warm-up after 2 s. A bidder without a pricer is unchanged.
About 1 s of compilation still follows the first real requests.
