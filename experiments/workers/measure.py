#!/usr/bin/env python3
"""Loads one gateway with client.c, and prints each step's goodput, latency and CPU time by thread.

A step is RATE, RATE/SECONDS, or RATE/SECONDS/PROFILER_OPTIONS, which also profiles the gateway with async-profiler.
A step NAME=VALUE writes that line to the file that the JVM option -Dsaltmarsh.knobs names, for experimental builds.
"""

import argparse
import collections
import json
import os
import re
import shutil
import subprocess
import urllib.request
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
JAVA_BIN = Path(subprocess.check_output([DIRECTORY / "../../bin/find-jdk"], text=True).strip()) / "bin"
THREAD_GROUPS = {"worker": "worker", "gateway": "cell", "receipt-writer": "log", "Z": "gc", "C[12] ": "jit"}


def read_thread_times(nodes: list[dict]) -> collections.Counter:
    """Returns the CPU nanoseconds of each group of threads, and the run-queue wait and time slices of some."""
    times = collections.Counter()
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                name, statistics = (task / "comm").read_text(), (task / "schedstat").read_text().split()
            except OSError:
                continue
            group = node["role"]
            if group == "gateway":
                group = next((value for key, value in THREAD_GROUPS.items() if re.match(key, name)), "other")
            times[group] += int(statistics[0])
            times["total"] += int(statistics[0])
            if group in ("worker", "cell", "log"):
                times[f"{group}_wait"] += int(statistics[1])
                times[f"{group}_slices"] += int(statistics[2]) * 1000
    return times


def run_step(step: str, options: argparse.Namespace, manifest: dict) -> None:
    if "=" in step.split("/")[0]:
        with open(options.directory / "knobs", "a") as knobs:
            print(step.replace(",", "\n"), file=knobs)
        print(step)
        return
    rate, seconds, profile = (step.split("/", 2) + ["", ""])[:3]
    seconds = seconds or "5"
    gateway = next(node for node in manifest["nodes"] if node["role"] == "gateway")
    load_agent = [JAVA_BIN / "jcmd", str(gateway["pid"]), "JVMTI.agent_load", os.environ.get("ASYNC_PROFILER", "")]
    if profile:
        subprocess.run([*load_agent, f'"start,{profile}"'], stdout=subprocess.DEVNULL)
    before = read_thread_times(manifest["nodes"])
    result = subprocess.check_output(
        ["taskset", "-c", options.client_cpus, options.directory / "client", gateway["http_url"].rsplit(":", 1)[1],
         manifest["bid_token"], options.directory / "requests.ndjson", rate, seconds, str(options.connections),
         str(options.client_threads)], text=True)
    times = read_thread_times(manifest["nodes"]) - before
    if profile:
        subprocess.run([*load_agent, f'"stop,collapsed,threads,file={options.directory}/profile.txt"'], stdout=subprocess.DEVNULL)
    answer_count = int(re.search(r"answers=(\d+)", result)[1]) * float(seconds)
    print(rate, result.strip(), "|", *(f"{group}={nanos / answer_count / 1000:.3g}" for group, nanos in sorted(times.items())), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for the cluster and the generated files")
    parser.add_argument("--root", type=Path, default=DIRECTORY.parent.parent, help="the checkout to measure")
    parser.add_argument("--system-cpus", required=True)
    parser.add_argument("--client-cpus", required=True)
    parser.add_argument("--client-threads", type=int, default=1)
    parser.add_argument("--connections", type=int, default=1000)
    parser.add_argument("--base-port", default="7400")
    parser.add_argument("--node-option", action="append", default=[])
    parser.add_argument("steps", nargs="+")
    options = parser.parse_args()
    options.directory.mkdir(exist_ok=True)
    (options.directory / "knobs").write_text("")
    subprocess.run(["gcc", "-O2", "-o", options.directory / "client", DIRECTORY / "client.c", "-lm"], check=True)
    if not (options.directory / "requests.ndjson").exists():
        subprocess.run([JAVA_BIN / "java", "-cp", options.root / "system/target/saltmarsh.jar", DIRECTORY / "WriteWorkload.java", options.directory], check=True)
    cluster = [options.root / "bin/saltmarsh", "cluster"]
    data_directory = options.directory / "cluster"
    shutil.rmtree(data_directory, ignore_errors=True)
    try:
        subprocess.run(
            ["taskset", "-c", options.system_cpus, *cluster, "up", "--data-dir", data_directory, "--gateways=1", "--bidders=3",
             "--base-port", options.base_port, f"--node-option=gateway:-Dsaltmarsh.knobs={options.directory}/knobs",
             *(f"--node-option={option}" for option in options.node_option)],
            check=True, capture_output=True)
        manifest = json.loads((data_directory / "cluster.json").read_text())
        wallet = next(node for node in manifest["nodes"] if node["role"] == "wallet")
        urllib.request.urlopen(urllib.request.Request(
            wallet["http_url"] + "/v1/campaigns:import", (options.directory / "campaigns.ndjson").read_bytes(),
            {"Authorization": "Bearer " + manifest["admin_token"], "Content-Type": "application/x-ndjson"})).read()
        for step in options.steps:
            run_step(step, options, manifest)
    finally:
        subprocess.run([*cluster, "down", "--data-dir", data_directory], capture_output=True)


if __name__ == "__main__":
    main()
