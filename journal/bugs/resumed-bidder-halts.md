# A bidder sometimes halted when it resumed from a pause

**Found by** an independent test of the core protocol, by a model.

**Symptom.** About 1 in 100 pauses of 1.3 s ended the bidder with `NotYetConnectedException`.

**Cause.** Netty dispatches a batch of epoll events by descriptor. If one event's handler closes another socket, as a failed write
does, and then dials, the unconnected socket reuses the descriptor and gets the old one's event. Its read fails with ENOTCONN,
which is unchecked in Netty and so halted the process. The test produces the same exception in this way; the sequence was not
traced in a real bidder.

**Fix.** Every node registers an outgoing channel after the current batch. ENOTCONN also counts as a lost connection. That alone
would have closed the healthy new connection. On the bid port, a stale event causes only an extra read.

**Test.** `DescriptorReuseTest`.

**Cost.** None measured.
