"""A small cluster whose node processes a test replaces, as a supervisor would."""

import json
import random
import signal
from pathlib import Path

import pytest

from harness import EXECUTABLE, run_stripecache, wait_until


def store_values(cluster, count):
    """Half of the values have chunks with pages of their own."""
    generator = random.Random(1)
    sizes = [20_000, 3_000_000]
    values = {f"key-{index}": generator.randbytes(sizes[index % 2]) for index in range(count)}
    for key, value in values.items():
        cluster.set_value(key, value)
    return values


def assert_values_hit(cluster, values):
    for key, value in values.items():
        assert cluster.get_value(key) == value, key


def wait_for_log(path, text, count=1):
    wait_until(lambda: path.read_text().count(text) >= count, f"{path.name} has {text!r}")


def expect_known_issue(request, reason):
    """Marks the rest of the test as expected to fail, so that a failed set-up still counts."""
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def list_children(pid):
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def list_keeper_names(address):
    words = Path("/proc/net/unix").read_text(errors="replace").split()
    return {word for word in words if word.startswith(f"@stripecache-memory-{address}-")}


class SupervisedCluster:
    """Three nodes with m = 1 and stored values, which a test stops and starts all at once."""

    def __init__(
        self,
        directory,
        start_daemon,
        reserve_address,
        executable=EXECUTABLE,
        controller_executable=EXECUTABLE,
    ):
        self.start_daemon = start_daemon
        self.program_path = directory / "program"
        self.install_program(executable)
        self.address = reserve_address()
        self.node_addresses = [reserve_address() for _ in range(3)]
        self.controller = start_daemon(
            "controller",
            f"--listen={self.address}",
            "--initial-nodes=3",
            "--parity=1",
            "--groups=4",
            executable=controller_executable,
        )
        self.start_nodes()
        self.run_command("status", "--wait")
        self.values = {}

    def install_program(self, target):
        self.program_path.unlink(missing_ok=True)
        self.program_path.symlink_to(target)

    def start_nodes(self, *arguments, retention="1h"):
        arguments += (f"--controllers={self.address}", "--memory=256MB", "--drain-timeout=0s")
        self.nodes = [
            self.start_daemon(
                "node",
                f"--listen={address}",
                f"--crash-retention={retention}",
                *(argument.format(address=address) for argument in arguments),
                executable=self.program_path,
            )
            for address in self.node_addresses
        ]

    def stop_nodes(self, signal_number):
        """Returns the set of exit codes."""
        for node in self.nodes:
            node.send_signal(signal_number)
        return {node.wait(timeout=120) for node in self.nodes}

    def wait_for_logs(self, text):
        for node in self.nodes:
            wait_for_log(node.log_path, text)

    def wait_for_keeper_count(self, count):
        wait_until(
            lambda: all(
                len(list_keeper_names(address)) == count for address in self.node_addresses
            ),
            f"each node has {count} keepers",
        )

    def wait_until_healthy(self):
        def is_healthy():
            result = self.run_command("status", "--json", expected_exit_code=None)
            status = json.loads(result.stdout or "{}")
            return status.get("healthy") and all(node["state"] == "up" for node in status["nodes"])

        wait_until(is_healthy, "the cluster is healthy")

    def run_command(self, *arguments, **options):
        return run_stripecache(*arguments, f"--address={self.address}", **options)

    def set_value(self, key, value):
        self.run_command("set", key, input=value)
        self.values[key] = value

    def get_value(self, key):
        return self.run_command("get", key).stdout


def assert_crashes_keep_every_chunk(cluster, is_reload):
    """Reloads or kills the first node, and kills each successor while its memory is moving."""
    node = cluster.nodes[0]
    for peer in cluster.nodes[1:]:
        peer.send_signal(signal.SIGSTOP)  # Prevents repair, which would hide a loss.
    if is_reload:
        node.send_signal(signal.SIGHUP)
    else:
        node.kill()
        node.wait()
        node = cluster.start_daemon(*node.args[1:])
    inherited_sizes = set()
    for _ in range(12):
        wait_for_log(node.log_path, "of chunks from the previous process")
        assert "invalid" not in node.read_log()
        inherited_sizes.add(node.read_log().split("inherited ")[1].split(" of chunks")[0])
        node.kill()
        node.wait()
        node = cluster.start_daemon(*node.args[1:])
    assert len(inherited_sizes) == 1
    for peer in cluster.nodes[1:]:
        peer.send_signal(signal.SIGCONT)
    cluster.wait_until_healthy()
    cluster.wait_for_keeper_count(1)
    cluster.nodes[1].send_signal(signal.SIGINT)
    assert_values_hit(cluster, cluster.values)
    assert "corrupt" not in node.read_log()
