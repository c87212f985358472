"""A client uses the cluster that its address names, or raises, also while DNS fails."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import textwrap

import pytest

import stripecache

from harness import EXECUTABLE, is_listening, run_stripecache, wait_until

PROGRAM_HEADER = """
import asyncio, copy, os, pathlib, pickle, time
import pytest, stripecache
def set_hosts(text):
    pathlib.Path("/etc/hosts").write_text(text + "\\n")
"""


class NamedCluster:
    """A controller and three nodes, whose key "name" has the value `name`."""

    def __init__(self, name, address, start_daemon, reserve_address):
        self.address = address
        options = ["--initial-nodes=3", "--parity=1", "--groups=4", f"--state-file={name}.state"]
        self.controller = start_daemon("controller", "--listen", address, *options)
        self.node_addresses = [reserve_address() for _ in range(3)]
        self.nodes = [
            start_daemon("node", "--listen", node_address, "--controllers", address)
            for node_address in self.node_addresses
        ]
        wait_until(lambda: is_listening(address), "the controller listens")
        status = run_stripecache("status", "--wait", "--json", "--address", address)
        self.cluster_id = json.loads(status.stdout)["cluster_id"]
        run_stripecache("set", "name", "--address", address, input=name.encode())

    def stop_controller(self):
        self.controller.kill()
        self.controller.wait()


@pytest.fixture
def create_cluster(start_daemon, reserve_address):
    return lambda name, address=None: NamedCluster(
        name, address or reserve_address(), start_daemon, reserve_address
    )


@pytest.fixture
def run_with_hosts_file(tmp_path):
    """Runs a command in a private mount namespace, in which tmp_path/hosts is /etc/hosts."""
    (tmp_path / "hosts").touch()
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    script = 'for name in hosts nsswitch.conf; do mount --bind $name /etc/$name; done; exec "$@"'
    prefix = ["unshare", "--mount"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("requires mount namespaces")

    def run_command(*command, options=()):
        command = [*prefix, *options, "sh", "-ec", script, "sh", *command]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)

    return run_command


@pytest.fixture
def run_program(run_with_hosts_file):
    def run(source, **options):
        program = PROGRAM_HEADER + textwrap.dedent(source)
        result = run_with_hosts_file(sys.executable, "-c", program, **options)
        assert result.returncode == 0, result.stderr

    return run


@contextlib.contextmanager
def pause_daemons(*daemons):
    for daemon in daemons:
        daemon.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for daemon in daemons:
            daemon.send_signal(signal.SIGCONT)


def get_name(client):
    try:
        return client.get("name")
    except stripecache.UnavailableError as error:
        return str(error)


def test_seeds_of_two_clusters_are_an_error_that_names_both(create_cluster):
    first, second = create_cluster("first"), create_cluster("second")
    seeds = f"{first.address},{second.node_addresses[0]}"
    expected = [first.address, first.cluster_id, second.node_addresses[0], second.cluster_id]

    client = stripecache.Client(seeds)
    messages = [get_name(client), get_name(client)]
    with pytest.raises(stripecache.RefusedError) as error:
        client.set("name", b"overwritten")
    messages.append(str(error.value))
    for command in (["get", "name"], ["list"], ["status", "--wait"], ["drain", "node"]):
        messages.append(run_stripecache(*command, "--address", seeds, expected_exit_code=3).stderr)

    for message in messages:
        assert all(part in message for part in expected), message
    second.nodes[0].kill()
    second.nodes[0].wait()
    assert client.get("name") == b"first"


def test_late_reply_of_another_cluster_fails_the_later_calls(create_cluster):
    first, second = create_cluster("first"), create_cluster("second")
    client = stripecache.Client(f"{first.address},{second.node_addresses[0]}", timeout=300)
    with pause_daemons(second.nodes[0]):
        assert client.get("name") == b"first"

    wait_until(lambda: "different clusters" in str(get_name(client)), "the client raises")


def test_reused_seed_address_moves_no_running_client_and_fails_a_new_one(create_cluster):
    first = create_cluster("first")
    running = stripecache.Client(first.address)
    assert running.get("name") == b"first"
    first.stop_controller()
    assert stripecache.Client(first.address).get("name") == b"first"
    # The first cluster's nodes must not register with the new controller.
    with pause_daemons(*first.nodes):
        second = create_cluster("second", first.address)

    message = get_name(stripecache.Client(first.address))

    assert first.cluster_id in message and second.cluster_id in message
    assert running.get("name") == b"first"
    assert run_stripecache("get", "name", "--address", first.address).stdout == b"second"


def test_paused_cluster_is_not_replaced_by_one_reused_seed_address(create_cluster):
    first = create_cluster("first")
    client = stripecache.Client(",".join([first.address, *first.node_addresses]), timeout=4)
    assert client.get("name") == b"first"
    first.stop_controller()
    with pause_daemons(*first.nodes):
        create_cluster("second", first.address)
        for _ in range(2):
            with pytest.raises(stripecache.UnavailableError):
                client.get("name")

    wait_until(lambda: get_name(client) == b"first", "the cluster answers again")


def test_clients_copies_and_forks_follow_a_name_to_another_running_cluster(
    create_cluster, reserve_address, run_program
):
    port = reserve_address().split(":")[1]
    create_cluster("first", f"127.0.0.2:{port}")
    create_cluster("second", f"127.0.0.3:{port}")

    run_program(f"""
        set_hosts("127.0.0.2 production.test")
        client = stripecache.Client("production.test:{port}")
        unused = stripecache.Client("production.test:{port}")
        assert client.get("name") == b"first"

        set_hosts("127.0.0.3 production.test\\n127.0.0.2 staging.test")
        if (pid := os.fork()) == 0:
            os._exit(client.get("name") != b"second")
        assert os.waitpid(pid, 0)[1] == 0
        assert pickle.loads(pickle.dumps(client)).get("name") == b"second"
        assert stripecache.Client("staging.test:{port}").get("name") == b"first"
        assert client.get("name") == unused.get("name") == b"second"

        set_hosts("127.0.0.2 production.test")
        assert copy.copy(client).get("name") == b"first"

        set_hosts("127.0.0.3 production.test")
        while client.get("name") != b"second":
            time.sleep(0.1)
    """)


def test_silent_lookups_block_neither_constructors_nor_numeric_seeds(
    create_cluster, run_program, run_with_hosts_file, tmp_path
):
    address = create_cluster("first").address
    # Opening a FIFO without a writer blocks each lookup forever.
    (tmp_path / "hosts").unlink()
    os.mkfifo(tmp_path / "hosts")

    run_program(f"""
        assert stripecache.Client("{address},silent.test:1").get("name") == b"first"
        clients = [stripecache.AsyncClient("silent.test:1", timeout=0.2) for _ in range(20)]
        with pytest.raises(stripecache.UnavailableError, match="DNS"):
            asyncio.run(clients[0].get("name"))
        tasks = pathlib.Path("/proc/self/task")
        assert [path.read_text() for path in tasks.glob("*/comm")].count("stripecache-dns\\n") == 1
    """)
    for command in (["get", "name"], ["status"]):
        result = run_with_hosts_file(EXECUTABLE, *command, "--address", f"silent.test:1,{address}")
        assert result.returncode == 0, result.stderr
        result = run_with_hosts_file(EXECUTABLE, *command, "--address=a.test:1", "--timeout=200ms")
        assert result.returncode == 3 and "DNS" in result.stderr


@pytest.mark.parametrize(
    ("source", "error", "exit_code"),
    [("dns", "stripecache.UnavailableError", 3), ("files", "ValueError", 2)],
)
def test_only_a_permanent_lookup_failure_is_invalid_usage(
    source, error, exit_code, run_program, run_with_hosts_file, tmp_path
):
    (tmp_path / "nsswitch.conf").write_text(f"hosts: {source}\n")
    options = ["--net"]  # Without a network, a DNS query fails at once.

    run_program(
        f"""
        with pytest.raises({error}, match="cannot resolve host 'a.test'"):
            stripecache.Client("a.test:1").get("name")
        """,
        options=options,
    )
    for command in (["get", "name"], ["status"]):
        result = run_with_hosts_file(EXECUTABLE, *command, "--address=a.test:1", options=options)
        assert result.returncode == exit_code, result.stderr
