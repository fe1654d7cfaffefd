#!/usr/bin/env python3
"""Counts the requests that a new bidder with a pricer loses in its first seconds. See journal/cold-pricer.md.

The bidder has the last of this process's CPUs, and gets all requests of a warm gateway once it is ready. Each variant is a string of
options for it, optionally with a leading launcher=PATH of another build.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SALTMARSH = str(ROOT / "bin/saltmarsh")
SAMPLE_SECONDS = [1, 2, 3, 6, 9]


def read_text(url: str, token: str, method: str = "GET") -> str:
    try:
        with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"}, method=method)) as reply:
            return reply.read().decode() or "ok"
    except (urllib.error.URLError, ConnectionError):
        return ""


def change_pricer(manifest: dict, method: str, query: str) -> None:
    url = next(node["http_url"] for node in manifest["nodes"] if node["role"] == "wallet") + "/v1/pricer"
    version = json.loads(read_text(url, manifest["admin_token"]))["version"]
    if not read_text(f"{url}?expected_version={version}{query}", manifest["admin_token"], method):
        raise RuntimeError(f"{method} {url} failed")


def read_compiler_seconds(pid: int) -> float:
    tasks = [task for task in Path(f"/proc/{pid}/task").iterdir() if "Compiler" in (task / "comm").read_text()]
    return round(sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9, 1)


def count_lost_requests(manifest: dict) -> int:
    url = next(node["http_url"] for node in manifest["nodes"] if node["role"] == "gateway")
    metrics = read_text(url + "/metrics", manifest["admin_token"])
    return int(sum(map(float, re.findall(r'(?m)^saltmarsh_gateway_no_bids_total\{reason="(?:timeout|overload)"\} (\S+)', metrics))))


def measure_start(directory: Path, manifest: dict, variant: str, cpu: int, base_port: int) -> str:
    options = variant.split()
    launcher = options.pop(0).removeprefix("launcher=") if variant.startswith("launcher=") else SALTMARSH
    command = ["taskset", "-c", str(cpu), launcher, "bidder", "--name=cold", f"--data-dir={directory}/cold",
               f"--secrets-dir={directory}/cluster/secrets", f"--http-port={base_port + 90}", f"--wallets=127.0.0.1:{base_port + 1}",
               f"--pricer={ROOT}/system/target/pricers/cpu-pricer.jar", *options]
    start_time = time.monotonic()
    with (directory / "cold.log").open("a") as log, subprocess.Popen(command, stdout=log, stderr=log) as bidder:
        while not read_text(f"http://127.0.0.1:{base_port + 90}/readyz", ""):
            if bidder.poll() is not None:
                raise RuntimeError((directory / "cold.log").read_text())
            time.sleep(0.05)
        ready_time = time.monotonic()
        counts = [count_lost_requests(manifest)]
        compiler_seconds = [read_compiler_seconds(bidder.pid)]
        change_pricer(manifest, "PUT", "&name=cpu")
        for second in SAMPLE_SECONDS:
            time.sleep(max(0, ready_time + second - time.monotonic()))
            counts.append(count_lost_requests(manifest))
            compiler_seconds.append(read_compiler_seconds(bidder.pid))
        change_pricer(manifest, "DELETE", "")
        bidder.terminate()
    return f"ready_s={ready_time - start_time:.1f} lost by second {SAMPLE_SECONDS}: {[count - counts[0] for count in counts[1:]]} compiler_s={compiler_seconds}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--rate", type=int, default=1800)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("variants", nargs="+")
    options = parser.parse_args()
    *other_cpus, cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cpus)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        data_option = f"--data-dir={directory}/cluster"
        subprocess.run([SALTMARSH, "cluster", "up", data_option, "--wallets=1", "--bidders=1", f"--base-port={options.base_port}"],
                       check=True, capture_output=True)
        manifest = json.loads((directory / "cluster/cluster.json").read_text())
        load = subprocess.Popen([SALTMARSH, "load", data_option, f"--rate={options.rate}", "--campaigns=2000", "--duration-seconds=600",
                                 f"--record={directory}/run.record"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            time.sleep(25)
            for variant in options.variants * options.rounds:
                print(f"{variant!r:40}", measure_start(directory, manifest, variant, cpu, options.base_port), flush=True)
        finally:
            load.kill()
            subprocess.run([SALTMARSH, "cluster", "down", data_option], check=True, capture_output=True)


if __name__ == "__main__":
    main()
