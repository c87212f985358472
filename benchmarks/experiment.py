"""The description of an experiment, its rounds, and the tables of its results."""

import os
import statistics
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from runner import Report, format_median_and_worst, format_table

MAX_STOLEN_CORES = 1

# A variant runs once for each seed.
Variant = Callable[[int], Report]
Variants = dict[str, Variant]
# The reports of each variant, indexed by round.
Results = dict[str, list[Report]]


def read_steal_seconds() -> float:
    """Returns the time for which a hypervisor has kept this machine's cores waiting."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def measure_variant(run_variant: Variant, seed: int) -> Report:
    start_time = time.monotonic()
    initial_steal_seconds = read_steal_seconds()
    report = run_variant(seed)
    report["run_seconds"] = time.monotonic() - start_time
    report["stolen_cores"] = (read_steal_seconds() - initial_steal_seconds) / report["run_seconds"]
    return report


def run_rounds(
    name: str, variants: Variants, round_count: int, first_seed: int = 1, max_repeat_count: int = 0
) -> Results:
    """Alternates the variants, and prints progress to standard error.

    In each round, up to `max_repeat_count` runs with more than MAX_STOLEN_CORES are repeated. The
    run with less steal time counts, and has the other as its field `discarded_run`.
    """
    results: Results = {variant_name: [] for variant_name in variants}
    for seed in range(first_seed, first_seed + round_count):
        reports = {}
        for variant_name, run_variant in variants.items():
            reports[variant_name] = measure_variant(run_variant, seed)
            seconds = reports[variant_name]["run_seconds"]
            print(f"{name}, round {seed}, {variant_name}: {seconds:.0f} s", file=sys.stderr)
        by_steal = sorted(variants, key=lambda key: reports[key]["stolen_cores"], reverse=True)
        for variant_name in by_steal[:max_repeat_count]:
            if reports[variant_name]["stolen_cores"] > MAX_STOLEN_CORES:
                runs = [reports[variant_name], measure_variant(variants[variant_name], seed)]
                kept, discarded = sorted(runs, key=lambda run: run["stolen_cores"])
                reports[variant_name] = kept | {"discarded_run": discarded}
        for variant_name, report in reports.items():
            results[variant_name].append(report)
    return results


@dataclass
class Metric:
    label: str
    path: str  # Fields of a report, such as "get.p99_ms" or the sum "get.misses+get.errors".
    scale: float = 1
    is_higher_better: bool = False

    def read_value(self, report: Report) -> float:
        total = 0.0
        for path in self.path.split("+"):
            # The name of a counter contains dots, and a counter that is zero is absent.
            if path.startswith("counters."):
                total += report["counters"].get(path.removeprefix("counters."), 0)
                continue
            value: Any = report
            for name in path.split("."):
                value = value[name]
            total += value
        return total * self.scale

    def format_cell(self, reports: list[Report]) -> str:
        try:
            values = [self.read_value(report) for report in reports]
        except KeyError:
            return ""
        return format_median_and_worst(values, self.is_higher_better)


def format_metrics(title: str, metrics: list[Metric], results: Results) -> str:
    return format_table(
        [title, *(metric.label for metric in metrics)],
        (
            [variant, *(metric.format_cell(reports) for metric in metrics)]
            for variant, reports in results.items()
        ),
    )


@dataclass
class Target:
    """A bound on a variant's metric, as a multiple of the best reference's in the same round.

    Without references, `ratio` bounds the metric itself.
    """

    metric: Metric
    variant: str
    references: list[str]
    ratio: float

    def compute_ratios(self, results: Results) -> list[float]:
        choose_best = max if self.metric.is_higher_better else min
        read_value = self.metric.read_value
        return [
            read_value(report)
            / choose_best([read_value(results[name][index]) for name in self.references] or [1])
            for index, report in enumerate(results[self.variant])
        ]

    def is_met(self, results: Results) -> bool:
        median = statistics.median(self.compute_ratios(results))
        return median >= self.ratio if self.metric.is_higher_better else median <= self.ratio

    def format_row(self, results: Results) -> list[str]:
        is_higher_better = self.metric.is_higher_better
        outcome = "met" if self.is_met(results) else "MISSED"
        return [
            f"{self.metric.label}: {self.variant} / {', '.join(self.references)}",
            format_median_and_worst(self.compute_ratios(results), is_higher_better),
            f"{'>=' if is_higher_better else '<='}{self.ratio:.3g} {outcome}",
        ]


@dataclass
class Experiment:
    # Any cluster that the variants share is registered with the ExitStack.
    create_variants: Callable[[ExitStack], Variants]
    metrics: list[Metric]
    targets: list[Target] = field(default_factory=list)

    def format_results(self, name: str, results: Results) -> str:
        text = format_metrics(name, self.metrics, results)
        rows = [
            target.format_row(results)
            for target in self.targets
            if {target.variant, *target.references} <= results.keys()
        ]
        if rows:
            text += "\n\n" + format_table(["ratio", "median (worst)", "target"], rows)
        return text
