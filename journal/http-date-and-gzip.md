# The Date header, and gzip on the admin port

**Problem.** No response had `Date`. A gzipped import got "the byte at offset=1 is not UTF-8", and a 9 KB cookie got 400.

**Date.** A bid's head was a constant byte array. It is now encoded again when the second changes, and each response reads the
clock, which took 28 to 32 ns. A timer would save that read, but is late after a pause and wakes an idle loop. An HTTP/1.1
response grows by 37 bytes.

**gzip.** The dispatcher decodes the body of every route on the handler's thread, up to the route's own limit. Netty's
`HttpContentDecompressor` was rejected, because it would inflate 128 MiB on the wallet's event loop. `GZIPInputStream` recurses
for each empty member, so the depth is limited.

**Headers** may have 64 KiB instead of Netty's 8 KiB, and more gets 431.
