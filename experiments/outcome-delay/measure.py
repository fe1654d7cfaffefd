"""Rotates the variants of probe.patch under one open-loop load, and leaves the cluster in DIRECTORY/data running.

Usage: measure.py PATCHED_CHECKOUT DIRECTORY RATE... The results are in journal/outcome-delay.md.
"""
import json, os, subprocess, sys, time, urllib.request
from pathlib import Path

SALTMARSH, DIRECTORY = sys.argv[1] + "/bin/saltmarsh", Path(sys.argv[2])
VARIANTS = ["base", "sync", "bidder", "bidder-500us", "file"]
PERIOD_SECONDS, ROUND_COUNT, WARM_UP_SECONDS = 4, 3, 20


def set_variant(variant):
    (DIRECTORY / "next").write_text(variant)
    os.replace(DIRECTORY / "next", DIRECTORY / "variant")


def read_cpu_micros(role):
    pids = [node["pid"] for node in manifest["nodes"] if node["role"] == role]
    return sum(int(field) for pid in pids for field in Path(f"/proc/{pid}/stat").read_text().split()[13:15]) * 1e4


def read_counters():
    request = urllib.request.Request(gateway["http_url"] + "/metrics",
                                     headers={"Authorization": "Bearer " + manifest["admin_token"]})
    lines = urllib.request.urlopen(request).read().decode().splitlines()
    names = ["request_duration_seconds_count", "request_duration_seconds_sum", "timeouts_total"]
    return [sum(float(line.split()[-1]) for line in lines if line.startswith("saltmarsh_gateway_" + name))
            for name in names] + [read_cpu_micros("gateway"), read_cpu_micros("bidder")]


DIRECTORY.mkdir(exist_ok=True)
set_variant("warm-up")
subprocess.run([SALTMARSH, "cluster", "up", "--data-dir", DIRECTORY / "data", "--gateways", "1", "--bidders", "2",
                "--base-port", "12000", f"--node-option=gateway:-DoutcomeDirectory={DIRECTORY}"], check=True)
manifest = json.loads((DIRECTORY / "data/cluster.json").read_text())
gateway = next(node for node in manifest["nodes"] if node["role"] == "gateway")
for rate in sys.argv[3:]:
    duration_seconds = WARM_UP_SECONDS + len(VARIANTS) * ROUND_COUNT * (PERIOD_SECONDS + 0.7) + 3
    load = subprocess.Popen([SALTMARSH, "load", "--data-dir", DIRECTORY / "data", "--rate", rate, "--campaigns", "2000",
                             "--duration-seconds", str(int(duration_seconds))], stdout=subprocess.DEVNULL)
    time.sleep(WARM_UP_SECONDS)
    for variant in VARIANTS * ROUND_COUNT:
        set_variant(variant)
        time.sleep(0.2)
        start_counters = read_counters()
        time.sleep(PERIOD_SECONDS)
        count, seconds, timeouts, gateway_micros, bidder_micros = (
            end - start for end, start in zip(read_counters(), start_counters))
        set_variant("gap")
        time.sleep(0.4)
        log_lines = (DIRECTORY / "data/logs/gateway-0.log").read_text().splitlines()
        waits = [line for line in log_lines if line.startswith(f"OUTCOMES {variant} ")][-1].split()[2:]
        print(rate, variant, f"requests={count:.0f} timeouts={timeouts:.0f} latency_us={seconds / count * 1e6:.0f}",
              f"gateway_cpu_us={gateway_micros / count:.1f} bidder_cpu_us={bidder_micros / count:.1f}",
              "bids,log_mean,log_p99,bidder_mean,bidder_p99,first_mean,first_p99,batches_per_s,syncs_per_s,writes_per_s=" + ",".join(waits), flush=True)
    load.wait()
