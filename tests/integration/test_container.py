"""A node that is the first process of a PID namespace, as in a container."""

import os
import random
import signal
import subprocess

import pytest
from supervised_cluster import list_children, wait_for_log

from harness import EXECUTABLE, run_stripecache, wait_until

UNSHARE_OPTIONS = ["--map-root-user", "--pid", "--fork"]
VALUE = random.Random(1).randbytes(3_000_000)

pytestmark = pytest.mark.release_only


class Container:
    """Holds one of three nodes. Another has been killed, so the value needs this one's memory."""

    def __init__(self, start_daemon, reserve_address):
        self.address = reserve_address()
        options = ["--initial-nodes=3", "--parity=1", "--groups=4"]
        start_daemon("controller", f"--listen={self.address}", *options)
        commands = [
            ["node", f"--listen={reserve_address()}", f"--controllers={self.address}"]
            for _ in range(3)
        ]
        peers = [start_daemon(*command) for command in commands[1:]]
        self.runtime = start_daemon(
            *UNSHARE_OPTIONS, EXECUTABLE, *commands[0], executable="unshare"
        )
        self.run_command("status", "--wait")
        self.run_command("set", "key", input=VALUE)
        peers[0].kill()
        (self.first_pid,) = list_children(self.runtime.pid)

    def run_command(self, *arguments, **options):
        return run_stripecache(*arguments, f"--address={self.address}", **options)

    def find_node(self):
        """Waits until the keepers of earlier processes have been reaped."""
        wait_until(lambda: len(list_children(self.first_pid)) == 1, "only the node is a child")
        return list_children(self.first_pid)[0]

    def assert_value_hits(self):
        assert self.run_command("get", "key", "--timeout=120s").stdout == VALUE


@pytest.fixture(autouse=True)
def require_namespaces():
    if subprocess.run(["unshare", *UNSHARE_OPTIONS, "true"]).returncode != 0:
        pytest.skip("needs private namespaces")


@pytest.fixture
def container(start_daemon, reserve_address):
    return Container(start_daemon, reserve_address)


def test_first_process_of_a_pid_namespace_keeps_its_memory(container):
    os.kill(container.find_node(), signal.SIGKILL)
    wait_for_log(container.runtime.log_path, "has moved")
    container.assert_value_hits()
    os.kill(container.first_pid, signal.SIGSEGV)
    wait_for_log(container.runtime.log_path, "has moved", count=2)
    container.assert_value_hits()


def test_hangup_reloads_the_node_and_interrupt_ends_the_container(container):
    node_pid = container.find_node()
    os.kill(container.first_pid, signal.SIGHUP)
    wait_for_log(container.runtime.log_path, "reloaded")
    container.assert_value_hits()
    assert container.find_node() == node_pid
    os.kill(container.first_pid, signal.SIGINT)
    assert container.runtime.wait(timeout=120) == 0


def test_incomplete_drain_ends_the_container_with_its_exit_code(container):
    os.kill(container.first_pid, signal.SIGTERM)
    wait_for_log(container.runtime.log_path, "postponing the exit")
    os.kill(container.first_pid, signal.SIGTERM)
    assert container.runtime.wait(timeout=120) == 3


def test_crash_without_a_keeper_ends_the_container(container):
    node_pid = container.find_node()
    os.kill(node_pid, signal.SIGSTOP)
    for pid in [*list_children(node_pid), node_pid]:
        os.kill(pid, signal.SIGKILL)
    assert container.runtime.wait(timeout=120) == 128 + signal.SIGKILL


def test_invalid_option_ends_the_container(start_daemon):
    runtime = start_daemon(*UNSHARE_OPTIONS, EXECUTABLE, "node", "--memory=1", executable="unshare")
    assert runtime.wait(timeout=120) == 2
    assert runtime.read_log().count("must be at least") == 1
