#!/usr/bin/env python3
"""Attributes run-queue waits to the threads that held the CPU. Reads `perf script -F cpu,time,event,trace` of sched_switch and sched_wakeup."""

import bisect
import collections
import re
import sys

LONG_WAIT_SECONDS = 0.0015
runs = collections.defaultdict(list)
ready_times, waits = {}, []
for line in sys.stdin:
    if switch := re.search(r"\[(\d+)\] +([\d.]+): .*prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)", line):
        cpu, seconds, name = int(switch[1]), float(switch[2]), re.sub(r"[-#/:]?\d+", "", switch[6])
        if switch[5].startswith("R"):
            ready_times[switch[4]] = seconds, cpu
        if switch[7] != "0" and switch[7] in ready_times:
            waits.append((name, *ready_times.pop(switch[7]), seconds))
        runs[cpu].append((seconds, name))
    elif wakeup := re.search(r"([\d.]+): .*sched_wakeup.* pid=(\d+) .*target_cpu=(\d+)", line):
        ready_times[wakeup[2]] = float(wakeup[1]), int(wakeup[3])


def list_runs(cpu: int, start: float, end: float) -> list[tuple[str, float]]:
    first, last = max(0, bisect.bisect(runs[cpu], (start, "~")) - 1), bisect.bisect(runs[cpu], (end, ""))
    return [(name, min(end, after) - max(start, before)) for (before, name), (after, _) in zip(runs[cpu][first:last], runs[cpu][first + 1 : last + 1])]


def format_millis(counter: collections.Counter, count: int) -> str:
    return " ".join(f"{name}={seconds * 1000:.0f}" for name, seconds in counter.most_common(count))


usage = collections.Counter()
for cpu in list(runs):
    for name, seconds in list_runs(cpu, 0, 1e12):
        usage[name] += seconds
print("CPU time, ms:", format_millis(usage, 18))
for victim in ("worker", "gateway", "receipt-writer"):
    for minimum in (0, LONG_WAIT_SECONDS):
        holders, idle_seconds, count = collections.Counter(), 0, 0
        for name, start, cpu, end in waits:
            if name == victim and end - start > minimum:
                count += 1
                for holder, seconds in list_runs(cpu, start, end):
                    holders[holder] += seconds
                idle_seconds += sum(seconds for other in list(runs) if other != cpu for holder, seconds in list_runs(other, start, end) if holder == "swapper")
        print(f"{victim}: {count} waits over {minimum * 1000} ms, other CPUs idle for {idle_seconds * 1000:.0f} ms; held by", format_millis(holders, 9))
