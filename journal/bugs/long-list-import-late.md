# An import of long lists took 12 s to take effect

**Found by** an independent test of the auction, by a model.

**Symptom.** Under traffic, 2,000 edited lists of 2,400 domains gave false `no-match` for 12 s, against a promise of 5 s.

**Cause.** A busy gateway sent one delta every 6 ms, and each long list travels alone.

**Fix.** The interval shrinks so that the backlog is sent within 2 s, if the bidder keeps up.

**Test.** `CatalogFeedTest.pacedFeedSendsAnImportOfLongListsWithinThreeSeconds`.

**Cost.** Indexing such an import takes a larger share of each bidder's time, for a shorter time. The effect on latency is not
measured.
