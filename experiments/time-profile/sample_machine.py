#!/usr/bin/env python3
"""Prints this machine's CPU, network and disk counters every 5 s, as JSON lines. Usage: sample_machine.py DURATION_SECONDS"""

import collections
import json
import re
import sys
import time
from pathlib import Path

INTERVAL_SECONDS = 5
THREAD_GROUPS = {"loop": r"(gateway|bidder|wallet|load)-\d+-\d+", "writer": "receipt-writer", "compiler": "C[12] Compiler.*"}


def read_threads() -> dict[str, list[int]]:
    """Returns, for each group of JVM threads, nanoseconds on a CPU and in a run queue, and user and kernel clock ticks."""
    totals: dict[str, list[int]] = collections.defaultdict(lambda: [0] * 4)
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "comm").read_text().strip() not in ("java", "relay"):
                continue
            for task in (process / "task").iterdir():
                name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
                group = next((group for group, pattern in THREAD_GROUPS.items() if re.fullmatch(pattern, name)), "other")
                values = (task / "schedstat").read_text().split()[:2] + fields.split()[11:13]
                totals[group] = [total + int(value) for total, value in zip(totals[group], values)]
        except (FileNotFoundError, ProcessLookupError):
            continue  # The process or thread has exited.
    return totals


def read_sample() -> dict[str, object]:
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "time": time.time(),
        "cpu_ticks": [int(value) for value in Path("/proc/stat").read_text().split()[1:9]],
        "threads": read_threads(),
        "packets": {fields[0]: int(fields[2]) + int(fields[10]) for fields in interfaces},
        "disk_busy_ms": {fields[2]: int(fields[12]) for fields in disks if fields[12] != "0"},
    }


end_time = time.time() + int(sys.argv[1])
while time.time() < end_time:
    time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
    print(json.dumps(read_sample()), flush=True)
