#!/usr/bin/env python3
"""Measures a gateway's peak, its overload, HTTPS, HTTP/2 and a whole machine, in about 5 minutes on 32 idle CPUs.

It needs a built checkout, gcc, wrk and h2load. Goodput is in thousands a second, one figure for each
window. The other figures are medians. Answers are not verified.
"""

import argparse
import re
import statistics
import subprocess
import time

import measure

ROUND_COUNT = 3


def report_steps(label: str, steps: list[str], options: argparse.Namespace, manifest: dict, round_count: int = ROUND_COUNT) -> float:
    """Runs `steps` in turn, prints the one with the highest median goodput, and returns that."""
    rounds = [[measure.run_step(step, options, manifest) for step in steps] for _ in range(round_count)]
    windows_by_step = dict(zip(steps, zip(*rounds)))
    step = max(steps, key=lambda step: statistics.median(map(get_goodput, windows_by_step[step])))
    windows = windows_by_step[step]
    print(f"{label} ({step.split('/')[0]}):", "/".join(f"{get_goodput(window) / 1000:.0f}" for window in windows),
          *(f"{name}={statistics.median(window[name] for window in windows):.4g}"
            for name in ("good", "p99", "worker_us", "total_us") if name in windows[0]), flush=True)
    return statistics.median(map(get_goodput, windows))


def get_goodput(figures: dict[str, float]) -> float:
    """wrk and h2load cannot time each good answer, but the gateway writes no bid after its deadline."""
    return figures.get("goodput", figures.get("bids_and_no_matches", figures.get("bids", 0)))


def measure_bare_micros(rate: int, options: argparse.Namespace) -> float:
    """Returns the CPU time of a bare read and write, with a server on each of the system's CPUs."""
    program = options.directory / "socket_variants"
    subprocess.run(["gcc", "-O2", "-o", program, measure.DIRECTORY / "socket_variants.c"], check=True)
    ports = [int(options.base_port) + 100 + index for index in range(count_cpus(options.system_cpus))]
    servers = [subprocess.Popen(["timeout", "20", "taskset", "-c", options.system_cpus, program, str(port), "500", "-"],
                                stdout=subprocess.PIPE, text=True) for port in ports]
    time.sleep(0.2)
    measure.run_client(str(rate), "1.5", [f"http://127.0.0.1:{port}" for port in ports], options, "token")
    return statistics.mean(float(re.search(r"cpu_micros=(\S+)", server.communicate()[0])[1]) for server in servers)


def count_cpus(cpus: str) -> int:
    return int(subprocess.check_output(["taskset", "-c", cpus, "nproc"]))


def compute_possible_goodput(peak: float, rate: int, bare_micros: float, options: argparse.Namespace) -> float:
    """The CPUs are divided between answers at the peak's cost and refusals at the bare cost."""
    cpu_micros = count_cpus(options.system_cpus) * 1e6
    return max(1, (cpu_micros - rate * bare_micros) / (cpu_micros / peak - bare_micros))


def report_overload(peak: float, options: argparse.Namespace, manifest: dict) -> None:
    for multiple in (2, 3):
        rate = round(multiple * peak)
        goodput = report_steps(f"{multiple} times the peak", [f"{rate}/2"], options, manifest)
        bare_micros = measure_bare_micros(rate, options)
        possible = compute_possible_goodput(peak, rate, bare_micros, options)
        print(f"  bare_us={bare_micros:.1f} possible={possible / 1000:.0f} reached={goodput / possible:.0%}", flush=True)
    report_steps("closed loop", [f"wrk -c {options.connections}/2"], options, manifest, 2)


def report_generator(rate: int, options: argparse.Namespace) -> None:
    output = subprocess.run(
        ["taskset", "-c", options.client_cpus, options.root / "bin/saltmarsh", "load", "--data-dir", options.directory / "cluster",
         "--record", options.directory / "cluster/run.record", "--rate", str(rate), "--duration-seconds", "13", "--warmup-seconds", "9"],
        capture_output=True, text=True).stdout
    print("saltmarsh load:", *re.findall(r"\b(?:offered|goodput|p99|send_lag_p99)=\S+", output), flush=True)


def warm_up(rate: int, options: argparse.Namespace, manifest: dict) -> None:
    measure.run_step(f"{rate // 3}/3", options, manifest)
    measure.run_step(f"{rate}/10", options, manifest)


def main() -> None:
    parser = measure.create_parser()
    parser.description = __doc__
    parser.add_argument("--expected-peak", type=int, default=150_000, help="the middle of the offered rates")
    parser.add_argument("--machine-cpus", default="0-31")
    parser.add_argument("--machine-rate", type=int, default=250_000)
    parser.set_defaults(client_threads=8, connections=4000)
    options = parser.parse_args()
    # A closed loop is at its peak when the requests in flight take about half of the deadline.
    concurrency = options.expected_peak // 200
    wrk_steps = [f"wrk -c {concurrency}/2"]
    http2_step = f"h2load -c {concurrency // 16} -m 16"
    with measure.start_cluster(options) as manifest:
        warm_up(options.expected_peak * 2 // 3, options, manifest)
        peak = report_steps("peak", [f"{options.expected_peak * percent // 100}/1.5" for percent in (85, 100, 115)], options, manifest)
        report_steps("peak", wrk_steps, options, manifest, 2)
        report_overload(peak, options, manifest)
        measure.run_step(http2_step + "/6", options, manifest)
        for label, step in (("HTTP/1.1", f"h2load --h1 -c {concurrency}"), ("HTTP/2", http2_step), ("HTTP/2", f"h2load -c {concurrency}")):
            report_steps(label + ", one body", [step + "/2"], options, manifest, 2)
        report_generator(round(peak * 1.05), options)
    options.https = True
    with measure.start_cluster(options) as manifest:
        measure.run_step(f"wrk -c {concurrency // 2}/10", options, manifest)
        report_steps("HTTPS", wrk_steps, options, manifest, 2)
    options.https = False
    options.system_cpus = options.client_cpus = options.machine_cpus
    for options.gateways in (1, 2):
        with measure.start_cluster(options) as manifest:
            warm_up(options.machine_rate, options, manifest)
            report_steps(f"whole machine, gateways={options.gateways}", [f"{options.machine_rate}/2"], options, manifest)


if __name__ == "__main__":
    main()
