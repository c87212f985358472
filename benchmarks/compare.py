#!/usr/bin/env python3
"""Runs experiments, and prints Markdown tables. See docs/internals/benchmark-scripts.md.

The variants of an experiment alternate within each round. A cell is the median over the rounds,
followed by the worst round in parentheses.
"""

import argparse
import dataclasses
import json
from contextlib import ExitStack
from pathlib import Path

from catalog import (
    CPU_PER_CALL,
    EXPERIMENTS,
    GET_RATE,
    HEADLINE_EXPERIMENTS,
    TAIL_METRICS,
    BenchVariant,
    compare_arguments,
)
from experiment import Experiment, Metric, Results, Variants, run_rounds
from runner import format_number


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "experiments",
        nargs="*",
        help=f"any of {', '.join(EXPERIMENTS)}; default: the first {len(HEADLINE_EXPERIMENTS)}",
    )
    parser.add_argument("--rounds", type=int, choices=range(1, 100), metavar="N", default=3)
    parser.add_argument("--only", action="append", metavar="VARIANT", help="skip other variants")
    parser.add_argument(
        "--baseline",
        type=Path,
        metavar="EXECUTABLE",
        help="repeat each stripecache variant that has its own cluster with this program",
    )
    parser.add_argument("--output", type=Path, help="write every report to this JSON file")
    parser.add_argument("--series", action="store_true", help="also print input for plot.py")
    custom = parser.add_argument_group("a custom experiment")
    custom.add_argument("--variant", action="append", metavar="NAME=BENCH_ARGUMENTS")
    custom.add_argument("--common", default="", metavar="BENCH_ARGUMENTS")
    custom.add_argument("--metrics", metavar="PATH,...", help="columns, such as get.call.p50_ms")
    options = parser.parse_args()
    if unknown_names := set(options.experiments) - EXPERIMENTS.keys():
        parser.error(f"unknown experiments: {', '.join(unknown_names)}")
    return options


def select_experiments(options: argparse.Namespace) -> dict[str, Experiment]:
    experiments = {name: EXPERIMENTS[name] for name in options.experiments}
    if options.variant:
        arguments = dict(text.partition("=")[::2] for text in options.variant)
        experiments["custom"] = Experiment(
            compare_arguments(options.common, arguments), [GET_RATE, CPU_PER_CALL, *TAIL_METRICS]
        )
    if options.metrics:
        for experiment in experiments.values():
            experiment.metrics = [
                Metric(path, path, is_higher_better=path.endswith("bytes_per_second"))
                for path in options.metrics.split(",")
            ]
    return experiments or HEADLINE_EXPERIMENTS


def select_variants(variants: Variants, options: argparse.Namespace) -> Variants:
    selected: Variants = {}
    for name, variant in variants.items():
        if options.only and name not in options.only:
            continue
        selected[name] = variant
        if options.baseline and isinstance(variant, BenchVariant) and not variant.is_peer():
            # The bench of the `baseline` tag always uses one client process.
            selected[f"{name}, 1 process"] = BenchVariant(f"{variant.arguments} --processes=1")
            selected[f"baseline {name}"] = dataclasses.replace(variant, executable=options.baseline)
    return selected


def run_experiment(name: str, experiment: Experiment, options: argparse.Namespace) -> Results:
    with ExitStack() as stack:
        variants = select_variants(experiment.create_variants(stack), options)
        return run_rounds(name, variants, options.rounds)


def format_series(name: str, results: Results) -> str:
    """Returns the latencies of each variant's median round, by second and by percentile."""
    lines = []
    for variant_name, reports in results.items():
        if "curve" not in reports[0]["get"]:
            continue
        gets = sorted((report["get"] for report in reports), key=lambda get: get["p99_ms"])
        get = gets[len(gets) // 2]
        by_second = ",".join(format_number(window["p99_ms"]) for window in get["windows"])
        by_percentile = ",".join(format_number(point["latency_ms"]) for point in get["curve"])
        lines.append(f"series;{name};{variant_name};{by_second};{by_percentile}")
    return "\n".join(lines)


def main() -> None:
    options = parse_options()
    all_results: dict[str, Results] = {}
    sections = []
    try:
        for name, experiment in select_experiments(options).items():
            results = all_results[name] = run_experiment(name, experiment, options)
            if options.output:
                options.output.write_text(json.dumps(all_results))
            if options.series:
                sections.append(format_series(name, results))
            sections.append(experiment.format_results(name, results))
    finally:
        print("\n\n".join(sections))


if __name__ == "__main__":
    main()
