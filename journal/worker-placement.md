Superseded by [admission-by-busy-share.md](admission-by-busy-share.md) for when the shares apply.

# A share of the CPUs for each worker

## Problem

Two workers and the cell's thread on three CPUs refused a quarter of the requests, while the workers used 1.3 CPUs and waited 10 µs per request in a run queue.
The kernel woke both on one CPU and left another idle. That was seen on one kernel in a virtual machine, and may be rarer on bare metal.

## Options

Goodput in thousands a second, one figure for each alternating window of 1.5 s, from `experiments/workers/measure.py`.

A gateway with three CPUs of its own on a busy host, offered 50,000 requests/s:

| placement | goodput | workers' wait, µs | cell's wait, µs |
|---|---|---|---|
| None | 41; 25; 34; 36; 42; 37; 32 | 9.7 | 1.7 |
| **A CPU for each worker** | 50; 31; 45; 50; 49; 48; 25 | 4.2 | 4.1 |
| None, and time slices of 3 ms | 40; 29; 38; 33; 40; 35; 25 | 9.0 | 1.6 |
| A CPU each, and 3 ms | 47; 47; 47; 48; 48; 38; 37 | 4.8 | 4.0 |
| The same, and the third CPU for the cell's thread | 44; 44; 50; 48; 49; 36; 50 | 2.3 | 1.4 |

All seven nodes on 8 CPUs of an idle machine, offered 170,000. The compilers were still busy in the first rounds, and no difference exceeds the noise:

| variant | goodput |
|---|---|
| 7 workers | 82; 100; 122; 107; 156 |
| 6 workers | 79; 109; 124; 154; 146 |
| 5 workers | 72; 119; 115; 94; 125 |
| **7, with a CPU each** | 101; 116; 107; 125; 136 |
| The same, and the last CPU for the cell's thread | 127; 74; 128; 128; 131 |
| Time slices of 3 ms | 137; 113; 130; 142; 144 |
| The same with `SCHED_BATCH` | 111; 98; 108; 160; 154 |
| The wallets' scheduler groups at nice 10 | 132; 134; 115; 155; 156 |

On 32 CPUs, offered 250,000, where the cell's thread was 97% busy and so the limit:

| workers | no placement | a share each |
|---|---|---|
| 8 | 216; 186; 214 | 207; 217; 192 |
| **12** | 221; 221; 230 | 225; 240; 207 |
| 16 | 213; 224; 223 | |

## Choice

The number of workers stays: one fewer than the CPUs, and at most 12. They divide all CPUs but one, which gains a third where a gateway has its CPUs to itself, and showed no clear loss elsewhere.
With more CPUs than workers, as under a container's quota, a share has several CPUs, so a worker can still avoid a busy one.

The cell's thread is not placed, because the cells of all gateways on a machine would get the same CPU.

The cost is a thread that lists the process's threads every second (0.2% of a CPU), because a thread that a worker starts inherits its share.
A worker with a share of one CPU also cannot leave it when another process is pinned there.

## The reversal

Runs on different machines suggested that the shares lower the peak when all nodes share 8 CPUs. So commit 95653237 alternated three times with itself after `git revert 9ed6a182`, on an idle machine.
Each run had two clusters at once on 8 CPUs each, and one gateway had the JVM's default inlining (325, 2500 and 15). The client was `experiments/workers/measure.py --client-threads 8 --connections 4000`,
unverified. After 20 s of warm-up, windows of 2 s alternated between two rates. Goodput is in thousands a second, with a semicolon between runs.

| variant | offered 130,000 | median | offered 160,000 | median |
|---|---|---|---|---|
| **Shares** | 89, 118, 75; 127, 123, 121; 125, 123, 124 | 123 | 121, 107, 79; 124, 102, 111; 104, 116, 80 | 107 |
| No shares | 115, 121, 121; 123, 121, 119; 126, 115, 113 | 121 | 134, 99, 95; 138, 121, 120; 123, 96, 117 | 120 |
| Shares, default inlining | 94, 114, 76; 119, 126, 124; 121, 119, 121 | 119 | 113, 104, 104; 116, 125, 96; 107, 117, 82 | 107 |
| No shares, default inlining | 123, 120, 118; 114, 118, 109; 123, 123, 116 | 118 | 134, 92, 95; 124, 123, 140; 92, 105, 71 | 105 |

Each run ended with `bin/benchmark --rate 250000` on 32 CPUs: 98.7, 96.2 and 98.3% were good with shares, and 97.4, 95.4 and 69.1% without. The host was contended during the last.

**The shares stay.** Without them, the median at 160,000 was higher in one cluster and not in the other, and the whole machine was no better. They do have a cost: the cell's thread waited about 0.4 µs more
per request for a CPU, and the median p99 at 160,000 was 15.6 ms against 12.7.

**The reduced inlining stays too.** At 130,000, a worker took 37 to 40 µs per request with it, and 36 to 41 with the defaults, whose compiler was still busier after 30 s.

## `cluster up --pin-cpus`

It gave each event loop a CPU, and left the workers to share the rest with the wallets. On 8 CPUs, 1,000 to 3,000 of 150,000 requests/s were good with it. It was removed.
