Superseded by [worker-overload.md](worker-overload.md) for the delay of refusals, the order of reads, and forwarding. The limit now applies [only while a thread is busy](admission-by-busy-share.md).

# Admission in the workers

## Problem

The first gateway with [workers](workers.md) refused only on the cell's thread, after the match. At 170,000 requests/s on 8 CPUs its workers were saturated, the cell's thread was idle,
and goodput was 0 to 40,000. [Release 0.3.0's queue of refusals](admission.md) rationed the time of one loop, and has no meaning here.

Figures are single windows of 2 to 3 s from `experiments/workers/measure.py`, on 4 shared CPUs with three workers, whose peak is about 60,000 requests/s. Repeats differ by 10 to 20%.

## The rule

A request is refused if its wait exceeds `0.8 × deadline × slack − 2 × mean wait`, but the limit is at least a fifth of the deadline. It has no modes, and no constant of one machine's speed.

- The wait counts from the last byte. From the first, one slow uploader would be refused forever.
- The mean is weighted by time, and a gap between requests counts as no queue. Otherwise an idle worker that wakes up late would refuse, which cannot help.
- The wait includes the lateness of the cell's thread, which also bounds the requests that gather during its stall.
- `slack` falls from 1 to 0 as 8% of the admitted requests time out. On slow real machines, a single loop had 60 to 85% timeouts and refused nothing, because its requests waited after their admission. That case was not rerun.

## The limit

| standing limit | goodput at 90,000/s; 130,000/s | timeouts |
|---|---|---|
| 2 ms | 44,000; 38,000 | 8.1%; 8.4% |
| 1 ms | 48,000; 40,000 | 2.3%; 2.8% |

So a low limit looked best, and that was a wrong guess. `wrk` with 200 TLS connections, which could all have been served in time, then got a refusal for 60 to 75% of its requests: each refusal
brought the next request at once, which kept the wait at the limit. Any caller with a fixed pool of connections behaves like that.

| least limit | refusal leaves | `wrk`, 500 connections: bids and no-matches | open loop at 110,000/s: goodput | p99 of all answers, ms |
|---|---|---|---|---|
| 1 ms | At once | 63,000 | 36,000 | 12 |
| 1 ms | After 7 ms | 58,000 | 42,000 | 28 |
| 2.5 ms | At once | 65,000 | 43,000 | 18 |
| 2.5 ms | After 7 ms | 85,000 | 41,000 | 43 |
| 4 ms | After 7 ms | 77,000 | 50,000 | 17 |

The product has 2 ms and 6 ms, which lie between these rows. The delay costs an open-loop caller connections and tail latency. A delay beyond the deadline would also tame
thousands of closed-loop connections, but an open-loop caller would run out of them.

## What a refusal costs

About 13 µs against 25 for a bid, of which 1.5 are in our code and the rest in `recvmsg`, `send` and epoll. With that ratio, little goodput remains possible at three times the peak.
Once refusals alone exceed the CPUs, every request expires in its socket. Reading the newest first would keep some goodput then, and starve the others; it was not built.

Forwarding every waiting request to standalone bidders on the same saturated machine gave 77,000 against 81,000. So a worker forwards only while it gets 85% of a CPU and the cell's
thread is under 60%. Its gain with bidders on other machines was not measured.

## A gateway that cannot meet its deadline

With 200 ms syncs a gateway stayed ready. If each decided alone, a fault of all would leave a load balancer without a backend, so the leader permits a withdrawal only while half of the gateways are sound.
A withdrawn gateway has no answers to judge by, so it probes its disk with a file of its own.

Two real gateways at 1,000 requests/s, with `fdatasync` delayed by 200 ms: the slow one failed `/readyz` within 2 s, and 91 to 99% of requests got a bid from then on. When the second became slow too, both were ready within 2 s.
