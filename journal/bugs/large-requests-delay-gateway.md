# Large responses and pipelined gzip bodies delayed other callers

**Found by** independent tests of the bid port and of the auction, by models.

**Symptom.** Other callers' p99 rose to 34 and 77 ms. A large bid left up to 30 ms after a deadline of 10 ms, and was charged.

**Cause.** A response of any size was rendered after the last check of the deadline. All gzip bodies of one read were decompressed in one loop iteration.

**Fix.** A response is [limited](unread-responses.md), and the deadline is checked again after rendering. A connection yields the loop
after each 64 KiB that it decompresses, and a body whose deadline has passed is not decompressed.

**Tests.** `ResponsePreparationTest`, `BidServerTest.runsOtherTasksBetweenLargeGzipBodiesOfOneRead`.

**Cost.** One more read of the clock per bid.
