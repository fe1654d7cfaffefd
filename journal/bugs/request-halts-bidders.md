# One request halted every bidder that it reached

**Found by** independent tests of the bid port and of the auction, by models.

**Symptom.** A request of 434 bytes with 56 copies of U+FDFA in a domain halted a bidder, and the gateway repeated it on the next.

**Cause.** Normalization expands that label past the limit of the JDK's Punycode encoder, which throws a plain `RuntimeException`.
Every exception on a bidder's loop halted the process, even one that had touched no money. Stored campaigns took the same path.

**Fix.**

- Domains are converted with ICU4J, and text that is no domain stays as it is.
- A bidder matches all impressions before it creates an offer. An exception up to that point returns the debits, and the request gets `unavailable`.
- A campaign that cannot be indexed is removed from the index. An edit that omits its targeting or creatives fails too, until the bidder restarts.
- A gateway renders a response before it marks the bids as sent. If that fails, the bids are voided.
- Each such failure is logged, and counted as the event `internal_error`. A broken invariant is an `Error`, and still halts.

**Tests.** `DomainsTest`, `BidderFailureTest`, `BidRendererTest`, `ResponsePreparationTest`.

**Cost.** ICU4J adds 14 MB to the release.
