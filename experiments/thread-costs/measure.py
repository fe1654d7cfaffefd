#!/usr/bin/env python3
"""Loads a fresh cluster at one rate, and prints the CPU time and run-queue wait of each kind of thread. Answers are not verified."""
import argparse
import collections
import json
import re
import shlex
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SALTMARSH = str(ROOT / "bin/saltmarsh")
THREAD_KINDS = {
    "raft": r"JRaft|raft-|Append-Entries", "jit": r"C[12] Compiler", "gc": r"Z[A-Z]|GC Thread|G1|Shenandoah|VM Thread",
    "receipts": r"receipt-(?!writer)", "writer": r"receipt-writer", "worker": r"worker-", "loop": r"(gateway|bidder|wallet)-",
}


def read_thread_times(nodes: list[dict]) -> dict[tuple[str, str], tuple[int, int]]:
    times = {}
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                name = (task / "comm").read_text()
                run_nanos, wait_nanos, _ = map(int, (task / "schedstat").read_text().split())
            except OSError:
                continue
            kind = next((kind for kind, pattern in THREAD_KINDS.items() if re.match(pattern, name)), "other")
            times[f"{node['role'][0]}.{kind}", task.name] = run_nanos, wait_nanos
    return times


def format_costs(before: dict, after: dict, request_count: int) -> str:
    run_micros, wait_micros = collections.Counter(), collections.Counter()
    for key, (run_nanos, wait_nanos) in after.items():
        run_micros[key[0]] += (run_nanos - before.get(key, (0, 0))[0]) / 1e3 / request_count
        wait_micros[key[0]] += (wait_nanos - before.get(key, (0, 0))[1]) / 1e3 / request_count
    costs = [f"{kind}={micros:.1f}/{wait_micros[kind]:.1f}" for kind, micros in run_micros.most_common() if micros >= 0.1]
    return f"total={run_micros.total():.1f} " + " ".join(costs)


def wait_until_second(progress: Path, second: int, load: subprocess.Popen) -> None:
    while load.poll() is None and not re.search(rf"^ *{second}/", progress.read_text(), re.MULTILINE):
        time.sleep(0.05)


def measure_cluster(options: argparse.Namespace, directory: Path) -> None:
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    progress = directory / "progress.txt"
    heap_megabytes = 1500 + options.rate // 20
    load = subprocess.Popen(
        ["env", f"SALTMARSH_JVM_OPTIONS=-Xms{heap_megabytes}m -XX:SoftMaxHeapSize={heap_megabytes * 3 // 4}m",
         "taskset", "-c", options.load_cpus, SALTMARSH, "load", "--data-dir", directory, "--record", directory / "run.record",
         "--rate", str(options.rate), "--duration-seconds", str(options.warmup_seconds + options.seconds + 1),
         "--warmup-seconds", str(options.warmup_seconds), *shlex.split(options.load_options)],
        stdout=subprocess.PIPE, stderr=progress.open("w"), text=True)
    wait_until_second(progress, options.warmup_seconds, load)
    if options.command:
        subprocess.Popen(options.command, shell=True, cwd=directory, stdout=subprocess.DEVNULL)
    before, start_seconds = read_thread_times(nodes), time.monotonic()
    time.sleep(options.seconds)
    costs = format_costs(before, read_thread_times(nodes), round(options.rate * (time.monotonic() - start_seconds)))
    summary = load.communicate()[0]
    print(*re.findall(r"(?:offered|goodput|p50|p99|p99\.9|timeout|overload|budget|unavailable|send_lag_p99)=\S+", summary) or [progress.read_text()[-300:]])
    print(costs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, required=True)
    parser.add_argument("--system-cpus", default="0-7")
    parser.add_argument("--load-cpus", default="8-31")
    parser.add_argument("--warmup-seconds", type=int, default=12)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--cluster-options", default="--gateways 1 --bidders 3")
    parser.add_argument("--load-options", default="--pin-cpus")
    parser.add_argument("--command", help="starts in the cluster's directory when the warm-up ends, such as a profiler or an import")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(dir="/var/tmp")) / "cluster"
    try:
        subprocess.run(["taskset", "-c", options.system_cpus, SALTMARSH, "cluster", "up", "--data-dir", directory,
                        *shlex.split(options.cluster_options)], check=True, stdout=subprocess.DEVNULL)
        measure_cluster(options, directory)
    finally:
        subprocess.run([SALTMARSH, "cluster", "down", "--data-dir", directory], capture_output=True)
        shutil.rmtree(directory.parent)


if __name__ == "__main__":
    main()
