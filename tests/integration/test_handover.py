"""Containers that pass a node to each other through --handover-directory."""

import os
import random
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from supervised_cluster import list_children, wait_for_log

from harness import EXECUTABLE, fetch_http, run_stripecache, wait_until

UNSHARE_OPTIONS = ["--map-root-user", "--pid", "--kill-child"]
VALUE = random.Random(1).randbytes(3_000_000)

pytestmark = pytest.mark.release_only


class Host:
    """Runs one of three nodes with m = 1, so the value has a chunk on each."""

    def __init__(self, start_daemon, reserve_address, directory):
        self.start_daemon, self.reserve_address = start_daemon, reserve_address
        self.directory = Path(directory)
        self.address = reserve_address()
        options = ["--initial-nodes=3", "--parity=1", "--groups=4"]
        start_daemon("controller", f"--listen={self.address}", *options)
        self.peers = [
            start_daemon("node", f"--listen={reserve_address()}", f"--controllers={self.address}")
            for _ in range(2)
        ]
        self.first = self.start_container()
        self.run_command("status", "--wait")
        self.run_command("set", "key", input=VALUE)

    def start_container(self, **changed_options):
        options = {
            "id": "host",
            "listen": self.reserve_address(),
            "metrics-listen": self.reserve_address(),
            "controllers": self.address,
            "state-file": self.directory / "state",
            "handover-directory": self.directory,
        } | {name.replace("_", "-"): value for name, value in changed_options.items()}
        arguments = [f"--{name}={value}" for name, value in options.items()]
        container = self.start_daemon(
            *UNSHARE_OPTIONS, EXECUTABLE, "node", *arguments, executable="unshare"
        )
        container.metrics_address = options["metrics-listen"]
        return container

    def run_command(self, *arguments, **options):
        return run_stripecache(*arguments, f"--address={self.address}", **options)

    def assert_has_memory(self, container):
        wait_for_log(container.log_path, "has moved")
        assert "inherited 1.5 MB" in container.read_log()
        self.run_command("status", "--wait")
        self.peers[0].kill()
        assert self.run_command("get", "key", "--timeout=120s").stdout == VALUE


def send_signal(container, number):
    os.kill(list_children(container.pid)[0], number)


def fetch_probes(container):
    paths = "/live", "/serving", "/ready"
    return [fetch_http(container.metrics_address, path)[0] for path in paths]


@pytest.fixture
def host(start_daemon, reserve_address):
    if subprocess.run(["unshare", *UNSHARE_OPTIONS, "true"]).returncode != 0:
        pytest.skip("needs private namespaces")
    # The path of tmp_path is too long for a socket.
    with tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as directory:
        yield Host(start_daemon, reserve_address, directory)


def test_new_container_takes_the_memory_and_the_old_one_ends_on_request(host):
    successor = host.start_container()
    wait_for_log(successor.log_path, "inherited")
    wait_for_log(host.first.log_path, "waiting as a standby")
    assert fetch_probes(host.first) == [200, 503, 200]
    send_signal(host.first, signal.SIGTERM)
    assert host.first.wait(timeout=120) == 0
    host.assert_has_memory(successor)


def test_stopping_node_waits_for_a_successor_instead_of_draining(host):
    send_signal(host.first, signal.SIGTERM)
    wait_for_log(host.first.log_path, "waiting for a successor")
    successor = host.start_container()
    assert host.first.wait(timeout=120) == 0
    host.assert_has_memory(successor)


def test_node_returns_to_the_old_container_when_the_new_one_stops(host):
    successor = host.start_container()
    wait_for_log(successor.log_path, "has moved")
    send_signal(successor, signal.SIGTERM)
    assert successor.wait(timeout=120) == 0
    host.assert_has_memory(host.first)


def test_old_container_continues_if_the_new_one_fails_to_start(host):
    successor = host.start_container(listen=host.address)
    assert successor.wait(timeout=120) != 0
    assert "handing over" in host.first.read_log()
    host.assert_has_memory(host.first)
    assert "new incarnation" not in host.first.read_log()


def test_standby_that_no_controller_accepts_stops_no_node(host):
    standby = host.start_container(controllers=host.reserve_address())
    wait_for_log(standby.log_path, "not taking over")
    assert fetch_probes(standby) == [200, 503, 503]
    send_signal(standby, signal.SIGTERM)
    assert standby.wait(timeout=120) == 0
    assert "standby" not in host.first.read_log()


def test_handover_waits_while_the_value_needs_the_node(host):
    host.peers[1].send_signal(signal.SIGSTOP)
    successor = host.start_container()
    wait_for_log(host.first.log_path, "postponing the handover")
    assert "is listening" not in successor.read_log()
    host.peers[1].send_signal(signal.SIGCONT)
    host.assert_has_memory(successor)


def test_crash_and_reload_find_their_keepers_in_the_directory(host):
    (supervisor_pid,) = list_children(host.first.pid)
    os.kill(list_children(supervisor_pid)[0], signal.SIGKILL)
    wait_for_log(host.first.log_path, "has moved")
    send_signal(host.first, signal.SIGHUP)
    wait_for_log(host.first.log_path, "has moved", count=2)
    host.assert_has_memory(host.first)


def test_socket_of_a_killed_container_is_removed(host):
    (stale_path,) = host.directory.glob("keeper-*")
    send_signal(host.first, signal.SIGKILL)
    host.first.wait(timeout=120)
    successor = host.start_container()
    wait_until(lambda: not stale_path.exists(), "the socket is removed")
    assert host.run_command("get", "key", "--timeout=120s").stdout == VALUE
    assert "inherited" not in successor.read_log()


def test_unsuitable_directory_is_refused(host):
    host.directory.chmod(0o777)
    for path, problem in (host.directory, "alone may write"), ("relative", "absolute path"):
        container = host.start_container(handover_directory=path)
        assert container.wait(timeout=120) == 2
        assert problem in container.read_log()
    result = run_stripecache("node", "--id=a", "--handover-directory=/a", expected_exit_code=2)
    assert "first process of a container" in result.stderr
