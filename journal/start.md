# Start-up and a bidder's memory

## Problem

With 40,000 campaigns, a bidder was ready after 3.6 s on a quiet machine (1.2 initialization, 2.0 warm-up, 0.4 catalog), and a
gateway after 14.3 s, most of it a fixed warm-up. On three shared CPUs a bidder took 5.5 s and 10 s of CPU time, which
matters where four of them share a core. With 400,000 campaigns it took 507 MB.

## The ahead-of-time cache

Single starts of a bidder on three shared CPUs:

| warm-up | cache | HTTP port open, s | ready, s | CPU time, s |
|---|---|---|---|---|
| 1.5 s | no | 1.2; 1.4 | 5.5; 5.5 | 10.3; 10.5 |
| 1.5 s | yes | 0.8 | 4.1 | 7.8 |
| The minimum of four rounds | no | 1.4 | 4.8 | 8.7 |
| The minimum of four rounds | yes | 0.7 | 2.9 | 6.2 |
| The same, without the optimizing compiler | yes | 0.8 | 3.5 | 4.5 |
| None | no | 1.2 | 3.2 | 5.7 |
| None | yes | 0.8 | 2.5 | 4.7 |

An [earlier trial](speed.md#cold-start) had rejected the cache, because a warm-up of fixed duration hid most of its gain.

| where the cache comes from | verdict |
|---|---|
| The release archive | No. It fits one build of the JDK, and adds 90 MB. |
| Maven's build | No. It is invalid once a copy changes a jar's modification time, and most builds start no node. |
| A running node, in the background | No. Training takes about 15 s of CPU time, just as traffic arrives. |
| **The launcher, before the first start** | Kept. That start takes 10 to 30 s longer. |

The collectors of the two roles use different object layouts, so each role has its own cache. By default JDK 25 can also store
call adapters, which are machine code for the CPU that trained. That is turned off.

## Memory

The serial collector of JDK 25 extends the old generation at each promotion, and ran no full collection in 709 young ones. So a
bidder's memory was everything that it had ever promoted, up to a quarter of the machine's memory, and `MinHeapFreeRatio` had no
effect on that growth. The index of 400,000 generated campaigns, in a process of its own:

| version | heap in use after loading, MiB | after a full collection | load time, s |
|---|---|---|---|
| Before | 346 | 271, with 17 of dead space | 9.3 |
| Outgrown chunks are reused, and a video's pod keys are one array | 271 | 242 | 7.9 |

Edits still leave garbage, so `HeapCompactor` runs a full collection when the old generation has grown by half. With 400,000
campaigns it pauses the bidder for about 1 s, in which the gateway uses the others. The check runs at random times, because all
bidders of a cell get the same edits.

In a running bidder the same catalog leaves 296 MiB in use, and the process has 434 MB resident, of which 382 MB are private.
A full collection after each start would save about 40 MB, which does not repay its pause. A larger survivor space and a later
promotion saved under 4 MB. `AlwaysPreTouch` made a private copy of the cache's read-only 25 MB in each process, so the bidder
[touches its heap itself](large-inputs.md#the-bidders-collections).

## Warm-ups

A warm-up of 3 s took a gateway 7.3 s, because only the requests were timed, and not the three temporary clusters around them.
The duration now covers everything. The warm-up's traffic comes from a small generator of its own, in place of the load generator.

Loading the catalog took about 50 µs per campaign from a busy gateway, against 20 in a process of its own: the two ends worked in
turns. A follower now requests the next delta as it starts to apply one. From an idle gateway, one start each with 400,000
campaigns took 13.6 s before and 11.7 s after.

A training run of 3 s sent only six rounds on a busy machine, so the cache recorded few optimized methods, and a bidder kept
compiling under traffic. Training now sends 60 rounds. One start each at 1,000 requests/s, in windows of 3 s after readiness:

| variant | event loop, µs per request: first window; last three | optimizing compiler, ms: first window; last three together |
|---|---|---|
| Cache of six rounds | 104; 91-104 | 47; 133 |
| **Cache of a 14 s warm-up** | 117; 84-93 | 403; 41 |
| Cache of six rounds, and a warm-up of 10 s | 98; 98-102 | 26; 198 |
| Compile thresholds at a fifth, with 3 s more CPU time before readiness | 123; 86-99 | 492; 83 |
| No optimizing compiler | 138; 127-148 | |

## Priority

On 2-core machines with four serving bidders each, one more starting bidder cut the share of requests that got a bid from 75% to 30%
for 7 s. An unprivileged thread cannot regain its priority, so the compilers stay at nice 10 and the warm-up gets a temporary
event loop. Initialization and the catalog's indexing keep the normal priority.

Nice values act only inside a session, so a bidder that leads its session also lowers that, which can be undone. With both bidders
on one CPU in different sessions, the serving loop waited for the CPU 3% of the time in two starts with that, 7 and 13% in two
without, and 4% with no start. A session that another process leads is left alone, because it may be a user's shell.

### The low priorities made a restart of everything slow

With twelve nodes on four CPUs, bidders warmed up for 18 s, and five fault scenarios failed. The temporary event loop and the
session's priority are gone, and a warm-up now exceeds its duration only for its first round. That passed the scenarios, but
one round still took 12 s. The cause was the first-tier compiler at nice 10: without a free CPU, the bidder interpreted its code.
Four bidders that start together on two CPUs, with 40,000 campaigns, in two alternating rounds:

| variant | all ready, s | event loop, CPU s each |
|---|---|---|
| Both compilers at nice 10 | 21.1; 19.9 | 5.1; 4.8 |
| **Only the optimizing compiler** | 11.6; 13.6 | 2.2; 2.6 |
| Also `Tier0ProfileDelayFactor=1` | 11.6; 14.1 | 2.1; 2.6 |
| Also no warm-up | 9.8; 11.4 | 1.9; 2.1 |
| No optimizing compiler | 10.3; 10.3 | 2.2; 2.1 |

What a start now costs the bidders that serve on the same machine was not measured again. Indexing the catalog is half of the
loop's remaining time, and interning creative classes over a quarter of that.

### One round is too few

With that minimum, 7 of 85 fault scenarios timed out requests within seconds of a start, at 1 to 9% steal time. The compiler's
priority had been the cause of the slow starts, so the minimum is now five rounds. Six rounds for gateways alone still failed a
rolling restart. `kill-all` has its money back after 1.5 s instead of 0, against a limit of 5.

## No profiles under ZGC

A compilation log showed that a gateway profiles every method anew. JDK 25 links classes and stores profiles only with an
archived heap, which ZGC lacks. So the caches of gateways and wallets save only class loading, and their training is now short.

Shenandoah can archive its heap (`experiments/shenandoah.patch`). With `-Xmx30g` it collected continuously, until its evacuation
reserve was lowered from 5% of that maximum, which is the whole soft limit. In one run on a noisy machine, its pauses were then at most 1.1 ms,
but a gateway took 12.4 s of CPU time to start against 11.2, and its first seconds were no better. It was not adopted. Nor was
`AOTCompileEagerly`, which doubled the first-tier compiler's time, in the run with the continuous collections.

## The first traffic

- A bidder with cached profiles still optimized 220 methods in its first 2 s of traffic, because that waits for 5,000 calls. It
  now runs up to 8,000 auctions on a thread of low priority while it loads the catalog.
- After a leader's death, gateways and bidders deoptimized Netty's promises and write path at their first refused connection.
  The warm-up now redials a closed port.

Neither change was timed apart. [Performance](performance-0.2.md#starts) has the results.
Commit `6b90080`, in turn with those runs, had a bidder ready after 5.2, 6.4 and 6.8 s, a gateway after 6.0, 8.5 and 10.4 s,
and everything after 15.9, 18.2 and 17.1 s. Its gateway's first second was 80% and 26% good.
