#!/usr/bin/env python3
"""Loads a local cluster with client.c, and prints each step's goodput, latency and CPU time by thread.

A step is RATE, RATE/SECONDS, or RATE/SECONDS/PROFILER_OPTIONS, which also profiles the gateway with async-profiler.
In place of RATE, "wrk OPTIONS" replays the same requests in a closed loop, and "h2load OPTIONS" repeats the first.
A step that starts with "!" is a shell command.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
JAVA_BIN = Path(subprocess.check_output([DIRECTORY / "../../bin/find-jdk"], text=True).strip()) / "bin"
THREAD_GROUPS = {"worker": "worker", "gateway": "cell", "receipt-writer": "log", "Z": "gc", "C[12] ": "jit"}


def read_thread_times(nodes: list[dict]) -> collections.Counter:
    """Returns the CPU nanoseconds of each group of threads, and the run-queue wait of some."""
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
    return times


def read_counters(gateway: dict, manifest: dict) -> collections.Counter:
    """Returns the gateway's bids, and its timeouts by stage."""
    request = urllib.request.Request(gateway["http_url"] + "/metrics", headers={"Authorization": "Bearer " + manifest["admin_token"]})
    metrics = urllib.request.urlopen(request, context=ssl._create_unverified_context()).read().decode()
    counters = collections.Counter({stage: float(count) for stage, count in re.findall(r'timeouts_total\{stage="(\w+)"} (\S+)', metrics)})
    counters["bids"] = sum(map(float, re.findall(r"^saltmarsh_gateway_bids_total\S* (\S+)", metrics, re.MULTILINE)))
    return counters


def run_client(rate: str, seconds: str, urls: list[str], options: argparse.Namespace, token: str) -> str:
    """Runs h2load or wrk if `rate` starts with that name, and client.c otherwise. Only client.c uses all `urls`."""
    url = urls[0]
    prefix = ["taskset", "-c", options.client_cpus]
    requests = options.directory / "requests.ndjson"
    thread_count = str(options.client_threads)
    if rate.isdigit():
        return subprocess.check_output(
            [*prefix, options.directory / "client", ",".join(url.rsplit(":", 1)[1] for url in urls), token, requests, rate, seconds,
             str(options.connections), thread_count], text=True)
    arguments = [*prefix, *rate.split(), "-t", thread_count, "-H", "Authorization: Bearer " + token, "-H", "Content-Type: application/json"]
    if rate.startswith("wrk"):
        output = subprocess.check_output(
            [*arguments, "-d", seconds, "-s", DIRECTORY / "replay.lua", url + "/openrtb2/bid", "--", requests], text=True)
        return output.splitlines()[-1]
    body = options.directory / "body.json"
    body.write_text(requests.open().readline())
    output = subprocess.check_output([*arguments, "-D", seconds, "-d", body, url + "/openrtb2/bid"], text=True)
    return "answers=" + re.search(r"([0-9]+)[.0-9]* req/s", output)[1]


def run_step(step: str, options: argparse.Namespace, manifest: dict) -> dict[str, float]:
    """Returns the client's figures, the first gateway's counters per second, and the microseconds per answer of each thread group."""
    if step.startswith("!"):
        subprocess.run(step[1:], shell=True, check=True)
        return {}
    rate, seconds, profile = (step.split("/", 2) + ["", ""])[:3]
    seconds = seconds or "5"
    gateway = next(node for node in manifest["nodes"] if node["role"] == "gateway")
    load_agent = [JAVA_BIN / "jcmd", str(gateway["pid"]), "JVMTI.agent_load", os.environ.get("ASYNC_PROFILER", "")]
    if profile:
        subprocess.run([*load_agent, f'"start,threads,{profile}"'], stdout=subprocess.DEVNULL)
    counters = read_counters(gateway, manifest)
    before = read_thread_times(manifest["nodes"])
    urls = [node["http_url"] for node in manifest["nodes"] if node["role"] == "gateway"]
    result = run_client(rate, seconds, urls, options, manifest["bid_token"])
    times = read_thread_times(manifest["nodes"]) - before
    if profile:
        subprocess.run([*load_agent, f'"stop,collapsed,threads,file={options.directory}/profile.txt"'], stdout=subprocess.DEVNULL)
    answer_count = int(re.search(r"answers=(\d+)", result)[1]) * float(seconds)
    counters = read_counters(gateway, manifest) - counters
    figures = {name: float(value) for name, value in re.findall(r"([\w.]+)=([0-9.]+)", result)}
    figures |= {name if name == "bids" else f"{name}_timeouts": count / float(seconds) for name, count in counters.items()}
    return figures | {f"{group}_us": nanos / answer_count / 1000 for group, nanos in sorted(times.items())}


def restart_with_https(gateway: dict, directory: Path) -> None:
    """`cluster up` waits for readiness over plain HTTP, so the certificate is added afterwards."""
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-subj", "/CN=gateway",
         "-keyout", directory / "key.pem", "-out", directory / "certificate.pem"], check=True, capture_output=True)
    cpus = os.sched_getaffinity(gateway["pid"])
    os.kill(gateway["pid"], signal.SIGTERM)
    time.sleep(4)
    gateway["pid"] = subprocess.Popen(
        [*gateway["command"], f"--https-certificate={directory}/certificate.pem", f"--https-key={directory}/key.pem"],
        preexec_fn=lambda: os.sched_setaffinity(0, cpus), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).pid
    gateway["http_url"] = gateway["http_url"].replace("http:", "https:")
    time.sleep(10)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp/saltmarsh-workers"), help="for the cluster and the generated files")
    parser.add_argument("--root", type=Path, default=DIRECTORY.parent.parent, help="the checkout to measure")
    parser.add_argument("--system-cpus", default="0-7")
    parser.add_argument("--client-cpus", default="8-31")
    parser.add_argument("--client-threads", type=int, default=1)
    parser.add_argument("--connections", type=int, default=1000)
    parser.add_argument("--base-port", default="7400")
    parser.add_argument("--https", action="store_true", help="only for wrk and h2load")
    parser.add_argument("--node-option", action="append", default=[])
    parser.add_argument("--gateways", type=int, default=1)
    return parser


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[dict]:
    """Yields the manifest of a new cluster that has the workload's campaigns."""
    options.directory.mkdir(exist_ok=True)
    subprocess.run(["gcc", "-O2", "-o", options.directory / "client", DIRECTORY / "client.c", "-lm"], check=True)
    if not (options.directory / "requests.ndjson").exists():
        subprocess.run([JAVA_BIN / "java", "-cp", options.root / "system/target/saltmarsh.jar", DIRECTORY / "WriteWorkload.java", options.directory], check=True)
    cluster = [options.root / "bin/saltmarsh", "cluster"]
    data_directory = options.directory / "cluster"
    shutil.rmtree(data_directory, ignore_errors=True)
    try:
        subprocess.run(
            ["taskset", "-c", options.system_cpus, *cluster, "up", "--data-dir", data_directory, f"--gateways={options.gateways}",
             "--base-port", options.base_port,
             *(f"--node-option={option}" for option in options.node_option)],
            check=True, capture_output=True)
        manifest = json.loads((data_directory / "cluster.json").read_text())
        wallet = next(node for node in manifest["nodes"] if node["role"] == "wallet")
        urllib.request.urlopen(urllib.request.Request(
            wallet["http_url"] + "/v1/campaigns:import", (options.directory / "campaigns.ndjson").read_bytes(),
            {"Authorization": "Bearer " + manifest["admin_token"], "Content-Type": "application/x-ndjson"})).read()
        if options.https:
            restart_with_https(next(node for node in manifest["nodes"] if node["role"] == "gateway"), options.directory)
        os.environ["GATEWAY_PID"] = str(next(node for node in manifest["nodes"] if node["role"] == "gateway")["pid"])
        yield manifest
    finally:
        subprocess.run([*cluster, "down", "--data-dir", data_directory], capture_output=True)


def main() -> None:
    parser = create_parser()
    parser.add_argument("steps", nargs="+")
    options = parser.parse_args()
    with start_cluster(options) as manifest:
        for step in options.steps:
            if figures := run_step(step, options, manifest):
                print(step.split("/")[0], *(f"{name}={round(value, 2):g}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
