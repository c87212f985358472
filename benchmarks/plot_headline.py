#!/usr/bin/python3
# mypy: disable-error-code="import-not-found"
"""Draws docs/speed.svg, the README's plot, from the tables of docs/benchmarks.md."""

from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

DOCS_DIRECTORY = Path(__file__).resolve().parents[1] / "docs"
TITLES_BY_HEADING = {
    "Without reuse": "no reuse,\n80% of the link",
    "With reuse": "a third reusable,\n40% of the link",
}
COLORS_BY_VARIANT = {
    "stripecache": "#1f6fb2",
    "stripecache, faults": "#7fb2dd",
    "memcached": "#d9822b",
    "baseline": "#999999",
}
COLUMNS = ["p50", "p99", "p99 up to 4 MiB"]


def read_table(text: str, heading: str) -> dict[str, dict[str, str]]:
    """Returns the cells of the section's first table, by row and by column."""
    section = text.partition(f"\n## {heading}\n")[2]
    table = section[section.index("\n|") + 1 :].partition("\n\n")[0]
    header, _, *rows = (line.strip("| ").split(" | ") for line in table.splitlines())
    return {row[0]: dict(zip(header, row, strict=True)) for row in rows}


def main() -> None:
    text = (DOCS_DIRECTORY / "benchmarks.md").read_text()
    figure = Figure(figsize=(9, 3.2), layout="constrained")
    grid = figure.subplots(len(TITLES_BY_HEADING), len(COLUMNS), sharey="row")
    for row_axes, (heading, title) in zip(grid, TITLES_BY_HEADING.items(), strict=True):
        table = read_table(text, heading)
        for axes, column in zip(row_axes, COLUMNS, strict=True):
            cells = [table[variant][column].split()[0] for variant in COLORS_BY_VARIANT]
            values = [float(cell.replace(",", "")) for cell in cells]
            bars = axes.barh(list(COLORS_BY_VARIANT), values, color=COLORS_BY_VARIANT.values())
            axes.bar_label(bars, cells, padding=3)
            axes.set(xlim=(0, 1.25 * max(values)), xticks=[])
            axes.tick_params(length=0)
            axes.spines[["top", "right", "bottom"]].set_visible(False)
        row_axes[0].invert_yaxis()
        row_axes[0].set_ylabel(title, fontweight="bold")
    for axes, column in zip(grid[0], COLUMNS, strict=True):
        axes.set_title(f"get {column}, ms", loc="left", fontsize="medium")
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "stripecache"}):
        figure.savefig(DOCS_DIRECTORY / "speed.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
