#!/usr/bin/env python3
"""Prints the figures of journal/time-profile.md for one time window. Needs numpy.

Usage: tabulate.py DIRECTORY START_EPOCH_SECOND END_EPOCH_SECOND
DIRECTORY has one directory for each machine, with the files role, samples.jsonl (sample_machine.py), ready_seconds and,
for a gateway, trace.npz (the rows of stage-trace.patch, as the array "rows").
"""

import json
import sys
from pathlib import Path

import numpy

STAGES = ("socket", "batch", "bidder", "sync", "witness", "send")
CPU_STATES = {"user": (0, 1), "kernel": (2, 5, 6), "disk_wait": (4,), "steal": (7,), "idle": (3,)}
START_SECOND, END_SECOND = int(sys.argv[2]), int(sys.argv[3])


def read_usage(machine: Path) -> dict[str, float]:
    """Returns percentages of the machine's CPUs, and each thread group's percentages of one CPU."""
    samples = [json.loads(line) for line in (machine / "samples.jsonl").read_text().splitlines()]
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - second)) for second in (START_SECOND, END_SECOND))
    seconds = last["time"] - first["time"]
    ticks = numpy.subtract(last["cpu_ticks"], first["cpu_ticks"])
    usage = {state: 100 * ticks[list(indexes)].sum() / ticks.sum() for state, indexes in CPU_STATES.items()}
    usage["busy_cpu"] = (ticks.sum() - ticks[[3, 4, 7]].sum()) / seconds
    for group in ("loop", "writer", "compiler", "other"):
        values = numpy.subtract(*(sample["threads"].get(group, [0] * 4) for sample in (last, first)))
        usage |= {f"{group}_run": values[0] / seconds / 1e7, f"{group}_queue": values[1] / seconds / 1e7}
    usage["disk_busy"] = max(busy - first["disk_busy_ms"].get(name, 0) for name, busy in last["disk_busy_ms"].items()) / seconds / 10
    return usage


def read_stages(machine: Path) -> numpy.ndarray:
    """Returns the milliseconds of each stage, with a row for each sampled request."""
    rows = numpy.load(machine / "trace.npz")["rows"]
    ends = rows[(rows[:, 0] >= START_SECOND) & (rows[:, 0] < END_SECOND), 1:]
    return numpy.diff(numpy.maximum.accumulate(ends, axis=1), axis=1, prepend=0) / 1000


def format_spread(values: list[float]) -> str:
    return " / ".join(f"{value:.1f}" for value in numpy.percentile(values, (50, 90, 100)))


def print_stages(gateways: list[Path]) -> None:
    stages = [read_stages(machine) for machine in gateways]
    rows = numpy.concatenate(stages)
    totals = rows.sum(axis=1)
    if not len(rows):
        return
    print(f"sampled requests={len(rows)}; stages={STAGES}; total p50, p99 = {numpy.percentile(totals, (50, 99))}")
    for name, low, high in (("typical", 45, 55), ("up to p90", 0, 90), ("slowest 1%", 99, 100)):
        bounds = numpy.percentile(totals, (low, high))
        print(f"  {name}: {rows[(totals >= bounds[0]) & (totals <= bounds[1])].mean(axis=0).round(2)}")
    for index, name in enumerate(STAGES):
        print(f"  {name}, mean of each gateway: {format_spread([part[:, index].mean() for part in stages])}")
    means = numpy.array([part.sum(axis=1).mean() for part in stages])
    print(f"  total, mean of each gateway: {format_spread(list(means))}")
    usages = [read_usage(machine) for machine in gateways]
    for index in numpy.argsort(means):
        print(f"  mean={means[index]:.1f} samples={len(stages[index])} steal={usages[index]['steal']:.0f}"
              f" loop_run={usages[index]['loop_run']:.0f} {stages[index].mean(axis=0).round(1)}")
    print(f"  correlation with steal time: {numpy.corrcoef(means, [usage['steal'] for usage in usages])[0, 1]:.2f}")


for role in ("wallet", "gateway", "bidder", "load"):
    machines = [path.parent for path in Path(sys.argv[1]).glob("*/role") if path.read_text().strip() == role]
    role_usages = [read_usage(machine) for machine in machines]
    print(f"{role}: machines={len(machines)}; half / 90% / last of the machines")
    if role != "load":
        print(f"  ready_seconds: {format_spread([float((machine / 'ready_seconds').read_text()) for machine in machines])}")
    for key in role_usages[0]:
        values = [usage[key] for usage in role_usages]
        print(f"  {key}: {format_spread(values)}, mean {numpy.mean(values):.1f}")
    if role == "gateway":
        print_stages(machines)
