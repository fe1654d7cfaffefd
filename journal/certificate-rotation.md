# Certificates follow their files

## Problem

A new cluster certificate needed a stop of every node, which took 46 s in a review by a model. A new HTTPS certificate needed a
rolling restart, which a 90-day certificate makes routine.

## Options

| question | chosen | rejected |
|---|---|---|
| The trigger | Each node compares the files' checksum once a second | SIGHUP, which nothing sends in a pod. `inotify`, which misses the symbolic link that a kubelet swaps. An API call, which needs the key on the wire |
| Reaching the servers | An `SslContext` that delegates, so no server changed | A supplier in every listener |
| Replacing the authority | Three steps: trust both, present the new, drop the old | Keeping the authority's key to sign further certificates. That needs one step, but cannot revoke a leaked key, and the key of existing clusters is discarded |
| Open connections | They stay | Closing them. Every stream would end at once, which loses requests. A leaked key therefore needs a rolling restart too |

Each authority now has a unique subject, because two are trusted at once and a certificate names its issuer only by subject.

## Result

`https-rotate-certificates`, on three shared CPUs with all timing checks: 90,000 requests, none lost or late. A second run, without those checks, lost none of 134,000.
The scenario overwrites the certificate before its key, so nodes can see a mismatched pair. They keep the previous one, and
report a failure only at its second check.

No command verifies that all nodes have finished a step. The operator compares a checksum in the logs or a metric. A step taken
too early breaks only new connections to the nodes that are behind, until they get the files.
