#!/usr/bin/python3
# mypy: disable-error-code="import-not-found"
"""Draws get latency over time and by percentile from the output of `compare.py --series`."""

import argparse
import sys
from collections import defaultdict
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

# The spacing of the `curve` field in a report of `stripecache bench`.
POINTS_PER_DECADE = 5

# The p99 of each second and the percentile curve, by variant.
Series = dict[str, list[list[float]]]


def draw_experiment(series: Series, path: Path) -> None:
    figure = Figure(figsize=(10, 3.4), layout="constrained")
    time_axes, percentile_axes = figure.subplots(1, 2, sharey=True)
    for variant_name, (by_second, by_percentile) in series.items():
        time_axes.stairs(by_second, baseline=None, linewidth=1.5)
        decades = [index / POINTS_PER_DECADE for index in range(len(by_percentile))]
        percentile_axes.plot(decades[1:], by_percentile[1:], label=variant_name)
    time_axes.set(title="p99 of each second", xlabel="time (s)", ylabel="get latency (ms)")
    time_axes.set_yscale("log")
    time_axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    time_axes.yaxis.set_major_formatter("{x:g}")
    time_axes.yaxis.set_minor_formatter(NullFormatter())
    percentile_axes.set(title="whole run", xlabel="percentile")
    percentile_axes.set_xticks([0.3, 1, 2, 3, 4], ["50", "90", "99", "99.9", "99.99"])
    percentile_axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
    for axes in (time_axes, percentile_axes):
        axes.grid(alpha=0.3)
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "stripecache"}):
        figure.savefig(path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives EXPERIMENT.svg")
    output_directory = parser.parse_args().output_directory

    experiments: dict[str, Series] = defaultdict(dict)
    for line in sys.stdin:
        if line.startswith("series;"):
            _, name, variant_name, *lists = line.split(";")
            experiments[name][variant_name] = [list(map(float, text.split(","))) for text in lists]
    if not experiments:
        parser.error("standard input has no line that starts with 'series;'")
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, series in experiments.items():
        draw_experiment(series, output_directory / f"{name}.svg")


if __name__ == "__main__":
    main()
