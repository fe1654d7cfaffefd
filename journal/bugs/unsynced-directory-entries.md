# Four names were not synced

**Found** by a code review, by a model. No real power loss was tried; a file system that keeps only synced entries showed each.

**Cause.** An export's rename and a new data directory had no sync of the parent. A log's directory and an archived object had none when an
earlier attempt had created them.

**Fix.** Each syncs its parent, also when it reuses an earlier result.

**Test.** `FileDownloadTest`, the last two tests of `PowerLossTest`, and `SegmentArchiverTest.syncsNameOfObjectThatAnInterruptedUploadLeft`.

**Cost.** One more directory sync for each segment and each archiving step.
