# A sheet that 0.2.0 exported got 409 after the upgrade

**Found by** a model that tested the unreleased fixes of 0.3.0.

**Symptom.** An edited row of an unchanged campaign got "has changed since", and an outdated unedited row was not skipped.

**Cause.** A row's version has a checksum of the stored encoding, which gained two markup facts.

**Fix.** A checksum also matches the campaign's encoding in version 2, with the facts that a fixed copy of 0.2.0's scanner derives (`Version2MarkupAnalyzer`).

**What failed.** The first fix used the current facts, so rows with some VAST documents and banners, such as a video's poster, still got 409.

**Not chosen.** Trusting the version's number alone accepts a row from another cluster, or from before a restore by 0.2.0.

**Test.** `PreviousReleaseExportTest`.

**Cost.** The markup of a row whose checksum differs is parsed once more. The copy has about 280 lines.
