# The fixed cost of a small cell

## Problem

A cell of 12 bidders at 7,500 requests/s took 76% of release 0.1.0's CPU time per request, and the target is 50%. The guess was
that timers and idle wake-ups made up most of it. **That was wrong.** In one run of 190 µs per request, by thread:

| work | µs |
|---|---|
| The gateway's event loop and log writer | 51 |
| Bidders' event loops; an idle bidder's whole process takes 0.8 | 53 |
| Wallets without their compilers, mostly for 40 reports a second | 61 |
| Compilers, 20 to 40 s after the first request | 21 |

## Changes

| change | effect |
|---|---|
| An idle bidder ticks on its heartbeat, a follower skips ticks, and 16 liveness checks share a wake-up | The wallets' loops ran 445 times a second in place of 640, and the bidders' 1,740 in place of 2,040. |
| A cell with nothing urgent reports every 80 ms in place of 25 | None with Zipf traffic, probably because some small slice is always being spent, and recalls need its balance. |

The new timing of reports exposed that a single request waited for the next tick before a silent witness was replaced. That now has a timer.

## Result

CPU µs per request in three alternating rounds on four CPUs, generator included. The last version also has a third copy of
each receipt, which costs about 5 µs.

| version | gateway | bidders | wallets | total | steal time, % |
|---|---|---|---|---|---|
| Release 0.1.0 | 88; 90; 88 | 101; 102; 107 | 59; 62; 57 | 248; 254; 252 | 9; 8; 6 |
| `6b90080` | 64; 83; 82 | 63; 94; 90 | 70; 88; 88 | 197; 265; 260 | 1; 13; 10 |
| `32e2be5` | 83; 83; 75 | 86; 93; 83 | 95; 90; 83 | 263; 266; 241 | 4; 10; 3 |

**No gain in CPU time is shown.** The gateway and the serving bidders alone take most of the target, so it needs longer batches
as well as fewer commits. Not tried: a small slice that is urgent only after an eighth of it is spent, and allowances that share a report's commit.
