# Threading, transport and JVM settings

A bid has 10 ms, two network hops and one disk sync. Whatever else can hold a request up for a millisecond matters:
a thread handoff, a system call per message, a collection, a class being loaded, a compiler thread.

**Conditions.** Every figure here was taken on 2 to 6 cores of a shared 32-core virtual machine whose load average was
30 to 110, with one run per row unless stated. CPU times are usable. Wall times and latencies are upper bounds.

## Threads

A gateway runs HTTP, its bidder and wallet connections and the cell on one event loop. Only the disk sync and the
receipt backup run elsewhere. A bidder is one event loop. Balances therefore need no locks, and a bid crosses threads
twice: to the log writer and back. The alternative, several HTTP loops in front of one cell thread, adds two more
handoffs, and was not built. A host with more cores runs more gateways.

Certificate verification and name resolution run on other threads, so that 100 joining bidders do not stall a loop.

## Transport

Frames are length-prefixed, over TLS 1.3 in BoringSSL. A connection collects the frames of one loop iteration in one
buffer, and writes it after the protocol's `poll`. Batches thus grow with the load and need no timer. The gain of this
batching was not measured by itself.

The bid server keeps Netty's request decoder, because a minimal parser saved only 1 of 11 µs in the prototype and would
have had to repeat chunking and the header checks. Responses are pre-encoded bytes.

Found on the way:

- **Only the leader listed the replicas.** A bidder that was given the address of one follower waited forever, with
  nothing in its log. Every replica now sends the list, on connection and on each change.
- **The advertised address is a bad default for the host id.** Bidders listen on loopback, so all of them would have
  claimed one host. The default is the host name.

## Garbage collector

3 wallets, 2 gateways, 4 bidders and the generator on 6 cores; import of 40,000 campaigns, then 10,000 requests/s.
Pauses are whole safepoints, including the time to reach them, which CPU contention inflates.

| role and collector | pause p50 / p90 / max, ms | resident, MB |
|---|---|---|
| bidder, Serial, 8 MB young | 4.4-7.8 / 21-27 / 36 | 205-213 |
| bidder, Serial, 4 MB young, tenuring threshold 2 | 2.5-3.0 / 6.5-7.5 / 14 | 216-219 |
| bidder, G1, 3 ms goal | 14-16 / 40-58 / 1,835 | 756-900 |
| **bidder, ZGC, soft limit 128 MB** | 0.06 / 0.7-0.8 / 35 | 250 |
| gateway, G1, 3 ms goal | 23 / 483 / 5,002 | 2,758 |
| gateway, ZGC, no soft limit | no collection under load | 909 |
| **gateway, ZGC, soft limit 384 MB** | 0.07 / 2.0 / 7.9 | 512 |

The first guess was Serial for bidders, since their garbage dies young. Under traffic alone most of its pauses were 1 to
3 ms, but a catalog being loaded survives and is copied. The G1 rows ran with `AlwaysPreTouch` and no `-Xmx`, so its
longest pauses are probably heap growth; a fixed heap was not tried, nor was Shenandoah. ZGC needs a soft limit to stay
small, and a fixed one cannot suit both 40,000 and 400,000 campaigns, so `HeapSizer` keeps it at twice the live data.

## The compiler is the largest cost after a start

In seconds 2 to 7 of that load, with default settings, optimizing-compiler (C2) threads used 2.8 of the 6 cores. The
gateways' and bidders' event loops used 0.9.

| setting | C2 CPU seconds after 12 s of load: 4 bidders / 2 gateways / 3 wallets | bids in the first 15 s |
|---|---|---|
| default | not recorded | 33% |
| C2 threads under `SCHED_IDLE` | not recorded | 35% |
| no speculation (trap limits 0), one C2 thread | 27 / 17 / 17 | 60% |
| the same with less inlining | 16 / 10 / 10 | 70% |
| C1 only | 0 | 58% |
| **less inlining, one C2 thread, ZGC bidders** | 14 / 9 / 7 | 78% |

The last column is weak evidence: the machine's load differed between rows, and the last row had a warmer generator.
What each setting costs at peak was measured apart, as event-loop CPU per request in a 30 s gateway warm-up, which runs
HTTP, cell, bidder and wallet on one thread:

| setting | C2 CPU, s | µs per request in seconds 18 to 30 |
|---|---|---|
| default, 2 runs | 12.5-12.7 | 14.6-15.1 |
| no speculation | 12.4 | 16.0-17.3 |
| no speculation and less inlining | 7.1 | 15.6-16.5 |
| **less inlining**, 2 runs | 6.3-6.5 | 14.5-16.2 |

Less inlining (`FreqInlineSize=60`, `InlineSmallCode=1000`, `MaxInlineLevel=6`) halves the compiler's work for a loss
within the noise. Turning speculation off saved no compiler time by itself, and cost about 10%.

## Warm-up

A node sends requests through a wallet, a cell and a bidder inside its own process before it joins. They are the
production classes on real loopback TLS sockets and the node's own event loop. Their transport prefixes each service
name with a random id, so no real node can complete a handshake with them. A scripted peer would compile less unneeded
code, but would be a second implementation of the protocol.

A warm-up of 2 s loads the classes and reaches first-tier code. It does not reach peak speed: a request cost about
110 µs in the first 6 s, 30-46 µs in the next 6, and 16-18 µs after that. `--warm-up-ms` sets the trade against the
time to join.

Netty reads PEM keys through Bouncy Castle whenever it is on the class path, which took 0.6 s of each start. The node key
is now read with the JDK. Loading some 6,000 classes is most of the rest; a class data archive was not tried.
