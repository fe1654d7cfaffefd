# Archive keys contain the cluster id

## Problem

Keys were `lease-ID/...`, and lease ids start at 1 in every cluster. Uploads compared contents first, but deletions and
rescans did not. Repeated with two real clusters of release 0.3.0 on one directory: the second one's prune deleted the
first one's only object. A rescan could also index another cluster's objects beyond the end of its own log.

New keys are `cluster-ID/lease-ID/...`. A restore keeps the cluster id, so it inherits the objects, and its new lease ids
do not repeat. The hard part is the objects under old keys, which contain nothing that names their cluster.

## Options for the old keys

| option | verdict |
|---|---|
| Copy them to new keys | Reads and writes the whole archive, and still has to decide whose they are |
| An owner file, which the first upgraded cluster writes | In a shared archive the first one would take the objects of all |
| Read an old key whenever the new one is missing | After the loss of an object, an export would return another cluster's receipts |
| Delete an old object if the ledger's index covers it | The first plan. The index is no proof: a 0.3.0 rescan can have added foreign objects, and a foreign object can lie inside an indexed range |
| **Read them only for the records that the index had there, and never write or delete them** | Chosen |

The index marks the records that have new keys, so an old snapshot or log entry means old keys without any conversion.
Each scan carries the layout of its log, because a store has no current ledger.

## Rescans and restores

- A rescan takes everything under the cluster's own keys. It takes an old key only for records that the index has or once had
  there, so an object that is put back is still found.
- A backup does not know what was archived after it. The stores' latest membership does, so a restore also owns the old keys that it lists.
- The memberships of 0.2.0 list nothing. Such a restore reports missing records and stops, and the operator states the
  ownership with `rescan-archive --adopt-legacy-keys`.

## Result

On the new code the second cluster's rescan added nothing, and its prune deleted only its own object. The first cluster
was then upgraded, archived more under new keys, and reconciled 144,000 receipts.

## Cost

- A prune no longer frees the space of old objects. `receipts status` counts the records that still need them, and at 0 the operator deletes `lease-*/`.
- A copy of a cluster, from its backup or its disks, has the same id, and cannot be told from a restore. It needs its own archive.
- What a 0.3.0 rescan has wrongly indexed stays indexed.

**Tests.** `ReceiptArchiveTest`.
