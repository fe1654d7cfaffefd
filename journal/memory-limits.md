# Heaps follow the memory limit

## Problem

A review by a model found three failures. A bidder with 512 MiB got the JVM's default quarter, and ran out of heap at 400,000
campaigns, although it needs less than 512 MiB in all. A wallet had `-Xmx32g` whatever its limit, and reached 2,255 MiB in ten imports,
against a documented 2 GB. And `-Xmx1g` stopped a wallet's JVM, because `conf` had a larger `SoftMaxHeapSize`.

## Options

| option | verdict |
|---|---|
| The launcher computes `-Xmx` as the limit less a constant | Wastes the least. But a shell script would have to parse both cgroup versions and nested limits, and `cluster.json`'s commands do not pass through it |
| A large `-Xmx`, and a soft limit that follows the container | ZGC exceeds a soft limit whenever allocation outruns it, as an import does |
| **`MaxRAMPercentage`, and a check at the start** | Chosen. The JVM already reads the limit. A large container leaves 40% to the page cache, unless `-Xmx` is given |

Two side effects needed options. On a machine with 126 GiB, 60% is more than ZGC can map under the default `vm.max_map_count`, so
`ErgoHeapSizeLimit` keeps the previous 32 GiB. And an explicit percentage lets the JVM drop compressed references, so the bidder asks for them.

## Measurements

Three replicas and one gateway with `-XX:MaxRAM=2g`, and three bidders with `512m`, on three shared CPUs. The highest peak resident memory of each role, in MiB:

| after | wallet | gateway | bidder |
|---|---|---|---|
| The start | 764 | 685 | 172 |
| 40,000 campaigns, 8,000 requests/s | 890 | 792 | 193 |
| Ten imports that edit all of them (36 MB each) | 1,279 | 814 | 286 |
| 400,000 campaigns, 4,000 requests/s | 1,584 | 1,337 | 434 |
| Of that, outside the heap | 360 | 210 | about 150 |

The reserves of 600, 400 and 160 MiB add a margin for buffers at higher rates, which were not measured.
A bidder with `-Xmx160m` and that catalog logged "154 MiB of its maximum heap of 160 MiB" 12 s before it exited.

## Limits

No kernel enforced these limits. Direct buffers have no bound below the heap's size, because one would halt nodes that
fit today.

## Imports that do not fit

A replica exited with an `OutOfMemoryError` in such an import. `ImportHeapCheck` now estimates the need before parsing. If that and the used heap exceed 90% of the maximum,
it collects, compares again, and answers 413 with the figures. The old generation's last size was no option, because it can predate several imports.

The largest heap after a collection, above that before the request, with a major collection every 50 ms. It includes the body and floating garbage.

| file | MB | measured, MiB | body and estimate, MiB |
|---|---|---|---|
| NDJSON, 100,000 minimal campaigns | 17 | 240 | 275 |
| NDJSON, 6,000 of 10 KB | 61 | 290 | 300 |
| CSV, 100,000 minimal rows | 3 | 300, and once 540 | 220 |
| CSV, 6,000 of 10 KB, with a character beyond Latin-1 | 60 | 800 | 590 |

The CSV estimates are below the measured peaks, because those have more garbage; no smallest working heap was searched. Only the receiving replica is checked,
the body is in memory before the check, and neither single edits nor imports that need under 8 MiB are refused.
