# The bid port: arrival times, uploads and closing

This entry describes the port on Netty's channels. [Its successor](bid-server.md) keeps the behavior.

## Arrival times

The gateway dated a request when it had read all of it. A request with `tmax` 100 that waited 400 ms for a paused gateway
was charged. Past saturation, requests waited 26-31 ms in socket buffers while the gateway reported 5-7 ms.

`experiments/arrival_time.c` compares the sources on loopback, in three alternating rounds on a shared machine. The
error is that of a 1,000-byte request which waited 2.3 ms.

| source | µs per read | error | verdict |
|---|---|---|---|
| Time of the read | 3.8-4.1 | The whole wait | The fault |
| `recvmsg` with `SO_TIMESTAMPNS` | 4.05-4.07 | Under 0.09 ms | Best, but Netty's epoll channel and its read method are final |
| The same, as a one-byte `MSG_PEEK` before Netty's read | 4.9-5.0 | Under 0.24 ms | Chosen |
| `TCP_INFO` | 4.7-4.8 | -3.1 to 1.6 ms | Counts in timer ticks, a third of the deadline |
| The last poll that saw the socket empty | Not built | The whole idle period | A loop that is paused inside `epoll_wait` cannot tell the pause from idleness |

All three kernel sources dated a request on an unaccepted connection correctly.

A wrong guess: that peeking one byte gives that byte's time. The kernel merges unread segments and keeps the newest
timestamp: two segments, 100 and 20 ms old, both read as 20 ms. A pipelined or split request would thus hide a pause.
So the loop ticks every 10 ms, and a timestamp inside a gap of over 20 ms counts from the start of the gap. This times
out a few requests from the end of a stall, which costs a bid and never breaks a deadline. Merged segments still count
from the newest one in shorter stalls, and while a caller that does not read its responses is not being read.

Requests are no longer read in the order of their arrival, so the deadline queue is a heap. Hedging counts from the
dispatch: otherwise a backlog in the sockets would send every request to two bidders.

## Lost responses

A caller that pipelined 2,000 requests for a 30 KB creative and half-closed was charged for 2,000 and got 1,595.

| cause | fix |
|---|---|
| Netty 4.2.21 removes a half-closed socket from epoll when it awaits no event. The next `epoll_ctl` fails with `ENOENT`, and the connection is closed | `HalfCloseIoHandler` keeps it registered |
| The TLS engine refuses writes after the caller's close_notify | `TlsRecordGate` holds back a short final record until the responses are written. Releasing it right after the flush still lost responses |
| A close 2 s after the last write, or at an idle timeout, lets later input reset the connection | End only the output, and wait for the caller to close |
| A drain exited with responses in its buffers | Wait until each connection is closed or its FIN is acknowledged |

## Uploads

64 MiB of stalled bodies held the shared limit forever, and every request that spanned two reads got `overload`. A body
that is incomplete at its deadline cannot get a bid, so it is answered and freed then. With a long deadline that alone
would still refuse others for a while, so the limit evicts the oldest body instead of refusing the newest.

The JDK's `GZIPInputStream` recurses once per member, and a body of 13,000 empty members closed the connection without
a response. It now gets 413 at the 65th. 50,000 empty blocks took 6 ms, and a file name of 250 KB took 12 ms, so the
input may run only 4 KiB ahead of the output.
