# Receipt log

Every bid waits for its receipt's fdatasync, and a gateway must sustain 70,000 bids/s. The same records must then
survive the loss of any machine, and add up to the ledger.

All figures are from 4 cores of a shared 32-core virtual machine with ext4. Its load average was 9 for the first table,
and 36 to 78 for the rest, so trust only the ratios there. The programs are in `experiments/receipt-sync/`.

## How to sync

`SyncMethods.java`: 4,200 bytes every millisecond, three alternating runs, in microseconds.

| method | p50 | p99 | CPU per sync |
|---|---|---|---|
| append, fdatasync | 393-493 | 730-873 | 185-204 |
| **overwrite synced zeros, fdatasync** | 272-317 | 619-879 | 128-150 |
| zeros, `O_DSYNC` | 280-313 | 640-874 | 131-147 |
| zeros, `O_DIRECT`, fdatasync | 262-273 | 539-854 | 123-130 |
| zeros, `O_DIRECT`, `O_DSYNC` | 255-302 | 500-899 | 121-139 |

Zeros save about 30% of both latency and CPU. I expected as much again from `O_DIRECT`. It gave under 10%, and the
backup would lose the page cache from which it reads, so the log uses buffered writes.

## How often to sync

`LogThroughput.java` at 70,000 bids/s with a backup, three alternating runs of 15 s. The variants added one sleep before
`LogWriter.collectGroup`.

| minimum interval | p50 from append to sync (µs) | writer thread (cores, one run) |
|---|---|---|
| **none** | 848, 473, 1005 | 0.30 |
| 0.5 ms | 838, 760, 834 | |
| 1 ms | 1001, 1195, 1126 | 0.15 |

An interval of 1 ms saves 2 µs of CPU per bid, and costs 0.1 to 0.7 ms of a deadline that the network already fills.
The writer syncs as soon as it can. All receipt threads of gateway and backup together took 0.42 to 0.54 cores.

## A wrong guess: zeroing causes the tail

Some runs had a p99 above 100 ms, and I blamed the preparation of the next 32 MiB segment. Timing the syncs separately
refuted that. Their p99 was 2.0, 3.3 and 3.9 ms during preparation, and 1.5, 3.6 and 3.2 ms otherwise. In a run whose
p99 was 158 ms, no sync took more than 18 ms, so that delay was outside the sync. A pause of 4 ms after each 256 KiB of
zeros changed nothing (3.4 to 4.1 ms), and was dropped.

## Recognizing an old log

A restored directory looks valid. Each segment's header holds its own inode number and creation time, which exposes a
copy. That misses original files whose successors are gone, so a segment is flagged once its successor has a synced
block, before that block is published. Flagging it earlier would make a crash between the two look like a loss.

One block per sync separates a torn write from corruption: only the last block can be torn. Corruption of the last block
alone looks like a torn write, and is caught only if another node knows its position.

## Who re-replicates

A gateway could send its history to each new backup, but nobody would then repair the logs of gateways that are gone.
Recording copies in the ledger would be wrong after a disk is wiped. The leader instead asks the stores every 2 s, and
keeps no state. The gateway's shipper only moves forward, so a failover never waits for history. With a gateway destroyed
at 15,000 requests/s, 249,000 records had two copies again 5.7 s after the kill.

A gateway's backup is the next gateway, so a scale-in by two could remove both copies at once. Hence `receipts status`.
Logs later got [a second backup](receipt-copies.md).

## Which receipts are bids

The first rule was "reported, and not void". A backup can hold a receipt without its void outcome, so that rule invents
bids once the gateway is destroyed. The rule is now "reported and sent, or stored in the ledger".

A log that is shorter than the gateway's last reported position is normal after such a loss, because bidders report the
end. To tell this from lost data, reports also carry the backup's position.

In the run above the callers received 1,019,271 bids. The export had 985,504 confirmed rows, none twice, and 33,767 bids
had been pruned under load. Reconciling those rows took 1.5 to 2.7 s, NDJSON 1.8 to 5.1 s, and CSV 6 to 16 s. At that
rate a day of 250,000 bids/s takes about nine hours to reconcile. Summing on the stores, in parallel, is the next step.

## What a prune records

| the ledger stores | problem |
|---|---|
| a time | A clock that steps back, or a lease recovered later, yields charged receipts that are hidden but not in the totals. |
| log positions | A late recovery report can repeat a pruned bid, which then counts twice. |
| **a sequence per stream** | Needs two passes: the new receipts set the bounds for the old ones. |

## Restore

Loading a backup into a running, empty wallet was rejected: that wallet would first issue lease ids that old logs use.
Using the backup as each replica's initial state diverges when one replica lacks the file. So the restore writes a Raft
snapshot on one replica, and the vote filter spreads it. JRaft's bootstrap fails for snapshot index 1, which its own
configuration entry occupies; index 2 works.

The backup's leases are taken out of the lease table. Ordinary recovery would put every bid since the backup into one
message, and cap the charge at what the cell held at the time of the backup.

Receipts name campaigns by index, so a campaign created after the backup loses its id. Writing catalog changes to the
log would fix that, and would also recover pauses. It is not built.
