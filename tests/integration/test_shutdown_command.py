"""`stripecache shutdown` exits with 0 only if no node keeps running or keeps its memory."""

import os
import signal
import time

import pytest

from harness import EXECUTABLE, run_stripecache, wait_until


class ConfiguredCluster:
    """A controller and three nodes at fixed addresses, whose program a test can replace."""

    def __init__(self, directory, start_daemon, reserve_address):
        self.start_daemon = start_daemon
        self.address = reserve_address()
        self.program_path = directory / "program"
        self.program_path.symlink_to(EXECUTABLE)
        self.controller = start_daemon(
            "controller",
            f"--listen={self.address}",
            "--initial-nodes=3",
            "--parity=1",
            "--groups=8",
        )
        self.node_addresses = [reserve_address() for _ in range(4)]
        self.nodes = [self.start_node(index) for index in range(3)]
        self.run_command("status", "--wait")

    def start_node(self, index):
        node = self.start_daemon(
            "node",
            f"--id=node-{index}",
            f"--listen={self.node_addresses[index]}",
            f"--controllers={self.address}",
            "--memory=256MB",
            "--crash-retention=1h",
            executable=self.program_path,
        )
        wait_until(lambda: "is listening" in node.read_log(), "the node listens")
        return node

    def run_command(self, *arguments, **options):
        return run_stripecache(*arguments, f"--address={self.address}", "--timeout=120s", **options)

    def stop_controller(self):
        """Later commands use the first node's map."""
        self.controller.kill()
        self.controller.wait()
        self.address = self.node_addresses[0]

    def assert_shutdown_stops_all_nodes(self):
        result = self.run_command("shutdown", "--discard-data")
        assert result.stdout == b"Stopped %d nodes.\n" % len(self.nodes)
        assert [node.wait(timeout=120) for node in self.nodes] == [0] * len(self.nodes)


@pytest.fixture
def cluster(tmp_path, start_daemon, reserve_address):
    return ConfiguredCluster(tmp_path, start_daemon, reserve_address)


def test_reload_does_not_discard_an_acknowledged_shutdown(cluster, tmp_path):
    node = cluster.nodes[0]
    cluster.program_path.unlink()
    # The dry run succeeds between the node's acknowledgement and its exit.
    cluster.program_path.write_text(
        f'#!/bin/sh\n[ $$ = {node.pid} ] && exec "{EXECUTABLE}" "$@"\ntouch "{tmp_path}/dry-run"\n'
        f'until grep -q "shutting down" "{node.log_path}"; do sleep 0.005; done\n'
        "echo the reload can proceed\n"
    )
    cluster.program_path.chmod(0o755)
    node.send_signal(signal.SIGHUP)
    wait_until((tmp_path / "dry-run").exists, "the dry run runs")
    cluster.assert_shutdown_stops_all_nodes()
    assert node.read_log().count("is listening") == 1


def test_node_that_may_have_kept_its_memory_is_named(cluster):
    cluster.stop_controller()
    cluster.nodes[2].kill()
    cluster.nodes[2].wait()
    error = cluster.run_command("shutdown", "--discard-data", expected_exit_code=3).stderr
    assert "stopped 2 nodes" in error and "'node-2'" in error and "--crash-retention" in error


def kill_until_dead(cluster, count):
    for _ in range(count):
        cluster.nodes.pop().kill()
    wait_until(lambda: cluster.controller.read_log().count("is dead") == count, "they are dead")
    time.sleep(2)  # Heartbeats deliver the map.


def test_dead_nodes_that_could_restore_a_group_are_named(cluster):
    kill_until_dead(cluster, 2)
    error = cluster.run_command("shutdown", "--discard-data", expected_exit_code=3).stderr
    assert "stopped 1 nodes" in error and "'node-1', 'node-2'" in error


def test_dead_node_that_could_restore_no_group_is_ignored(cluster):
    kill_until_dead(cluster, 1)
    cluster.assert_shutdown_stops_all_nodes()


def test_node_that_the_seeds_map_lacks_is_stopped(cluster):
    cluster.nodes[0].send_signal(signal.SIGSTOP)
    cluster.nodes.append(cluster.start_node(3))

    def has_second_node_learned_it():
        time.sleep(1)  # Heartbeats deliver the map.
        # While the controller is silent, `status` shows the map of its seed.
        cluster.controller.send_signal(signal.SIGSTOP)
        output = run_stripecache("status", f"--address={cluster.node_addresses[1]}").stdout
        cluster.controller.send_signal(signal.SIGCONT)
        return b"node-3" in output

    wait_until(has_second_node_learned_it, "the second node's map has the new node")
    cluster.stop_controller()
    cluster.nodes[0].send_signal(signal.SIGCONT)
    cluster.assert_shutdown_stops_all_nodes()


def test_node_that_restarted_without_a_controller_is_stopped(cluster):
    cluster.controller.kill()
    # Without its memory keeper, the next process is a new incarnation and has no map.
    os.killpg(cluster.nodes[2].pid, signal.SIGKILL)
    cluster.nodes[2].wait()
    cluster.nodes[2] = cluster.start_node(2)
    cluster.stop_controller()
    cluster.assert_shutdown_stops_all_nodes()
