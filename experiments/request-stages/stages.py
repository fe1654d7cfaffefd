#!/usr/bin/env python3
"""Prints the percentiles of each stage, and the stalls, for each burst of load in a file of trace.patch.

The patch is for commit 794616bd. Usage: stages.py TRACE_FILE BURST_COUNT STALL_COUNT
"""

import struct
import sys

STAGES = ["read+rank", "worker batch", "inbox", "hold", "sync", "witness", "poll", "handover", "write"]
data = open(sys.argv[1], "rb").read()
rows = sorted(row for row in struct.iter_unpack(">10q", data[: len(data) // 80 * 80]) if all(row))
bursts = [[]]
for row in rows:
    if bursts[-1] and row[0] - bursts[-1][-1][0] > 250e6:
        bursts.append([])
    bursts[-1].append(row)
for burst in bursts[-int(sys.argv[2]):]:
    print(f"rate={len(burst) * 16e9 / (burst[-1][0] - burst[0][0] + 1):.0f}, microseconds as mean/p50/p99/p99.9:")
    for name, first, last in [*((name, index, index + 1) for index, name in enumerate(STAGES)), ("total", 0, 9)]:
        values = sorted((row[last] - row[first]) // 1000 for row in burst)
        print(f" {name}={sum(values) // len(values)}/" + "/".join(str(values[int(len(values) * share)]) for share in (0.5, 0.99, 0.999)), end="")
    stalls = {}
    for row in burst:
        nanos, name = max((row[index + 1] - row[index], name) for index, name in enumerate(STAGES))
        if nanos > 4e6:
            key = (int((row[0] - burst[0][0]) / 2e7) * 20, name)
            stalls[key] = max(stalls.get(key, 0), nanos)
    print("\n stalls", len(stalls), *(f"{millis}:{name}={nanos / 1e6:.0f}" for (millis, name), nanos in list(stalls.items())[: int(sys.argv[3])]))
