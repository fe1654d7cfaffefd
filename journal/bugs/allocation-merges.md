# A wrong join of an edited campaign: C2 miscompiled it

## Problem

One JVM in over a hundred joined an edited campaign wrongly in two deterministic tests ([large inputs](../large-inputs.md)). Release 0.3.0
suspected the compiler, turned `ReduceAllocationMerges` off for nodes, rewrote the join, and checked its result at run time.

## Cause

It is no data race: it reproduces on one thread with immutable inputs. On Temurin 25.0.3, `ReduceAllocationMerges` miscompiles
`(contains ? source : this).getPart(part)`, and reads a field of the merged object as 0. That happens when the join is inlined into
`Catalog.applyChange` and `CampaignCodec.skipHead` is not. Inlining depends on a JVM's history, hence the single failing JVM.

| code | `ReduceAllocationMerges` | failures in 100 trials with random inlining |
|---|---|---|
| Before 9f9923d6 | On | 16 |
| Before 9f9923d6 | Off | 0 |
| After | On | 0 |

These figures are from the review of 0.3.0. To reproduce them, run `CatalogReplicationTest.bidderThatChangesItsGatewayEqualsTheLedgerAtItsVersion`
at `9f9923d6^` with `-Xbatch -XX:+UseG1GC -XX:+UnlockDiagnosticVMOptions -XX:CompilerDirectivesFile=FILE`:

```
[{match: "*Catalog.applyChange", c2: {inline: ["-*WireReader.readLong", "-*CampaignCodec.skipHead",
    "+*EncodedCampaign.*", "+*CampaignDefinition.withPartsOf"]}},
 {match: "*.*", c2: {Exclude: true}}]
```

## Choice

The defect can affect any merge of two new objects, also one that computes money, so a check of one result protects nothing else.
The check is deleted. Every launcher turns the optimization off (the simulator's, the fuzzer's and the mutation tester's did not),
and a node refuses to start with it. The defect has not been reported to OpenJDK.
