"""Compares TLS with plain text on emulated links, and when all clients of a node connect at once.

Requires root, and the build targets `product` and `connection_storm`. See docs/tls.md.
"""

import argparse
import contextlib
import json
import os
import secrets
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from runner import (
    BUILD_DIRECTORY,
    EXECUTABLE,
    format_median_and_worst,
    format_table,
    run_bench,
    wait_until,
)

NETWORK = "--profile=network --warm-up=1s"
ONE_HOST = f"{NETWORK} --client-hosts=1 --saturate --logical-bytes=1GB"
BENCH_ROWS = {
    "get": f"{ONE_HOST} --threads=1 --ratio=1:0",
    "small-get": f"{ONE_HOST} --threads=1 --ratio=1:0 --max-size=1MiB",
    "set": f"{ONE_HOST} --threads=1 --ratio=0:1",
    "load": f"{NETWORK} --client-hosts=4 --link-load=0.5 --logical-bytes=2GB",
    "25G-get": f"{ONE_HOST} --link-rate=25Gbit --threads=16 --sparse-check --ratio=1:0",
    "25G-set": f"{ONE_HOST} --link-rate=25Gbit --threads=16 --ratio=0:1",
}
HIGHER_IS_BETTER = {"Gbit/s"}
STORM_PORT = "17401"

Figures = dict[str, float]


def measure_bench(row: str, mode: str, duration: str) -> Figures:
    report = run_bench(*BENCH_ROWS[row].split(), f"--tls={mode}", f"--duration={duration}")
    calls = report["set" if row.endswith("set") else "get"]
    if calls["errors"] or calls.get("wrong"):
        raise RuntimeError(f"the row {row} has failed calls: {calls}")
    return {
        "calls": calls["count"],
        "p50 ms": calls["p50_ms"],
        "p99 ms": calls["p99_ms"],
        "Gbit/s": calls["bytes_per_second"] * 8e-9,
        "client s/GB": report["cpu"]["client_seconds_per_gb"],
        "nodes s/GB": report["cpu"]["seconds_per_gb"] - report["cpu"]["client_seconds_per_gb"],
    }


def read_usage(pid: int) -> tuple[int, float]:
    """Returns the resident bytes and the CPU seconds of a process."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return int(fields[21]) * os.sysconf("SC_PAGESIZE"), seconds


def read_kernel_bytes() -> int:
    """Returns the memory of the machine's kernel objects and TCP buffers."""
    slab_kib = Path("/proc/meminfo").read_text().partition("\nSlab:")[2].split()[0]
    page_count = Path("/proc/net/sockstat").read_text().partition(" mem ")[2].split()[0]
    return int(slab_kib) * 1024 + int(page_count) * os.sysconf("SC_PAGESIZE")


def measure_storm(mode: str, connection_count: int) -> Figures:
    with tempfile.TemporaryDirectory() as directory:
        token_file, log_file = Path(directory, "token"), Path(directory, "log")
        token_file.write_text(secrets.token_hex(32))
        options = [f"--listen=0.0.0.0:{STORM_PORT}", f"--advertise=127.0.0.1:{STORM_PORT}"]
        options += [f"--node-secret-file={token_file}", f"--tls={mode}", "--memory=8GB"]
        with log_file.open("w") as log:
            node = subprocess.Popen([EXECUTABLE, "node", *options], cwd=directory, stderr=log)
        try:
            wait_until(lambda: "memory limit" in log_file.read_text(), 60)
            start_bytes, start_seconds = read_usage(node.pid)
            kernel_bytes = -read_kernel_bytes()
            program = BUILD_DIRECTORY / "bin" / "connection_storm"
            command = [str(program), STORM_PORT, str(token_file), mode, str(connection_count)]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as storm:
                assert storm.stdout is not None
                report = json.loads(storm.stdout.readline())
                time.sleep(6)  # The node returns the memory of the handshakes.
                end_bytes, end_seconds = read_usage(node.pid)
                client_seconds = read_usage(storm.pid)[1]
                kernel_bytes += read_kernel_bytes()
        finally:
            node.send_signal(signal.SIGINT)
            node.wait()
    return {
        "seconds": report["seconds"],
        "retries": report["failure_count"],
        "node kB each": (end_bytes - start_bytes) / connection_count / 1e3,
        "kernel kB each": kernel_bytes / 2 / connection_count / 1e3,  # Both ends are here.
        "node us each": (end_seconds - start_seconds) / connection_count * 1e6,
        "client us each": client_seconds / connection_count * 1e6,
        "other calls p50 ms": report["probe_p50_ms"],
        "p99 ms": report["probe_p99_ms"],
    }


@contextlib.contextmanager
def select_openssl(library_directory: Path | None) -> Iterator[None]:
    """Makes child processes load OpenSSL, and nothing else, from `library_directory`."""
    with tempfile.TemporaryDirectory() as directory:
        for name in ["libssl.so.3", "libcrypto.so.3"] if library_directory else []:
            Path(directory, name).symlink_to(Path(library_directory or "", name).resolve(True))
        os.environ["LD_LIBRARY_PATH"] = directory
        yield


def compare_variants(
    row: str, measure: Callable[[str], Figures], openssl: Path | None, round_count: int
) -> str:
    variants: dict[str, tuple[str, Path | None]] = {
        "plain": ("off", None),
        "TLS": ("required", None),
    }
    if openssl:
        variants["TLS, other OpenSSL"] = ("required", openssl)
    results: dict[str, list[Figures]] = {name: [] for name in variants}
    for _ in range(round_count):
        for name, (mode, library_directory) in variants.items():
            with select_openssl(library_directory):
                results[name].append(measure(mode))
    columns = list(results["plain"][0])
    rows = [
        [name]
        + [
            format_median_and_worst([run[column] for run in runs], column in HIGHER_IS_BETTER)
            for column in columns
        ]
        for name, runs in results.items()
    ]
    return format_table([row, *columns], rows)


def main() -> None:
    all_rows = [*BENCH_ROWS, "storm"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=all_rows, default=all_rows)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration", default="5s")
    parser.add_argument("--connections", type=int, default=16_000)
    parser.add_argument("--openssl", type=Path, help="directory of a second libssl.so.3")
    arguments = parser.parse_args()
    for row in arguments.rows:

        def measure(mode: str, row: str = row) -> Figures:
            if row == "storm":
                return measure_storm(mode, arguments.connections)
            return measure_bench(row, mode, arguments.duration)

        print(compare_variants(row, measure, arguments.openssl, arguments.rounds), flush=True)


if __name__ == "__main__":
    main()
