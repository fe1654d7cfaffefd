# A sheet that 0.2.0 exported got 409 after the upgrade

**Found by** a model that tested the unreleased fixes of 0.3.0.

**Symptom.** An edited row of an unchanged campaign got "has changed since", and an outdated unedited row was not skipped.

**Cause.** A row's version has a checksum of the stored encoding, which gained two markup facts.

**Fix.** A checksum also matches the campaign's encoding in version 2. Where the facts that version 2 had are now derived differently,
as for some VAST documents and banners, an edited row still gets 409, and needs a new export. Recomputing those would need
the old scanner. A second test found that this 409 said "has changed since"; it now names the upgrade.

**Test.** `PreviousReleaseExportTest`.

**Cost.** A row whose checksum differs is decoded once more.
