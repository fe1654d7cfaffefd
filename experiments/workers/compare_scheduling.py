#!/usr/bin/env python3
"""Alternates the workers' time slice within one cluster, and prints each variant's goodput in thousands a second."""

import ctypes
import statistics
import struct
from pathlib import Path

import measure

SCHED_SETATTR_X86_64 = 314
SCHED_OTHER, SCHED_BATCH = 0, 3
VARIANTS = {"0.7ms": (SCHED_OTHER, 700_000), "3ms": (SCHED_OTHER, 3_000_000), "3ms,batch": (SCHED_BATCH, 3_000_000)}


def set_worker_scheduling(pid: int, policy: int, slice_nanos: int) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        if task.exists() and (task / "comm").read_text().startswith("worker"):
            attributes = struct.pack("IIQiIQQQ", 48, policy, 0, 0, 0, slice_nanos, 0, 0)
            if ctypes.CDLL(None).syscall(SCHED_SETATTR_X86_64, int(task.name), attributes, 0):
                raise OSError(f"sched_setattr failed for thread_id={task.name}")


def main() -> None:
    parser = measure.create_parser()
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("rates", type=int, nargs="+")
    options = parser.parse_args()
    with measure.start_cluster(options) as manifest:
        pid = next(node["pid"] for node in manifest["nodes"] if node["role"] == "gateway")
        measure.run_step(f"{options.rates[0] // 3}/4", options, manifest)
        measure.run_step(f"{options.rates[0]}/14", options, manifest)
        windows = {}
        for _ in range(options.rounds):
            for rate in options.rates:
                for name, variant in VARIANTS.items():
                    set_worker_scheduling(pid, *variant)
                    windows.setdefault((rate, name), []).append(measure.run_step(f"{rate}/1", options, manifest))
        for (rate, name), figures in windows.items():
            print(rate, name, "/".join(f"{window['goodput'] / 1000:.0f}" for window in figures),
                  *(f"{key}={statistics.median(window[key] for window in figures):.4g}" for key in ("goodput", "timeout", "p99", "worker_us", "cell_wait_us", "log_wait_us")))


if __name__ == "__main__":
    main()
