"""Runs the stripecache program and controls local clusters, for tests."""

import contextlib
import http.client
import json
import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(
    os.environ.get("STRIPECACHE_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build")
).resolve()
EXECUTABLE = BUILD_DIRECTORY / "bin" / "stripecache"
IS_SANITIZED = "STRIPECACHE_SANITIZERS:STRING=\n" not in (
    (BUILD_DIRECTORY / "CMakeCache.txt").read_text()
)

CRASH_PATTERN = re.compile(r"Sanitizer|runtime error:|check failed:|terminate called")


def assert_no_crash_report(text, source):
    match = CRASH_PATTERN.search(text)
    assert not match, f"{source}:\n{text[max(0, match.start() - 1000) :][:12000]}"


def run_stripecache(*arguments, expected_exit_code=0, environment=None, timeout=300, **options):
    """Returns the CompletedProcess, with `stdout` as bytes and `stderr` as text.

    An `expected_exit_code` of None accepts any code. `options`, such as `input`, go to
    subprocess.run.
    """
    command = [EXECUTABLE, *(a if isinstance(a, bytes) else str(a) for a in arguments)]
    options.setdefault("stdout", subprocess.PIPE)
    result = subprocess.run(
        command,
        stderr=subprocess.PIPE,
        env=os.environ | (environment or {}),
        timeout=timeout,
        **options,
    )
    result.stderr = result.stderr.decode(errors="backslashreplace")
    assert_no_crash_report(result.stderr, arguments)
    assert expected_exit_code in (None, result.returncode), (
        f"{arguments} exited with {result.returncode}: {result.stderr}"
    )
    return result


def wait_until(condition, description, timeout=120):
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timeout of {timeout} s waiting until {description}"
        time.sleep(0.05)
    return result


def is_listening(address):
    host, port = address.rsplit(":", 1)
    with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as connection:
        return connection.connect_ex((host.strip("[]"), int(port))) == 0


def fetch_http(address, path):
    """Returns the status code and the body."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=120)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


class Cluster:
    """A local cluster. Keyword arguments are options of `cluster up`: nodes=7, gateway=True."""

    def __init__(self, directory, *arguments, **options):
        self.directory = Path(directory)
        for name, value in options.items():
            flag = "--" + name.replace("_", "-")
            arguments += (flag,) if value is True else (f"{flag}={value}",)
        run_stripecache("cluster", "up", "--directory", directory, *arguments)
        self.address = self.read_description()["address"]
        self.gateway_address = self.read_description()["gateway_address"]
        self.s3_address = self.read_description().get("s3_address")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        """Takes the cluster down, and fails if a daemon logged a crash or a sanitizer report."""
        logs = {path: path.read_text(errors="replace") for path in self.directory.glob("logs/*")}
        run_stripecache("cluster", "down", "--directory", self.directory)
        for path, text in sorted(logs.items()):
            print(f"--- {path.name}\n{text[-2000:]}")
            assert_no_crash_report(text, path.name)

    def read_description(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def run_command(self, *arguments, **options):
        """Calls run_stripecache with STRIPECACHE_ADDRESS set to this cluster."""
        environment = {"STRIPECACHE_ADDRESS": self.address}
        return run_stripecache(*arguments, environment=environment, **options)

    def set_value(self, key, value, *arguments):
        self.run_command("set", *arguments, "--", key, input=value)

    def get_value(self, key):
        """Returns None on a miss."""
        result = self.run_command("get", "--", key, expected_exit_code=None)
        assert result.returncode in (0, 1), result.stderr
        return result.stdout if result.returncode == 0 else None

    def inspect_key(self, key):
        result = self.run_command("inspect", "--json", "--", key, expected_exit_code=None)
        assert result.returncode in (0, 1), result.stderr
        return json.loads(result.stdout)

    def wait_for_exact_stripe(self, key):
        """Returns the inspection once each chunk is stored once. A hedged upload adds a copy."""

        def get_exact_stripe():
            stripe = self.inspect_key(key)
            indexes = sorted(chunk["index"] for chunk in stripe["chunks"])
            return stripe if indexes == list(range(stripe["k"] + stripe["m"])) else None

        return wait_until(get_exact_stripe, f"each chunk of {key} is stored once")

    def get_holder_indexes(self, key):
        """Returns the indexes of the nodes that hold a chunk, ordered by chunk index."""
        indexes = {node["id"]: node["index"] for node in self.read_description()["nodes"]}
        chunks = sorted(self.inspect_key(key)["chunks"], key=lambda chunk: chunk["index"])
        return [indexes[chunk["node_id"]] for chunk in chunks]

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def inject_fault(self, action, index, role="node"):
        """`role` is "node" or "controller"."""
        run_stripecache(
            "cluster", "fault", action, "--directory", self.directory, f"--{role}", index
        )

    def add_nodes(self, node_count, *arguments):
        run_stripecache(
            "cluster", "add", "--directory", self.directory, "--nodes", node_count, *arguments
        )


class Daemon(subprocess.Popen):
    """A foreground stripecache process whose output goes to `log_path`."""

    def __init__(self, log_path, *arguments, executable=EXECUTABLE):
        self.log_path = log_path
        with open(log_path, "wb") as log:
            command = [executable, *map(str, arguments)]
            super().__init__(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=log_path.parent,
                process_group=0,
            )

    def __exit__(self, *exception):
        # The group includes a node's memory keeper.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pid, signal.SIGKILL)
        self.wait()
        print(f"--- {self.args}\n{self.read_log()[-2000:]}")
        assert_no_crash_report(self.read_log(), self.args)

    def read_log(self):
        return self.log_path.read_text(errors="replace")


class ManualCluster:
    """A controller and three nodes that were started one by one, each with a metrics endpoint."""

    def __init__(self, start_daemon, reserve_address, directory):
        self.address = reserve_address()
        self.metrics_addresses = [reserve_address() for _ in range(4)]
        (directory / "controller.conf").write_text(
            f"listen = {self.address}\nmetrics-listen = {self.metrics_addresses[0]}\n"
            f"state-file = {directory}/state\ninitial-nodes = 3\nparity = 1\ngroups = 16\n"
        )
        self.controller = start_daemon("controller", "--config", directory / "controller.conf")
        self.start_daemon = start_daemon
        self.nodes = []

    def start_node(self, *arguments):
        metrics_address = self.metrics_addresses[len(self.nodes) + 1]
        self.nodes.append(
            self.start_daemon(
                "node",
                "--listen=127.0.0.1:0",
                f"--controllers={self.address}",
                f"--metrics-listen={metrics_address}",
                *arguments,
            )
        )
        wait_until(lambda: is_listening(metrics_address), "the node serves metrics")

    def complete_formation(self):
        while len(self.nodes) < 3:
            self.start_node()
        self.run_command("status", "--wait")

    def run_command(self, *arguments, **options):
        return run_stripecache(*arguments, "--address", self.address, **options)

    def fetch_metrics(self):
        return [fetch_http(address, "/metrics")[1] for address in self.metrics_addresses]

    def sum_metric(self, name):
        samples = [
            line.rsplit(" ", 1) for text in self.fetch_metrics() for line in text.splitlines()
        ]
        return sum(float(value) for key, value in samples if key == f"stripecache_{name}")


class EtcdServer:
    def __init__(self, directory, url, peer_address, *arguments):
        self.url = url
        self.command = [
            "etcd",
            f"--data-dir={directory}",
            f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}",
            f"--listen-peer-urls=http://{peer_address}",
            f"--initial-advertise-peer-urls=http://{peer_address}",
            f"--initial-cluster=default=http://{peer_address}",
            *arguments,
        ]

    def start_process(self):
        self.process = subprocess.Popen(self.command)
        wait_until(lambda: is_listening(self.url.split("://")[1]), "etcd listens")

    def kill_process(self):
        self.process.kill()
        self.process.wait()
