#!/usr/bin/env python3
"""Measures the targets for links and compression, as root. See docs/internals/benchmark-scripts.md.

Prints the figures of each variant, and then a short summary of the targets. A figure is the median
over the alternating rounds, followed by the worst round in parentheses.
"""

import argparse
import fnmatch
import json
import shlex
import statistics
import subprocess
import sys
import tempfile
from dataclasses import replace
from functools import partial
from pathlib import Path
from string import Template

from catalog import (
    CPU_PER_GB,
    FAILURES,
    GET_CALL,
    GET_MAX,
    GET_P99,
    GET_P999,
    GET_RATE,
    SET_CALL,
    STEAL,
    WORST_P99,
)
from experiment import Metric, Results, Target, format_metrics, run_rounds
from host_cache_rows import HOST_CACHE_ROWS
from network_host_rows import CLIENT_CPU_PER_GB, HOST_ROWS
from network_rows import GET_P50, LINK_ROWS, PEERS, SMALL_P99, WASTE, Row
from pooled_latencies import add_pooled_latencies, read_sample_file
from release_rows import RELEASE_METRICS, RELEASE_ROWS
from runner import BUILD_DIRECTORY, EXECUTABLE, Report, run_bench

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
MAX_SUMMARY_LENGTH = 1999
ROWS = HOST_ROWS | HOST_CACHE_ROWS | LINK_ROWS | RELEASE_ROWS
SCRIPTS = {
    "CACHE_LOAD": "host_cache_load.py",
    "CACHE_PROBE": "host_cache_probe.py",
    "OLDER_SERVERS": "older_servers.py",
    "PROBE": "network_probe.py",
    "PYTHON_LOAD": "network_python_load.py",
    "QUOTAS": "quotas.py",
}
METRICS = [
    Metric("gets", "get.count", is_higher_better=True),
    *(GET_P50, GET_P99, GET_P999, GET_MAX, SMALL_P99, WORST_P99, GET_CALL, SET_CALL, GET_RATE),
    Metric("share in", "link.useful_share_in", is_higher_better=True),
    Metric("share out", "link.useful_share_out", is_higher_better=True),
    WASTE,
    Metric("drops", "link.drops"),
    CPU_PER_GB,
    CLIENT_CPU_PER_GB,
    Metric("busy cores", "cpu.machine_busy_cores"),
    *RELEASE_METRICS,
    *FAILURES,
    STEAL,
]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", help=f"names or patterns of: {', '.join(ROWS)}")
    parser.add_argument("--rounds", type=int, choices=range(1, 100), metavar="N", default=3)
    parser.add_argument("--only", default="*", metavar="PATTERN", help="of the targets' variants")
    parser.add_argument(
        "--peers", default=",".join(PEERS), help="those to compare with (default: %(default)s)"
    )
    parser.add_argument("--common", default="", help="bench arguments that replace the rows' own")
    parser.add_argument("--executable", type=Path, default=EXECUTABLE)
    parser.add_argument("--baseline", type=Path, help="the older program that $BASELINE names")
    parser.add_argument("--release", type=Path, help="the older program that $RELEASE names")
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data")
    parser.add_argument("--data-set", choices=["held-out", "tuning"], default="held-out")
    parser.add_argument("--output", type=Path, help="write every report to this JSON file")
    parser.add_argument("--append", action="store_true", help="add to the rounds in --output")
    parser.add_argument(
        "--repeats",
        type=int,
        choices=range(100),
        metavar="N",
        default=0,
        help="in each round, repeat up to N runs that lost more than a core to the hypervisor",
    )
    parser.add_argument("--list", action="store_true", help="only print the variants' arguments")
    options = parser.parse_args()
    if unknown := [pattern for pattern in options.rows if not fnmatch.filter(ROWS, pattern)]:
        parser.error(f"no row matches {', '.join(unknown)}")
    if options.append and not options.output:
        parser.error("--append requires --output")
    options.peers = options.peers.split(",")
    if unknown := [name for name in options.peers if name not in PEERS]:
        parser.error(f"--peers has {', '.join(unknown)}; expected any of {', '.join(PEERS)}")
    return options


def select_targets(row: Row, options: argparse.Namespace) -> list[Target]:
    excluded_peers = tuple(PEERS.keys() - options.peers)
    targets = []
    for target in row.targets:
        references = [name for name in target.references if not name.startswith(excluded_peers)]
        if fnmatch.fnmatch(target.variant, options.only) and (references or not target.references):
            targets.append(replace(target, references=references))
    return targets


def select_rows(options: argparse.Namespace) -> dict[str, Row]:
    rows = {}
    for pattern in options.rows or ["*"]:
        for name in fnmatch.filter(ROWS, pattern):
            row = ROWS[name]
            targets = select_targets(row, options)
            names = [name for target in targets for name in [target.variant, *target.references]]
            if targets:
                rows[name] = Row({name: row.variants[name] for name in names}, targets, row.figures)
    return rows


def list_variables(options: argparse.Namespace, sample_path: Path) -> dict[str, str]:
    data_directory = options.data_directory / options.data_set
    variables = {
        name: shlex.join([sys.executable, str(SCRIPT_DIRECTORY / script)])
        for name, script in SCRIPTS.items()
    }
    variables["PROBE"] += f" {shlex.quote(str(data_directory))}"
    for name, executable in ("BASELINE", options.baseline), ("RELEASE", options.release):
        if executable:
            variables[f"{name}_BUILD"] = shlex.quote(str(executable.resolve().parents[1]))
    return variables | {
        "DATA": str(data_directory),
        "INTERFERENCE": shlex.quote(str(EXECUTABLE.with_name("interference"))),
        "SAMPLE_FILE": str(sample_path),
    }


def run_variant(options: argparse.Namespace, text: str, seed: int) -> Report:
    """Returns an empty report after a failure, so that the other rows are still measured."""
    with tempfile.TemporaryDirectory() as directory:
        sample_path = Path(directory) / "samples.csv"
        variables = list_variables(options, sample_path)
        arguments = {
            word.partition("=")[0]: Template(word).safe_substitute(variables)
            for word in shlex.split(f"{text} --seed={seed} {options.common}")
        }
        executable = options.executable
        try:
            for name, program in ("BASELINE", options.baseline), ("RELEASE", options.release):
                if f"${name}" in text and program is None:
                    raise RuntimeError(f"a variant with ${name} requires --{name.lower()}")
                executable = program if arguments.pop(f"${name}", None) else executable
            report = run_bench(*arguments.values(), executable=executable)
        except RuntimeError as error:
            print(error, file=sys.stderr)
            return {}
        if sample_path.exists():
            report["samples"] = read_sample_file(sample_path)
    for size_class in report.get("get", {}).get("size_classes", []):
        if size_class["max_size_bytes"] == 2**22:
            report["small_get"] = size_class
    return report


def summarize_targets(targets: list[Target], results: Results, names_variant: bool) -> str:
    """Describes the worst of `targets`, which have one metric and one bound."""
    metric = targets[0].metric
    choose_worst = min if metric.is_higher_better else max
    try:
        worst = choose_worst(
            targets, key=lambda item: statistics.median(item.compute_ratios(results))
        )
    except (KeyError, ZeroDivisionError):
        return f"{metric.label} NOT MEASURED"
    text = f"{metric.label} {' '.join(worst.format_row(results)[1:])}"
    if len(targets) > 1 and not worst.is_met(results):
        text += f" {sum(not target.is_met(results) for target in targets)}/{len(targets)}"
        text += f" {worst.variant.partition('@')[0]}" if names_variant else ""
    return text


def summarize_row(name: str, row: Row, results: Results, names_variants: bool) -> str:
    targets_by_label: dict[str, list[Target]] = {}
    for target in row.targets:
        targets_by_label.setdefault(target.metric.label, []).append(target)
    parts = [
        summarize_targets(group, results, names_variants) for group in targets_by_label.values()
    ]
    reports = results[row.targets[0].variant]
    parts += [f"{metric.label} {metric.format_cell(reports)}" for metric in row.figures]
    failure_count = sum(
        metric.read_value(report)
        for variant in {target.variant for target in row.targets}
        for report in results[variant]
        for metric in FAILURES
        if "get" in report
    )
    if failure_count > 0:
        parts.append(f"{failure_count:.0f} FAILED CALLS")
    return f"{name}: {'; '.join(parts)}"


def format_summary(rows: dict[str, Row], results: Results) -> str:
    """Omits the names of the worst variants, and spaces, if the summary is otherwise too long."""
    text = "\n".join(summarize_row(name, row, results, True) for name, row in rows.items())
    if len(text) <= MAX_SUMMARY_LENGTH:
        return text
    text = "\n".join(summarize_row(name, row, results, False) for name, row in rows.items())
    return text.replace(" (", "(").replace(") ", ")").replace(" met", "")


def main() -> None:
    options = parse_options()
    rows = select_rows(options)
    arguments = {name: text for row in rows.values() for name, text in row.variants.items()}
    if options.list:
        print("\n".join(f"{name}: {text}" for name, text in arguments.items()))
        return
    needs_data = any(
        "$DATA" in text or name in ("get-object", "table-ratios")
        for name, text in arguments.items()
    )
    if needs_data and not options.data_directory.exists():
        partial_directory = options.data_directory.with_suffix(".partial")
        subprocess.check_call(
            [sys.executable, SCRIPT_DIRECTORY / "data_sets.py", partial_directory]
        )
        partial_directory.rename(options.data_directory)
    has_rounds = options.append and options.output.exists()
    saved_results: Results = json.loads(options.output.read_text()) if has_rounds else {}
    results = run_rounds(
        "network",
        {name: partial(run_variant, options, text) for name, text in arguments.items()},
        options.rounds,
        first_seed=1 + max((len(saved_results.get(name, [])) for name in arguments), default=0),
        max_repeat_count=options.repeats,
    )
    results = {name: saved_results.get(name, []) + reports for name, reports in results.items()}
    for reports in results.values():
        add_pooled_latencies(reports)
    if options.output:
        options.output.write_text(json.dumps(saved_results | results))
    metrics = [metric for metric in METRICS if any(map(metric.format_cell, results.values()))]
    print(format_metrics("variant", metrics, results), format_summary(rows, results), sep="\n\n")


if __name__ == "__main__":
    main()
