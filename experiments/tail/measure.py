#!/usr/bin/env python3
"""Attributes the slowest requests of an import or of steady load to stages, threads, disk requests and collections.

It needs perf, and a build with trace.patch, which is for commit bddfb3e0.
Usage: measure.py import|steady RATE [BASE_PORT]
"""

import bisect
import collections
import json
import os
import pathlib
import re
import shutil
import struct
import subprocess
import sys
import tempfile
import time

DATA_PARENT = "/var/tmp"
STAGES = ["read", "batch", "inbox", "fund", "sync", "witness", "poll", "handover", "write"]
SLOW_SECONDS = 0.005
LONG_SECONDS = 0.002
scenario, rate = sys.argv[1:3]
base_port = sys.argv[3] if len(sys.argv) > 3 else "14500"
saltmarsh = str(pathlib.Path(__file__).resolve().parents[2] / "bin/saltmarsh")
directory = pathlib.Path(tempfile.mkdtemp(dir=os.environ.get("TMPDIR", DATA_PARENT)))
os.chdir(directory)


def run_shell(command: str) -> str:
    return subprocess.run(command, shell=True, capture_output=True, text=True).stdout


def format_counter(counter: collections.Counter, count: int, scale: float = 1) -> str:
    return ",".join(f"{name}={value * scale:.0f}" for name, value in counter.most_common(count))


def shorten_name(name: str) -> str:
    return re.sub(r"[-#/: ]|\d{2,}|(?<!C)\d", "", name).replace("receipt", "r").replace("Worker", "")[:9]


def run_load() -> tuple[float, float]:
    """Returns the measured period in monotonic seconds."""
    heap_megabytes = 1500 + int(rate) // 20
    duration_seconds, start_second = (19, 12) if scenario == "import" else (22, 15)
    load = subprocess.Popen(
        f"{saltmarsh} load --data-dir cluster --rate {rate} --duration-seconds {duration_seconds} --warmup-seconds {start_second} --id-prefix steady --record run.record >load.txt 2>&1",
        shell=True,
        env={**os.environ, "SALTMARSH_JVM_OPTIONS": f"-Xms{heap_megabytes}m -XX:SoftMaxHeapSize={heap_megabytes * 3 // 4}m"},
    )

    def wait_for_second(second: int) -> None:
        while f" {second}/{duration_seconds} s" not in pathlib.Path("load.txt").read_text() and load.poll() is None:
            time.sleep(0.05)

    time.sleep(1)
    wait_for_second(1)
    if scenario == "import":
        run_shell(f"{saltmarsh} campaign export --data-dir cluster --format ndjson | sed s/steady-/import-/g >import.ndjson; sync import.ndjson")
    wait_for_second(start_second - 1)
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    events = "sched:sched_switch,sched:sched_wakeup,block:block_rq_issue"
    perf = subprocess.Popen(f"perf record -q -C {cpus} -k mono -m 64M -e {events} -o /dev/shm/{directory.name}.perf sleep {6 if scenario == 'import' else 3}", shell=True)
    wait_for_second(start_second)
    start = time.monotonic()
    if scenario == "import":
        token = json.loads(pathlib.Path("cluster/cluster.json").read_text())["admin_token"]
        print(run_shell(f"curl -s 'http://127.0.0.1:{base_port}/v1/campaigns:import?overwrite=true' -H 'Content-Type: application/x-ndjson' -H 'Authorization: Bearer {token}' --data-binary @import.ndjson -o /dev/null -w 'import=%{{http_code}}/%{{time_total}}'"), end=" ")
    perf.wait()
    load.wait()
    text = pathlib.Path("load.txt").read_text()
    print(*(f"{bids}/{p99}" for bids, p99 in re.findall(r"bids +([\d.]+)%.*p99 (\d+)", text)[start_second - 2 :]))
    print(*re.findall(r"\b(?:p50|p99|within_10ms|timeout|overload|send_lag_p99)=\S+", text))
    return start, start + duration_seconds - start_second


def print_stages(start: float, end: float) -> None:
    data = pathlib.Path("trace").read_bytes()
    rows = [row for row in struct.iter_unpack(">10q", data[: len(data) // 80 * 80]) if start < row[0] / 1e9 < end]
    steps = collections.defaultdict(list)
    for row in rows:
        if row[1] < 0:
            steps[struct.pack(">q", row[2]).decode().strip("\0")].append(-row[1] / 1e6)
    print("steps", *(f"{name}={len(steps[name])}/{sum(steps[name]):.0f}/{max(steps[name]):.0f}" for name in sorted(steps, key=lambda name: -sum(steps[name]))[:10]))
    rows = [row for row in rows if row[1] >= 0]
    sums, longest, periods = collections.Counter(), collections.Counter(), collections.defaultdict(collections.Counter)
    for row in rows:
        times = list(row)
        for index in range(8, 0, -1):
            times[index] = times[index] or times[index + 1]
        spans = [(after - before, name) for before, after, name in zip(times, times[1:], STAGES) if after]
        sums.update({name: nanos for nanos, name in spans})
        if max(times) - times[0] > SLOW_SECONDS * 1e9:
            longest[max(spans)[1]] += 1
            periods[int((times[0] / 1e9 - start) * 10)][max(spans)[1]] += 1
    print("mean us", format_counter(sums, 8, 1e-3 / len(rows)))
    print("slow/10000", format_counter(longest, 6, 1e4 / len(rows)))
    worst = sorted(sorted(periods, key=lambda period: -periods[period].total())[:12])
    print(*(f"{period}:{periods[period].most_common(1)[0][0][:3]}{periods[period].total() * 1000 * (end - start) / len(rows):.0f}" for period in worst))


def print_collections(start: float, end: float) -> None:
    for role in ("gateway", "bidder"):
        lines = [(int(match[1]) / 1e9 - start, match[2]) for match in re.finditer(r"\[(\d+)ns\] (.*)", "".join(file.read_text() for file in directory.glob(role + "-*.gc")))]
        lines = [line for line in lines if 0 < line[0] < end - start]
        pauses = sorted(int(match[1]) / 1e6 for _, text in lines if (match := re.search(r"Total: (\d+) ns", text)))
        cycles = [f"{match[1]}{seconds:.1f}/{match[2]}" for seconds, text in lines if (match := re.search(r"M(a|i)\w+ Collection.* ([\d.]+)s", text))]
        print(role, f"pauses={len(pauses)}/{sum(pauses):.0f}ms", *(f"{millis:.1f}" for millis in pauses[-3:]), *cycles[:5])


def print_threads() -> None:
    runs, ready, sleeping, waits, long_runs, disk_waits, requests = collections.defaultdict(list), {}, {}, [], collections.defaultdict(list), [], []
    switch_pattern = re.compile(r"\[(\d+)\] +([\d.]+): .*prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
    names = {}
    script = subprocess.Popen(f"perf script -i /dev/shm/{directory.name}.perf -F cpu,time,event,trace 2>/dev/null", shell=True, stdout=subprocess.PIPE, text=True)
    for line in script.stdout:
        if "sched_switch" in line and (switch := switch_pattern.match(line.lstrip())):
            cpu, seconds = int(switch[1]), float(switch[2])
            name = names.get(switch[6]) or names.setdefault(switch[6], shorten_name(switch[6]))
            if switch[5][0] == "R":
                ready[switch[4]] = seconds, cpu
            elif switch[3] == "receipt-writer" and switch[5][0] == "D":
                sleeping[switch[4]] = seconds
            if runs[cpu] and seconds - runs[cpu][-1][0] > LONG_SECONDS:
                long_runs[runs[cpu][-1][1]].append(seconds - runs[cpu][-1][0])
            if switch[7] != "0" and (since := ready.pop(switch[7], None)) and seconds - since[0] > LONG_SECONDS / 2:
                waits.append((name, *since, seconds))
            runs[cpu].append((seconds, name))
        elif wakeup := re.search(r"([\d.]+): +sched:sched_wakeup.* pid=(\d+) .*target_cpu=(\d+)", line):
            ready[wakeup[2]] = float(wakeup[1]), int(wakeup[3])
            if since := sleeping.pop(wakeup[2], None):
                disk_waits.append((since, float(wakeup[1])))
        elif request := re.search(r"([\d.]+): +block:block_rq_issue: \S+ (\w+) (\d+) .*\[(.*)\]", line):
            requests.append((float(request[1]), request[2], int(request[3]), shorten_name(request[4])))
    os.remove(f"/dev/shm/{directory.name}.perf")
    usage = collections.Counter()
    for cpu, cpu_runs in runs.items():
        for (before, name), (after, _) in zip(cpu_runs, cpu_runs[1:]):
            usage[name] += (after - before) * (cpu in os.sched_getaffinity(0))
    print("cpu cs", format_counter(usage, 12, 100))
    for victim in ("worker", "gateway", "rwriter", "bidder"):
        holders = collections.Counter()
        for name, start, cpu, end in waits:
            if name == victim:
                first, last = max(0, bisect.bisect(runs[cpu], (start, "~")) - 1), bisect.bisect(runs[cpu], (end, ""))
                for (before, holder), (after, _) in zip(runs[cpu][first:last], runs[cpu][first + 1 : last + 1]):
                    holders[holder] += min(end, after) - max(start, before)
        lengths = long_runs[victim]
        print(victim, f"runs={len(lengths)}/{sum(lengths) * 1000:.0f}/{max(lengths, default=0) * 1000:.0f} waits={holders.total() * 1000:.0f}", format_counter(holders, 5, 1000))
    long_waits = [(start, end) for start, end in disk_waits if end - start > LONG_SECONDS]
    print(f"disk waits={len(disk_waits)}/{sum(end - start for start, end in disk_waits) * 1000:.0f} long={len(long_waits)}/{sum(end - start for start, end in long_waits) * 1000:.0f}")
    for start, end in sorted(long_waits, key=lambda wait: wait[0] - wait[1])[:5]:
        sizes = collections.Counter()
        for _, kind, size, name in requests[bisect.bisect(requests, (start - 0.003,)) : bisect.bisect(requests, (end - 0.0005,))]:
            sizes[f"{name}.{kind}"] += size
        print(f"{(end - start) * 1000:.0f}ms:" + format_counter(sizes, 2, 1 / 1024), end=" ")
    sizes = collections.Counter()
    for _, kind, size, name in requests:
        sizes[f"{name}.{kind}"] += size
    print("\nMiB", format_counter(sizes, 6, 1 / (1 << 20)))


options = " ".join(f"'--node-option={role}:-Xlog:gc,safepoint:file={directory}/{role}-%p.gc:timenanos'" for role in ("gateway", "bidder"))
run_shell(f"STAGE_TRACE={directory}/trace {saltmarsh} cluster up --data-dir cluster --gateways 1 --base-port {base_port} --node-option=gateway:-Xlog:async --node-option=bidder:-Xlog:async {options}")
try:
    period = run_load()
finally:
    shutdown = subprocess.Popen(f"{saltmarsh} cluster down --data-dir cluster >/dev/null 2>&1", shell=True)
print_stages(*period)
print_collections(*period)
print_threads()
shutdown.wait()
shutil.rmtree(directory)
