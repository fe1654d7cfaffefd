# One cluster version, negotiated per connection and activated in the ledger

## Problem

Six services each required equal protocol versions, and every log entry had the version of the build that wrote it. A review
by a model rolled 0.2.0 to 0.3.0 anyway: bidding stopped for 55 s, and both gateways' drains failed. An upgraded follower's first
entry would also have stopped every old replica.

## Options

| question | chosen | rejected |
|---|---|---|
| What is versioned | One number for all protocols and ledger formats, which continues the ledger's (4) | A range per service: six numbers to keep in step, and the types that messages and entries share would need two annotations |
| The version of a frame | Each frame starts with it, which costs one byte | Implied by the connection. A client sends before the handshake ends, so the server could not tell which version those frames have |
| A new value in an old version | The writer throws | Dropping it. A campaign would then lose an exclusion without an error |
| How finalization knows the nodes' versions | `NodeInfo` carries it, so it is a rule of the ledger | Probing each node from the API: 8,000 handshakes, and a race with a rollback, after which an old bidder could hold the only copy of offers that nobody accepts |
| Files whose writer does not know the active version, such as a gateway's copies | The oldest version that holds the value | A process-wide variable, which a gateway learns only after its start. Or always the oldest version, which could never store a new field |
| A campaign's bytes | A new field is written only when set | Converting at the finalization, which changes every campaign's version and every exported checksum |

Finalization checks the bidders of streams, and not all registered bidders. A crashed pod's name never returns, and would
block it for good. An old bidder without a stream holds nothing, and is refused afterward.

## A wrong first attempt

The ledger first stored `max(activated, oldest supported)`. Two releases would then replay one log differently: the later one would
refuse a registration that the earlier one had accepted. The rules now use only the stored activation, and the floor
applies only to writing.

## The test build

| option | verdict |
|---|---|
| A patch file | Fails at each nearby edit. Nine branches were editing these files on the day that it was written |
| Extension points in production code | Would test the extension points, which no real change uses |
| **Insertions at positions from javac's syntax tree** | Depends on six method names and two record names. Only seven files are compiled, in about 3 s |

`ClusterVersion.SUPPORTED` is an object, because javac copies an `int` constant into each class that uses it.

The scenario's 38 restarts dominate its time. On three shared CPUs, under 2,000 requests/s, one pass over 12 nodes took:

| variant | seconds |
|---|---|
| In turn, with the edited classes in a directory, which disables the start-up cache | 105 |
| Replicas beside the others, with a cache of the test build (25 s to create) | 66 |
| The same without the warm-up of gateways and bidders | 45 |

## Costs and limits

- A release keeps its predecessor's branches. While it supports two versions, a value that is written without a known version is encoded twice.
- Raft's own requests and the files with their own versions have no annotation, and need a branch by hand.
- The scenario checks the mechanism. Only a run of two real releases finds a change that forgot its `@Since`, although the golden checksums show that a format changed.

## Result

One run on three shared CPUs: of 340,000 requests none was lost or got `unavailable`, and every bid had its receipt. 1,963 got `timeout` and 1,590
`overload`, with a deadline of 100 ms, so the timing check failed. The nodes skipped their warm-up, and two JVMs started at a time on CPUs that the load kept busy.
A second run, without the timing checks, lost none of 510,000. The script took 167 and 203 s, so the scenario's load was raised from 170 to 200 s.
