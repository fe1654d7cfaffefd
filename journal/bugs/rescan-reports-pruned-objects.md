# A rescan reported pruned objects as lost

**Symptom.** After a prune, a backup and a restore of that backup, `receipts rescan-archive` printed "The archive lacks positions 1 to 44513 of lease 2".
That is also how it reports a lost object. Nothing was lost: the prune had deleted those objects.

**Cause.** The index keeps pruned records until an archive round finds their objects deleted. The manual asks for a backup right after a prune, so that backup
still lists them. The response had every extent that the rescan removed from the index.

**Fix.** The response omits pruned extents, as the index's removal count already did. The committed change is the same.

**Also tried, with no fault.** Two clusters on one archive directory, each with prunes, rescans and restores; one cluster's export presented to the other's prune.
