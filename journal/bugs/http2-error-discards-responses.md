# One faulty HTTP/2 request discarded the charged responses of other streams

**Found by** an independent test of the bid port, by a model.

**Symptom.** After a 257th stream, a header of 30,000 bytes or an invalid header name, 406 of 406 valid requests were charged and none was answered.

**Cause.** Netty refused the headers without creating the stream, so its DATA frame was a connection error. The connection closed at once, and
bids were still charged on it.

**Fix.** The codec creates such a stream and then resets it, and decodes headers of up to 128 KiB so that it can. After a real connection error
it reads nothing more, sends what is charged, answers open requests with `unavailable`, and only then sends GOAWAY. The gateway asks the
connection before it charges, so a bid on a reset stream or closed socket is voided too.

**Tests.** `Http2ConnectionTest`: `refusesOnlyTheStreamsWithAnInvalidHeader`, `refusesStreamsAboveLimit`, `deliversChargedResponseBeforeConnectionErrorAndAcceptsNoFurtherBid`.

**Cost.** Once no input can be read, responses are sent beyond the caller's flow control window. Netty's limits on sent resets and empty
DATA frames no longer end a connection. A connection whose output is blocked is still not read.
