"""Reloads by SIGHUP, and restarts after SIGKILL, on real processes."""

import os
import random
import shutil
import signal
from pathlib import Path

import pytest

from harness import EXECUTABLE, Daemon, fetch_http, is_listening, wait_until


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


def find_keeper(pid):
    path = Path(f"/proc/{pid}/task/{pid}/children")
    return int(wait_until(lambda: path.read_text().split(), "the node has a keeper")[0])


def has_exited(pid):
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True
    return "(zombie)" in status and "Threads:\t1\n" in status


def test_reloads_of_all_nodes_keep_every_object_without_a_controller(start_cluster):
    cluster = start_cluster(nodes=7, memory="256MB", groups=16)
    values = store_values(cluster, 10)
    cluster.inject_fault("kill", 0, role="controller")
    for count in (1, 2):
        for index in range(7):
            cluster.inject_fault("reload", index)
        assert_values_hit(cluster, values)
        for path in cluster.directory.glob("logs/node*"):
            wait_for_log(path, "previous process has moved", count)
        values["key-1"] = values["key-1"][::-1]
        cluster.set_value("key-1", values["key-1"])
        assert_values_hit(cluster, values)


def test_six_of_sixteen_killed_nodes_restart_with_their_chunks(start_cluster):
    cluster = start_cluster(nodes=16, memory="256MB", groups=16)
    values = store_values(cluster, 10)
    for node in cluster.read_description()["nodes"][:6]:
        os.kill(node["pid"], signal.SIGKILL)
    values["key-1"] = b"newer"
    cluster.set_value("key-1", b"newer")
    for index in range(6):
        cluster.inject_fault("crash", index)

    def have_all_rejoined():
        status = cluster.get_status()
        return status["healthy"] and all(node["state"] == "up" for node in status["nodes"])

    wait_until(have_all_rejoined, "the nodes have rejoined")
    assert_values_hit(cluster, values)


def test_restart_and_kill_faults_free_the_memory(start_cluster):
    cluster = start_cluster(nodes=7, memory="256MB", groups=16)
    for index, action in enumerate(["kill", "restart"]):
        keeper = find_keeper(cluster.read_description()["nodes"][index]["pid"])
        cluster.inject_fault(action, index)
        assert has_exited(keeper)
    assert "inherited" not in (cluster.directory / "logs/node-1.log").read_text()


class ConfiguredNode(Daemon):
    """A node without a cluster, whose program and configuration file a test can replace."""

    def __init__(self, directory, address, **options):
        self.program_path = directory / "program"
        self.configuration_path = directory / "node.conf"
        self.options = {"listen": address, "controllers": address, **options}
        self.install_program(EXECUTABLE)
        self.write_configuration()
        arguments = ["node", f"--config={self.configuration_path}"]
        super().__init__(directory / "node.log", *arguments, executable=self.program_path)
        wait_until(lambda: is_listening(address), "the node listens")

    def install_program(self, target):
        self.program_path.unlink(missing_ok=True)
        self.program_path.symlink_to(target)

    def write_configuration(self, **changes):
        lines = [f"{name} = {value}\n" for name, value in (self.options | changes).items()]
        self.configuration_path.write_text("".join(lines))


def test_failed_reloads_leave_the_node_running_until_one_succeeds(tmp_path, reserve_address):
    address, metrics_address = reserve_address(), reserve_address()
    with ConfiguredNode(tmp_path, address, **{"metrics-listen": metrics_address}) as node:
        failures = [
            (tmp_path / "missing", {}, "No such file"),
            (shutil.which("true"), {}, "cannot take over"),
            (EXECUTABLE, {"memory": "1MB"}, "--memory is"),
            (EXECUTABLE, {"unknown": "1"}, "not an option"),
            (EXECUTABLE, {"id": "other"}, "a change of --id"),
            (EXECUTABLE, {"listen": reserve_address()}, "a change of --listen"),
            (EXECUTABLE, {"metrics-listen": address}, "--metrics-listen"),
        ]
        for count, (program, changes, cause) in enumerate(failures, start=1):
            node.install_program(program)
            node.write_configuration(**changes)
            node.send_signal(signal.SIGHUP)
            wait_for_log(node.log_path, "the reload failed", count)
            assert cause in node.read_log().split("the reload failed")[-1]

        os.kill(keeper := find_keeper(node.pid), signal.SIGKILL)
        wait_until(lambda: has_exited(keeper), "the keeper has exited")
        node.write_configuration(memory="77MB")
        node.send_signal(signal.SIGHUP)
        wait_for_log(node.log_path, "reloaded")
        assert "limit of 77" in node.read_log()
        wait_until(lambda: is_listening(metrics_address), "the metrics port is open again")
        assert 'event="reload.completed"} 1' in fetch_http(metrics_address, "/metrics")[1]


@pytest.mark.parametrize(
    ("signal_number", "retention"), [(signal.SIGINT, "1h"), (signal.SIGKILL, "100ms")]
)
def test_stopped_node_leaves_no_memory(tmp_path, reserve_address, signal_number, retention):
    with ConfiguredNode(tmp_path, reserve_address(), **{"crash-retention": retention}) as node:
        keeper = find_keeper(node.pid)
        node.send_signal(signal_number)
        wait_until(lambda: has_exited(keeper), "the keeper has exited")
