# Refusing only while a thread is busy

## Problem

On [the fleet](full-fleet.md), gateways refused 14% of the requests while their CPUs were 37% idle. [The admission limit](worker-admission.md) fell to 2 ms once 8% of the
admitted requests timed out, whatever the cause. A refusal frees time only on the gateway's own threads, so it cannot shorten a wait for the host, the disk or a witness.

`experiments/workers/stall.c` reproduces it. It stops the gateway and each bidder independently, for 3 ms on average. The gateway had 4 CPUs and got
8,000 requests/s from `experiments/workers/measure.py`, on a shared machine. Each figure is a window of 3 s.

## What "busy" means

| option | verdict |
|---|---|
| No feedback from timeouts at all | Not built. A saturated cell's thread delays a request three times after its admission, which only the timeouts show |
| The thread's CPU time | Not built. A saturated thread that loses 40% to its host looks 60% busy |
| The least wait of an interval, as in CoDel | Not built. One read in eight takes the newest socket, so the least wait is always short |
| **The share of time not spent waiting for an event** | Chosen. A stall during work counts as busy, and a late wake-up as idle, so the share is that of the time which the thread gets |

The limit moves from the deadline at a share of 70% to the old rule at 90%, so a saturated gateway behaves as before.

| good; `overload`, in % | stopped for 20% of the time | for 40% |
|---|---|---|
| Before | 92.0, 90.6, 90.1; 5.9, 7.0, 7.1 | 65, 65, 71; 29, 29, 24 |
| A limit of 10 ms for the sum of both waits | 92.2, 94.4, 92.8; 2.8, 2.1, 3.4 | |
| **10 ms for each wait** | 95.2, 96.1, 94.2; 1.7, 0.7, 1.2 | 87, 87, 90; 1.1, 1.8, 2.2 |

These runs averaged the share over 40 ms. It is now 20 ms, because a sudden overload builds a [backlog](overload-backlog.md) until the share has risen.

Without the embedded bidder, the cell also admits by the mean wait. Under the same stalls it refused 0 to 1.4%, and exempting requests that would wait for no bidder
did not change the good share (69, 70, 75% against 64, 68, 76%), so that rule is unchanged.

The sum was a wrong guess: a stall of the whole process is in both the request's wait and the cell's lateness.

## Delays at a low rate

The same share now decides two things that save CPU time or raise the peak, and cost latency. The two later rows above include both changes.

- **[Rounds](worker-rounds.md)** start at a share of one half. They started at 4,000 events a second, which the backlog of one stall could reach.
- **[CPU shares](worker-placement.md)** apply above a mean of one half, until it falls to 0.3. With busy processes on two of the four CPUs, p99 was 2.2 to 2.6 ms
  instead of 4.0 to 8.4. Without competitors it was worse: 2.0 to 3.7 ms instead of 1.4 to 1.6, and the median 0.9 to 1.0 instead of 0.85 to 0.9.

**The four crossings of threads remain.** A connection belongs to one worker, with its TLS state and its order of responses, so no other thread can write its bid.

On 8 real gateways with 4 CPUs and 7,800 requests/s each, the changes above took `overload` from 6.9 to 0.5%, but the good share only from 65.0 to 66.4%. The median was 8.5 ms,
so each millisecond was worth about 13 points. The last deliberate delay was the cell's least collection interval. One window each at 8,000 requests/s, without stalls:

| least interval, ms | p50, ms | the cell's thread; the log's writer; witnesses, µs per request |
|---|---|---|
| 0.5 | 0.95 | 64; 22; 41 |
| 0.2 | 0.65 | 84; 30; 59 |
| 0 | 0.60 | 86; 28; 71 |

**It is now 0.5 ms times the busy share, and at least 0.2 ms.** That was not measured on real machines, where the added messages cost more than on loopback.
Scaling the interval's other term, twice the workers' wait, by the busy share changed nothing (p50 1.5 to 1.6 ms under short stalls, either way), and was dropped.

With that interval and the share over 20 ms, two more runs had 90 to 95% good and 0.9 to 6.6% `overload` when stopped for 20% of the time, and 85 to 91% and 2.1 to 3.7% at 40%.
So these later changes may refuse a point or two more. With the competing processes, p99 was 2.4 and 3.2 ms in one run, and 6.1 and 9.4 in the other.

**The shorter interval was reverted,** because it gained nothing [on real machines](fleet-admission.md), and costs CPU time.
