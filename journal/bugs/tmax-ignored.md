# `tmax` was ignored until a bidder replied

**Found by** independent tests of the bid port and of the auction, by models.

**Symptom.** With `tmax` 30, a deadline of 250 ms and paused bidders, the `timeout` came after 76 to 250 ms.

**Cause.** Only bidders parsed requests.

**Fix.** The gateway scans each body for `tmax` alone.

**Tests.** `CallerTimeoutTest`, `BidRequestParserTest.findsTmaxWithoutParsing`.

**Cost.** One pass over each body at the gateway. Its effect on throughput was not measured.
