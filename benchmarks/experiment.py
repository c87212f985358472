"""The description of an experiment, and the tables of its results."""

import statistics
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Any

from runner import Report, format_median_and_worst, format_table

# A variant runs once for each seed.
Variant = Callable[[int], Report]
Variants = dict[str, Variant]
# The reports of each variant, indexed by round.
Results = dict[str, list[Report]]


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


@dataclass
class Target:
    """A bound on a variant's metric, as a multiple of the best reference's in the same round."""

    metric: Metric
    variant: str
    references: list[str]
    ratio: float

    def format_row(self, results: Results) -> list[str]:
        is_higher_better = self.metric.is_higher_better
        choose_best = max if is_higher_better else min
        ratios = [
            self.metric.read_value(report)
            / choose_best(self.metric.read_value(results[name][index]) for name in self.references)
            for index, report in enumerate(results[self.variant])
        ]
        median = statistics.median(ratios)
        is_met = median >= self.ratio if is_higher_better else median <= self.ratio
        return [
            f"{self.metric.label}: {self.variant} / {', '.join(self.references)}",
            format_median_and_worst(ratios, is_higher_better),
            f"{'>=' if is_higher_better else '<='}{self.ratio:g} {'met' if is_met else 'MISSED'}",
        ]


@dataclass
class Experiment:
    # Any cluster that the variants share is registered with the ExitStack.
    create_variants: Callable[[ExitStack], Variants]
    metrics: list[Metric]
    targets: list[Target] = field(default_factory=list)

    def format_results(self, name: str, results: Results) -> str:
        text = format_table(
            [name, *(metric.label for metric in self.metrics)],
            (
                [variant, *(metric.format_cell(reports) for metric in self.metrics)]
                for variant, reports in results.items()
            ),
        )
        rows = [
            target.format_row(results)
            for target in self.targets
            if {target.variant, *target.references} <= results.keys()
        ]
        if rows:
            text += "\n\n" + format_table(["ratio", "median (worst)", "target"], rows)
        return text
