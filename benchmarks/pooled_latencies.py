"""Computes quantiles over the gets of all rounds, since one round has too few for a p99."""

import csv
import math
from pathlib import Path

from runner import Report

MAX_SMALL_SIZE_BYTES = 4 * 2**20

# The size in bytes and the latency in ms of each get. A get that failed has infinite latency.
Samples = list[tuple[int, float]]


def select_quantile(values: list[float], quantile: float) -> float:
    return sorted(values)[math.ceil(quantile * len(values)) - 1] if values else 0


def read_sample_file(path: Path) -> Samples:
    """Reads the output of `stripecache bench --sample-file`."""
    samples = []
    for row in csv.DictReader(path.read_text().splitlines()):
        if row["op"] == "get":
            latency_us = sum(int(row[f"{part}_us"]) for part in ("start_delay", "call", "check"))
            samples.append(
                (int(row["size"]), latency_us / 1000 if row["outcome"] == "ok" else math.inf)
            )
    return samples


def add_pooled_latencies(reports: list[Report]) -> None:
    """Adds the same field `pooled` to each of a variant's reports, if all have `samples`."""
    if not all("samples" in report for report in reports):
        return
    samples: Samples = [sample for report in reports for sample in report["samples"]]
    latencies = [latency for _, latency in samples]
    small_latencies = [latency for size, latency in samples if size <= MAX_SMALL_SIZE_BYTES]
    pooled = {
        "count": len(latencies),
        "p50_ms": select_quantile(latencies, 0.5),
        "p99_ms": select_quantile(latencies, 0.99),
        "small_count": len(small_latencies),
        "small_p99_ms": select_quantile(small_latencies, 0.99),
    }
    for report in reports:
        report["pooled"] = pooled
