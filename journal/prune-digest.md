# A prune presents the digest of its exports

**Problem.** The ledger inferred what callers had exported, from gaps, late receipts and repeated periods. It knew only what exports had *lacked*,
so with no export at all a prune deleted 25,000 receipts. It also counted an export whose caller had died, and a read-only GET wrote to Raft.
Adjustments were numbered by the length of a list that a prune shortens, so one that no export had returned passed for an exported one.

**Decision.** A prune carries the count and the sum of the row hashes (128 bits of SHA-256) of what it deletes. The command computes them from the files, and the
replica from the scan that plans the prune. The four classes and three commands of the old design are gone, and remain only as records that old data decodes to.

## Which rows of the files count

| option | why not, or cost |
|---|---|
| The export ends with a digest, which the caller passes on | Proves a download, not a kept file. CSV has no trailer |
| Sum every row before the cutoff | Fails for overlapping files, for a file that spans an earlier prune, and for a presumed row that was confirmed since |
| Remove duplicates by a set of hashes | At least 16 bytes a row in the command, and solves only the overlap |
| Digests per day | Late receipts still need two files for one day, and the days' digests would reveal the sum |
| **A dry run returns the scope** | A second scan. The command needs one bit per offer |

The scope is a range of sequences for each stream, and the hashes of the few presumed rows and adjustments. Those are a multiset, because release 0.3.0 could
store two equal adjustments with one id. No response has the expected digest: a script would send it back without any file.

"Deleted" means that an export returns the row before the prune and not after it. That includes old bids whose records stay because they follow a newer bid of
their stream, and excludes them in the next prune, which removes their records.

The hash covers request and impression ids, so a file that a spreadsheet has damaged is refused. It omits `advertiser_id` and `invoice_date`, so files of 0.3.0 still
count. One with 200,369 rows was accepted after the upgrade. Their adjustments have no id, and need a new export.

## Atomicity

The replicas cannot read logs while they apply an entry. But the logged bids below a stream's bound never change, so only the ledger's recovered receipts can differ from the
scan. Each change adds a covered row, so the entry carries their count, and is refused if that has risen. The old check counted all write-off adjustments, and so would have missed
a confirmation, while it failed for a change outside the period.

## Adjustment ids

Numbering by list length plus removed rows was the first idea. It fails, because a confirmation replaces rows without lengthening the list. The snapshot now has a counter. It starts at the first
entry of format 4, above the stored ids, so that old entries replay with their old ids.

## Cost

Stores no longer sum the old receipts, because the hash needs their ids. Single runs of the whole command, with a local cluster on four cores:

| | receipts | time |
|---|---|---|
| 0.3.0, dry run | 200,000 | 1.2 s |
| Dry run without files | 319,000 | 1.3 s |
| Checked against `.csv.gz` | 319,000 | 3.2 s |
| Checked against shuffled NDJSON from a pipe | 319,000 | 4.0 s |
| For comparison, the export | 319,000 | 2.6 to 2.8 s |

If that matters at billions of rows, stores could hash their own pages, once they know the campaign ids.
A complete export from before an accepted loss has more rows than the cluster, and is refused. The error names an export with `--allow-incomplete`.
