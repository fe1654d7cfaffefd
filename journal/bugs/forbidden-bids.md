# Bids that the request forbids, and VAST ads that missed

**Found by** independent tests of the auction and of clients, by models. An outside check found the banner's `mime_type`.

**Symptom.** Segments were used under `gpp_sid: "2_6"`, and `bcat: "IAB1,IAB7"` blocked nothing. VPAID overlays, WebM files, background
images, `straße.example` and others passed restrictions that exclude them. Two kinds of valid VAST got a false `no-match`.

**Cause.** The parser read an unreadable value as 0, which means absent. The markup analysis missed constructs, read VAST's names inside
vendors' extensions, and let a declaration override the markup. The JDK's IDNA 2003 maps some domains to others.

**Fix.** An unreadable signal or allow list now restricts, a block list is split, and a fractional minimum is rounded up. A 400 for a
comma was rejected, because one odd entry of a publisher's list would then refuse all its requests. Both the declared and the markup's
type and duration must pass. A creative's categories are trimmed and split. `data:` frames, XHTML companions and
styles under an insecure `<base>` are scanned. Domains follow UTS 46 without its transitional mappings.

**Tests.** `RequestRestrictionsTest`, `MarkupAnalyzerTest`, `DomainsTest`, `CampaignDefinitionTest`.

**Cost.** The campaign format is 3, and a replica parses the markup of older campaigns whenever it reads them from an old log, snapshot or
backup. A creative whose declaration contradicts its VAST bids less often. Duration floors and a bid's `dur` still use the declared duration.
