# An empty mount point passed for the archive

**Found** by an independent test of receipts, by a model. A gateway archived below its mount point, and the index exempted those records from
replication. 11,744 of 20,000 receipts were lost. A code review, by a model, added that a rescan through such a node erases the index.

**Cause.** An existing directory and the uploader's own read-back were the only evidence.

**Fix.** Around each change, a node must find records of the ledger's index in its archive. While the index is empty, a temporary probe
object stands in for them, which most nodes and two hosts must find. A rescan lists only through a node with that evidence.

The first version probed only when an upload was due, so a node whose peer had stopped by then never archived. Nodes are now
probed at their start, and remember the directory's device and inode.

Two designs were rejected by reasoning. A permanent marker needs the same two rules to be created in a new or an upgraded archive. Having a second
host confirm each upload leaves objects below the mount point, which would later pass as evidence.

**Test.** `ReceiptArchiveTest.archivesNothingToEmptyMountPointOfOneNode` and `keepsIndexWhileArchiveIsReplacedByEmptyMountPoint`.

**Cost.** Up to two more listings for each segment, and three new store messages. The first upload waits for a second host. If only one
host has `--archive` and nothing is archived, its empty mount point cannot be told from a new archive.
