# Damaged receipt logs

Release 0.1.0 dropped any invalid last block as a torn write. After a whole cell was killed, one flipped bit there made
sent bids look unsent, and budgets were overspent. The options were compared by reasoning; none was timed.

| option | problem |
|---|---|
| Refuse every invalid tail | Each power loss during a write needs an operator. |
| Sync a commit record after each block | Two syncs per bid. |
| Take a zero sector in the block as proof of a tear | A damaged length points into the zero padding, and ids can contain zeros. |
| **An end marker in the same write** | 8 more bytes per write, which the next block overwrites. |

The old marker, or zeros where the new one belongs, prove that the write did not complete. A write that lacks only a
middle sector looks like damage, and is treated as damage. The marker also exposes a truncated file.

The first version sealed a file by truncating and then renaming it. `PowerLossTest` showed that a power loss between
the two leaves an open file without a marker, which counts as truncated. The rename is now synced first.

A damaged file's valid blocks are copied out. Discarding whole files would lose a segment whose two copies are damaged
at different offsets.

## A gap that reports cover

A valid block after a damaged one that no backup had left a permanent gap, and exports failed although the bidders'
reports held those receipts. A gap is now ignored if reports or a quorum fence closed the lease, it starts after the
ledger's backup position, and every store answers. That position lags by one report, so if both copies of a record in that
interval are destroyed, only reconciliation shows the loss, as a mismatch. The same holds for a missing end of a log.

## Restoring without a gateway

A copy cannot show that the original was no longer, so a closed log now ends with a closing record. Appending one at a
restart was rejected: on a disk that was rolled back it would certify a short log. A backup also cannot know that a
gateway was removed later, so the leader gives every store the list of gateways.

## Quorum receipts

The ledger dropped a pending receipt when it was reported, which could be before the backup had it. Delaying reports
until then would turn up to 40 ms of invoiced bids into presumed ones at each fence. Reports instead list void offers
and the backup's lag, and a fence stores the sent receipts that remain.

## Bid ids

Old receipts must keep ids such as `2-10`. A boundary stream id in the ledger is lost by restoring an old backup.
Starting new stream ids above all that 0.1.0 can issue takes five bytes in both records of a bid. A tag takes one.

## Receipts of a written-off lease

A check on real processes killed a cell, damaged its last block and wrote off its lease. The export then lacked 69 bids
that callers had received. A write-off closed each stream at its reported sequence, and scans ignored every later record.

| option | problem |
|---|---|
| Read the log as part of the write-off | A copy that returns later is missed, and the charge would depend on which nodes answer. |
| Export the later records, and leave the ledger | Confirmed receipts would exceed the ledger's confirmed spend. |
| **Each scan first commits the receipts that the ledger lacks** | A read-only call can commit an entry, which changes no spend. |

The same review found three more ways to lose an intact receipt: a bidder's report after the write-off was ignored, a
receipt whose outcome was in a lost block was skipped, and a crash during a quarantine left the valid blocks uncopied.
