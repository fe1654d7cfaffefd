# The bid server: Netty, or our own

## Problem

At 40,000 requests/s, a gateway's event loop took 24 µs per request on a busy machine. The kernel's `send` took 8.5, the read
and its timestamp peek 2.7, and Netty's channels, buffers and HTTP decoder 4.6. The batching prototype had avoided Netty for
plain requests and fell back to it for the rest, so it had two servers, and none of its gain with HTTPS.

## Options

One gateway at 40,000 requests/s, three alternating rounds of 5 s on a shared machine. CPU is that of the gateway's process.

| server | CPU µs per request | p99, ms |
|---|---|---|
| Netty's channels and decoder | 29.1; 28.8; 25.4 | 272; 619; 11 |
| Netty's channels, our decoder (`experiments/netty-channel-sockets.patch`, for commit `aa8c9e7`) | 27.6; 21.3; 25.4 | 108; 8; 38 |
| Our sockets and decoder | 24.2; 23.1; 22.4 | 10; 8; 27 |

That was too noisy to decide the last step, so both ran alternately with four gateways on 8 CPUs, beside a second cluster.
Windows lasted 4 s.

| offered | goodput with Netty's channels, thousands | with our sockets |
|---|---|---|
| 160,000 | 62; 62; 52 | 66; 100; 114 |
| 200,000 | 70; 66; 52 | 57; 61; 82 |

The median of the best windows is 66,000 against 100,000. Both rates were past saturation, and the first pair is a tie, so the
size of the gain is uncertain. The profile agrees with its direction: HTTP and sockets now take 2 µs of user time.

## Choice

Our sockets, in the epoll set of the Netty event loop, so that bidder connections and timers stay as they are.

- One `recvmsg` returns the bytes and their timestamp, which ends the peek. The timestamp is that of the newest byte, so the
  time of the socket's first epoll event counts if it is earlier.
- The registration is edge-triggered and never changes. That also ends the workaround for Netty's half-closed sockets.
- An iteration reads for at most 300 µs. A limit in time also covers TLS handshakes and multiplexed connections, which a
  count of reads would not.
- HTTPS is the same server with an `SSLEngine` between the socket and the decoder.
- The decoder takes the strict grammar. `Http1DecoderTest` requires that whatever it accepts, Netty's decoder splits and reads
  alike. In 2,000,000 damaged inputs, the only differences were chunk extensions with spaces or bytes above 127, which Netty
  refuses. They are now refused too.

## Why many connections and unpinned threads cost so much

The prototype's goodput had halved with unpinned threads and a client that used 16,000 connections in turn. The two causes were
separated with two gateways on 4 CPUs at 50,000 requests/s, three runs each on a shared machine.

| case | gateway's loop, µs | loop's wait for a CPU, % of the time | generator, µs | generator's p99 lag, ms | p99, ms |
|---|---|---|---|---|---|
| Pinned, newest idle connection | 27.1; 24.5; 25.7 | 0.4; 0.5; 0.4 | 33; 32; 32 | 4; 3; 3 | 14; 11; 12 |
| Pinned, 8,000 connections in turn | 24.7; 25.0; 26.5 | 0.2; 0.2; 0.2 | 40; 39; 41 | 12; 26; 12 | 30; 36; 35 |
| Unpinned, newest idle connection | 24.4; 24.7; 20.9 | 21; 17; 7 | 30; 29; 26 | 2; 7; 3 | 25; 32; 12 |
| Pinned, HTTP/2 | 21.1; 19.7; 19.4 | 0.1; 0.3; 0.2 | 24; 25; 23 | 3; 2; 4 | 12; 10; 10 |

- The guess was cache misses in the gateway. Its loop costs the same with many connections. **The client** takes a quarter more
  CPU time, and its own lag is most of the tail.
- A client with many connections also puts no limit on the backlog, so a saturated gateway spent its time on requests that had
  already expired. See [admission](admission.md).
- Unpinned, the loop does the same work, but is runnable behind other threads for up to a fifth of the time.

## HTTP/2

Netty's codec runs over the same sockets, through an embedded channel. A connection that starts with the HTTP/2 preface gets
it, so ALPN only advertises the protocol. In the runs above, the gateway's `send` fell from 10.9 to 1.2 µs and
its read from 2.3 to 0.8, and the codec added 4.4 µs of user time.

- Netty ends a connection after 200 stream resets in 30 s. A load balancer resets every stream whose caller gives up, so that
  limit is off. Reading stops instead while more than 256 requests, reset or not, are unanswered.
- The default byte distributor split each 1 KB request into two frames.
- A drain first sends a GOAWAY that refuses no stream, as `Connection: close` does over HTTP/1.1.
