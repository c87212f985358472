"""Runs the stripecache program and local clusters, for the scripts in this directory."""

import contextlib
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(
    os.environ.get("STRIPECACHE_BUILD_DIRECTORY", Path(__file__).resolve().parents[1] / "build")
)
EXECUTABLE = BUILD_DIRECTORY / "bin" / "stripecache"

# The scripts measure transfers, which a hit in the host cache would avoid. Under `bench --run`,
# its --sharing has decided.
if "BENCH_PARAMETERS" not in os.environ:
    os.environ.setdefault("STRIPECACHE_HOST_CACHE_SIZE", "0")
# Valkey and memcached run without TLS. `bench --tls` and the variable itself override this.
os.environ.setdefault("STRIPECACHE_TLS", "off")

# The output of `stripecache bench --json`.
Report = dict[str, Any]


def run_stripecache(*arguments: object) -> bytes:
    return subprocess.check_output([EXECUTABLE, *map(str, arguments)])


def run_json_program(*command: object) -> Report:
    """Returns the program's output, which `bench` also prints if it fails for a wrong answer."""
    # On Ctrl-C, subprocess.run would kill the program before it has stopped its servers.
    with subprocess.Popen(
        list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        output, errors = process.communicate()
    if not output:
        raise RuntimeError(f"{process.args!r} exited with {process.returncode}: {errors[-600:]}")
    report: Report = json.loads(output)
    return report


def run_bench(*arguments: object, executable: Path = EXECUTABLE) -> Report:
    return run_json_program(executable, "bench", "--json", *arguments)


def wait_until(
    condition: Callable[[], object], timeout_seconds: float = 600, interval_seconds: float = 0.25
) -> float:
    """Returns the elapsed seconds."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout_seconds:
            raise TimeoutError(f"{condition.__name__} is still false after {timeout_seconds} s")
        time.sleep(interval_seconds)
    return time.monotonic() - start_time


def has_full_redundancy(status: dict[str, Any]) -> bool:
    return not status["degraded_object_count"] and not status.get("unknown_group_count")


@dataclass
class Cluster:
    directory: Path

    @property
    def address(self) -> str:
        return str(self.read_description()["address"])

    def read_description(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())

    def run_cluster_command(self, *arguments: object) -> None:
        """Runs a subcommand of `stripecache cluster`, such as "fault", "kill", "--node=3"."""
        run_stripecache("cluster", *arguments, "--directory", self.directory)

    def run_client_command(self, *arguments: object) -> bytes:
        return run_stripecache(*arguments, "--address", self.address)

    def run_bench(self, *arguments: object) -> Report:
        return run_bench("--directory", self.directory, *arguments)

    def get_status(self) -> Any:
        return json.loads(self.run_client_command("status", "--json"))

    def is_healthy(self) -> bool:
        status = self.get_status()
        return not status["rebalancing"] and has_full_redundancy(status)


@contextlib.contextmanager
def start_cluster(*arguments: object) -> Iterator[Cluster]:
    """Starts a temporary cluster with these arguments of `cluster up`."""
    with tempfile.TemporaryDirectory(prefix="stripecache-") as directory:
        cluster = Cluster(Path(directory) / "cluster")
        cluster.run_cluster_command("up", *arguments)
        try:
            yield cluster
        finally:
            cluster.run_cluster_command("down")


def format_number(value: float) -> str:
    """Returns three significant digits, without an exponent for large values."""
    return "inf" if value > 1e100 else f"{float(f'{value:.3g}'):.12g}"


def format_median_and_worst(values: Sequence[float], is_higher_better: bool = False) -> str:
    median = format_number(statistics.median(values))
    worst = format_number(min(values) if is_higher_better else max(values))
    return median if worst == median else f"{median} ({worst})"


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    """Returns a Markdown table without padding."""
    return "\n".join(f"|{'|'.join(row)}|" for row in [header, ["-"] * len(header), *rows])
