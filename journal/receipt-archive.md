# Compressing and archiving receipts

**Problem.** Receipts took 2.9 TB a day at 250,000 bids/s and never left the gateways, so a 1 TB disk stopped bidding after 11 days.

## Compression

`experiments/receipt-sync/CompressionLevels.java`, once, on an 8 MiB segment of a gateway at 4,000 bids/s from the generator.
Speeds are per second of CPU time, on a busy machine.

| Zstandard level | ratio | compression | decompression |
|---|---|---|---|
| -1 | 1.44 | 293 MB/s | 693 MB/s |
| **1** | 1.74 | 228 MB/s | 604 MB/s |
| 3 | 1.80 | 110 MB/s | 372 MB/s |
| 9 | 1.87 | 33 MB/s | 412 MB/s |
| 19 | 1.91 | 5 MB/s | 528 MB/s |

Random request ids and block checksums set the limit. A log of 14.6 million bids with UUIDs and large blocks went from
939 MB to 483 MB, for 11.7 s of CPU time with the verification and the syncs.
A columnar form was not built: blocks must stay identical between copies, so it would have to restore their exact bytes.

A compressed file replaces the plain one under the same name, so a crash leaves one or the other. It is a series of frames of
128 KiB with block headers, so seeking, scrubbing and the recovery of valid parts work as before. Recovery trusts only
the file that the gateway wrote, by its inode, so the header of a compressed original names its new file.

## Where the index of the archive is

| option | problem |
|---|---|
| Each node keeps a stub per archived segment | Both copies are uploaded, and removing two gateways loses the index. |
| List the archive for each scan | 16 million objects a year. |
| A manifest object | A former leader can overwrite it with an older one. |
| **Merged extents in the ledger** | A restored backup lacks the latest, so `finish-restore` lists the archive once. |

The ledger's entry is not enough to delete a segment. A directory that is not shared looks right to the node that wrote it,
so each node compares the archive with its own segment first. That is three downloads per upload. They first went
to a temporary file, with which a full disk could never be freed, and are now streamed.

## The S3 client

`aws-lightweight-client-java` has 4,000 lines, no dependencies, and no code that asks a metadata service for credentials.
The AWS SDK and MinIO's client were not tried: each brings its own HTTP stack, for four calls. The cost is that instance
roles need a helper that refreshes the credentials file, and that uploads call its internal signer, because it
sends only byte arrays, and MinIO refuses its presigned URLs. The first version did upload arrays, and read 256 KiB chunks: either makes ZGC commit a large page on a gateway.

## Measurements

One run with MinIO on loopback and all nodes on three shared CPUs. A log of 14.6 million bids became 450 MB of objects,
and left 17 MB and 45 MB on the two gateways. Reconciling from the archive took 8.0 s, and exporting one day of it 0.4 s.
A second run killed a gateway and a wallet replica between the uploads and the deletions, and then also reconciled.

Scan pages are at most 96 KiB, for the same reason as the chunks. Every receipt of that log adds a row to its page, which is
the worst case for this limit. Its cost was not measured by itself.

### The bid path

Alternating runs of 80 s at 8,000 requests/s, with one wallet, two gateways, two bidders and the generator on three shared CPUs.
"Off" has no rollups, compression or archive. "On" has all three, with a directory on the same disk and no minimum age.

| run | p99 (ms) | p99.9 (ms) | within 10 ms | gateway CPU (µs/request) |
|---|---|---|---|---|
| off | 9.98, 7.71, 6.99 | 23.7, 13.5, 18.6 | 99.01%, 99.64%, 99.64% | 100.2, 96.2, 93.5 |
| on | 8.30, 5.45, 8.68 | 13.0, 10.0, 19.4 | 99.54%, 99.90%, 99.35% | 100.9, 85.1, 96.8 |

The machine's noise is larger than any difference. These runs archived only 4 MB each, so they say little about full segments.
