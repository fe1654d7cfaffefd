# Four small differences between the bid port and its manual

**Found by** an independent test of the bid port, by a model.

| symptom and cause | fix | test |
|---|---|---|
| `Host` was not read, so none or two passed | 400, as RFC 9112 requires. HTTP/1.0 needs none | `BidServerTest.requiresOneHostHeader` |
| Often flushed gzip got 413, because its overhead accumulated | Only bytes in a row without content count | `BidServerTest.acceptsGzipInStoredBlocksAndWithFrequentFlushes` |
| 256 KiB in stored gzip blocks got 413, because the limit applied before decompression too | 260 KiB before it | The same |
| A silent HTTP/2 request kept its stream after the answer | It is reset after 5 s, or at once if it was refused while it awaited `100 Continue` | `Http2ConnectionTest.answersStalledBodyAtDeadlineAndThenResetsItsStream` |

**Cost.** An HTTP/1.1 client that sends no `Host` must add one.
