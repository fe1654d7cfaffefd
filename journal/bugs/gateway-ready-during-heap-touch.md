# A gateway was ready while it still filled its heap

**Found by** a profile of `quorum-rolling-restart`, by a model.

**Symptom.** 159 requests timed out in a restarted gateway's first second, in which its heap sizer and collector took about half a CPU.

**Cause.** The heap is touched during the warm-up's later stages, which are skipped if the first overruns. Nothing waited for it.

**Fix.** The warm-up waits for the touch and its collection, as a wallet replica does.

**Test.** `StartupIT.gatewayCollectsTouchedHeapBeforeItsStartEnds`.

**Cost.** A warm-up that overruns takes longer by up to half of `--warm-up-ms`, and one collection.
