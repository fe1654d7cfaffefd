# Receipt scans

## Problem

Reconcile, prune and export pulled every block of every log to one wallet replica, which decoded it on one thread, one
256 KiB round trip at a time. That gave 0.8 to 1.7 million receipts/s whatever the size of the fleet, which writes
250,000/s: a day of receipts would take 3.5 to 7 hours to reconcile. CSV export, at 0.15 million/s, could never catch up.

## Options

| option | verdict |
|---|---|
| More threads on the replica | Not built. All 1.5 TB of a day still cross one network link, and the threads compete with the ledger. |
| Totals stored with each segment | Not built. It changes the file format, and reconciliation would no longer read the receipts that it vouches for. |
| Filter and sum on the nodes that store the logs | Chosen. It scales with the gateways, and only totals or matching rows cross the network. |

A store sums only the sequence ranges that the replica names, in which the ledger has charged every sent bid from the
log. It lists every other matching receipt, and the replica applies the rules for pruned, unreported and recovered
bids as before. A page carries the receipts whose outcome is still to come, so stores keep no state, and a scan continues
on the other copy when a node fails. Ids are decoded only for listed receipts.

The writers now format a time once per millisecond, and CSV skips a regular expression search for plain ASCII ids and
prints into a `StringBuilder`. These changes were measured together with the move to the stores, not one by one.

## Measurements

The same 5,928,455 receipts, two gateways, all nodes on four cores, through HTTP. Each cell lists successive calls after
a restart, in seconds. The versions did not alternate, and the machine's load average was about 30 for the old one and
55 for the new. Totals, pruned counts and response sizes were equal.

| operation | on the replica | on the stores |
|---|---|---|
| Reconcile | 7.1, 3.4 | 1.8, 1.2, 1.1 |
| Prune, dry run | 5.9, 4.2 | 1.5, 1.2, 1.1 |
| Export one campaign | 3.9, 2.2 | 0.9, 0.6, 0.6 |
| Export one second | 2.1, 0.8 | 0.3, 0.3, 0.2 |
| Export all, NDJSON | 10.0, 11.2 | 9.0, 7.4, 6.0 |
| Export all, CSV | 42.1, 37.1 | 14.1, 12.2, 11.6 |

That is 2.6 million receipts/s for each gateway. Larger fleets, and a scan's effect on bid latency, are not measured.

A full export is still bound by its one formatting thread. Flight Recorder gave no execution samples on this machine,
so thread dumps served as the profile: 21 of 57 samples in the NDJSON writer were looking up the campaign's id in the
catalog. Reading ids from a list instead gained nothing measurable (7.6, 6.6 and 6.4 s), probably because thread dumps
sample only at safepoints. Formatting on several threads is untried.
