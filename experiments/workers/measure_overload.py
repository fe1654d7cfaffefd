#!/usr/bin/env python3
"""Prints goodput in thousands a second at rates around the peak and above it, in about a minute on 32 idle CPUs.

Answers are not verified. It needs a built checkout, gcc and wrk.
"""

import os

import measure
import measure_targets


def main() -> None:
    parser = measure.create_parser()
    parser.description = __doc__
    parser.add_argument("--peak-rates", type=int, nargs="+", default=[140_000, 170_000, 200_000])
    parser.add_argument("--overload-rates", type=int, nargs="+", default=[300_000, 375_000, 450_000])
    parser.add_argument("--client-round-micros", nargs="+", default=["0"], help="see client.c")
    parser.add_argument("--skip-bare", action="store_true", help="do not measure the possible goodput")
    parser.set_defaults(client_threads=12, connections=4000)
    options = parser.parse_args()
    with measure.start_cluster(options) as manifest:
        measure_targets.warm_up(options.peak_rates[0], options, manifest)
        for round_micros in options.client_round_micros:
            print(f"client_round_micros={round_micros}")
            os.environ["CLIENT_ROUND_MICROS"] = round_micros
            peak = max(report_window(f"{rate}/1.5", options, manifest) for rate in options.peak_rates)
            for rate in options.overload_rates:
                report_window(f"{rate}/2", options, manifest)
            if not options.skip_bare:
                bare_micros = measure_targets.measure_bare_micros(options.overload_rates[1], options)
                print(f"bare_us={bare_micros:.1f} possible=" + "/".join(
                    f"{measure_targets.compute_possible_goodput(peak, rate, bare_micros, options) / 1000:.0f}" for rate in options.overload_rates))
        report_window(f"wrk -c {options.connections}/2", options, manifest)


def report_window(step: str, options, manifest: dict) -> float:
    figures = measure.run_step(step, options, manifest)
    goodput = measure_targets.get_goodput(figures)
    print(f"{step.split('/')[0]}: {goodput / 1000:.0f}",
          *(f"{name}={figures[name]:.3g}" for name in ("timeout", "p99", "worker_us", "total_us", "client_busy") if name in figures), flush=True)
    return goodput


if __name__ == "__main__":
    main()
