"""Running clients after the loss of the controller's state, a restart and a second `init`."""

import concurrent.futures
import os
import signal

import pytest
import redis
from supervised_cluster import list_keeper_names

import stripecache

from harness import is_listening, run_stripecache, wait_until


class DaemonCluster:
    def __init__(self, state_path, start_daemon, reserve_address, stop_mode):
        self.state_path = state_path
        self.stop_mode = stop_mode
        self.start_daemon = start_daemon
        self.controller_address, *self.node_addresses = (reserve_address() for _ in range(4))
        self.seeds = f"{self.controller_address},{self.node_addresses[0]}"
        self.daemons = {}

    def start_server(self, role, address, *options):
        self.daemons[address] = self.start_daemon(role, f"--listen={address}", *options)
        wait_until(lambda: is_listening(address), f"{address} listens")

    def form_cluster(self, group_count):
        """Starts `init` before the controller, so that at first only a node answers it."""
        for address in self.node_addresses:
            self.start_server(
                "node", address, f"--controllers={self.controller_address}", "--crash-retention=1s"
            )
        options = [f"--address={self.seeds}", "--timeout=120s"]
        with concurrent.futures.ThreadPoolExecutor() as executor:
            arguments = ["init", "--nodes=3", "--parity=1", f"--groups={group_count}", *options]
            init = executor.submit(run_stripecache, *arguments)
            concurrent.futures.wait([init], timeout=0.5)
            self.start_server(
                "controller", self.controller_address, f"--state-file={self.state_path}"
            )
            init.result()
        run_stripecache("status", "--wait", f"--address={self.controller_address}", options[1])

    def stop_daemon(self, address):
        daemon = self.daemons.pop(address)
        if self.stop_mode == "machine_crash":
            os.killpg(daemon.pid, signal.SIGKILL)  # The group includes a node's memory keeper.
        else:
            daemon.send_signal(signal.SIGINT if self.stop_mode == "interrupt" else signal.SIGKILL)
        daemon.wait()
        # While its keeper exists, a node would return to its cluster.
        wait_until(lambda: not list_keeper_names(address), "the keeper exits")

    def destroy_cluster(self):
        for address in list(self.daemons):
            self.stop_daemon(address)
        self.state_path.unlink()


@pytest.fixture
def create_cluster(request, tmp_path, start_daemon, reserve_address):
    return lambda name: DaemonCluster(
        tmp_path / name, start_daemon, reserve_address, getattr(request, "param", "process_crash")
    )


@pytest.mark.parametrize(
    "create_cluster", ["interrupt", "process_crash", "machine_crash"], indirect=True
)
def test_running_clients_and_gateways_move_to_the_new_cluster(
    create_cluster, start_daemon, reserve_address
):
    cluster = create_cluster("state")
    cluster.form_cluster(group_count=64)
    gateway_address = reserve_address()
    start_daemon("gateway", f"--listen={gateway_address}", f"--address={cluster.seeds}")
    wait_until(lambda: is_listening(gateway_address), "the gateway listens")
    gateway = redis.Redis(*gateway_address.split(":"))
    reader, writer, lister = (stripecache.Client(cluster.seeds, timeout=60) for _ in range(3))
    for client in (gateway, reader, writer, lister):
        client.set("old", b"old")

    cluster.destroy_cluster()
    cluster.form_cluster(group_count=2)

    writer.set("new", b"new")
    assert reader.get("new") == b"new"
    assert list(lister.list_keys()) == ["new"]
    assert gateway.get("new") == b"new"
    assert reader.get("old") is None


def test_client_keeps_its_cluster_when_another_one_reuses_a_seed_address(create_cluster):
    cluster, other = create_cluster("state"), create_cluster("other-state")
    cluster.form_cluster(group_count=2)
    client = stripecache.Client(cluster.seeds, timeout=5)
    client.set("key", b"value")
    for address in cluster.node_addresses[:2]:
        cluster.stop_daemon(address)
    other.node_addresses[1] = cluster.node_addresses[0]
    other.form_cluster(group_count=2)

    with pytest.raises(stripecache.UnavailableError):
        client.get("key")
