"""A rolling upgrade from the previous release, under load. `make test-upgrade` runs it."""

import contextlib
import functools
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
import wire_client as wire
from frame_proxy import run_frame_proxy
from secured_cluster import TeamCluster
from supervised_cluster import (
    SupervisedCluster,
    assert_crashes_keep_every_chunk,
    assert_values_hit,
    store_values,
    wait_for_log,
)
from tls_support import capture_packets

import stripecache
from stripecache._filesystem.listing import fetch_listing

from harness import (
    BUILD_DIRECTORY,
    EXECUTABLE,
    fetch_http,
    is_listening,
    run_stripecache,
    wait_until,
)

RELEASED_DIRECTORY = Path(os.environ.get("STRIPECACHE_RELEASED_BUILD_DIRECTORY", ""))
RELEASED_EXECUTABLE = RELEASED_DIRECTORY / "bin" / "stripecache"
CLUSTER_SIZE = 9
RELEASED_LEVEL, CURRENT_LEVEL = 3, 4
UPGRADE_STEP = "upgrade every daemon and client to 0.3.1"

pytestmark = [
    pytest.mark.release_only,
    pytest.mark.skipif(not RELEASED_EXECUTABLE.exists(), reason="runs in `make test-upgrade`"),
]


def read_version(executable):
    return subprocess.check_output([executable, "--version"], text=True).split()[1]


@pytest.fixture
def start_load(exit_stack):
    def start_process(build_directory, address, name):
        process = exit_stack.enter_context(
            subprocess.Popen(
                [sys.executable, Path(__file__).with_name("upgrade_load.py"), address, name],
                env=os.environ | {"PYTHONPATH": str(build_directory / "python")},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
        )
        exit_stack.callback(process.kill)
        assert process.stdout.readline() == b"ready\n"
        return process

    return start_process


@pytest.mark.parametrize("controller_position", [0, CLUSTER_SIZE // 2, CLUSTER_SIZE])
def test_rolling_upgrade_fails_no_call(
    controller_position, tmp_path, monkeypatch, start_daemon, reserve_address, start_load
):
    def run_command(*arguments, **options):
        return run_stripecache(*arguments, f"--address={address}", **options)

    def wait_for_healthy_status():
        def get_healthy_status():
            result = run_command("status", "--json", expected_exit_code=None)
            status = json.loads(result.stdout or "{}")
            states = [node["state"] for node in status.get("nodes", [])]
            return states == ["up"] * CLUSTER_SIZE and status["healthy"] and status

        return wait_until(get_healthy_status, "the cluster is healthy")

    def make_node_arguments():
        node_address = reserve_address()
        path = tmp_path / f"{node_address}.conf"
        path.write_text(f"listen = {node_address}\ncontrollers = {address}\n")
        return ("node", "--config", path)

    def install_program(executable):
        program_path.unlink(missing_ok=True)
        program_path.symlink_to(executable)

    def reload_node(node):
        """Runs the ExecReload of the released unit."""
        arguments = [f"--node-config={node.args[-1]}", f"--pid={node.pid}", "--timeout=120s"]
        return run_stripecache("reload", "--observation-time=0s", *arguments)

    def run_released_client(*arguments, **options):
        command = [RELEASED_EXECUTABLE, *arguments, f"--address={address}"]
        return subprocess.check_output(command, **options)

    monkeypatch.chdir(tmp_path)
    address = reserve_address()
    commands = [make_node_arguments() for _ in range(CLUSTER_SIZE)]
    commands.insert(controller_position, ("controller", f"--listen={address}"))
    program_path = tmp_path / "program"
    install_program(RELEASED_EXECUTABLE)
    daemons = [start_daemon(*command, executable=program_path) for command in commands]
    run_command("init", f"--nodes={CLUSTER_SIZE}", "--groups=8", "--timeout=60s")
    wait_for_healthy_status()
    loads = [
        start_load(RELEASED_DIRECTORY, address, "released"),
        start_load(BUILD_DIRECTORY, address, "current"),
    ]

    versions = [read_version(RELEASED_EXECUTABLE), read_version(EXECUTABLE)]
    compressible_value = b"0123456789" * 200_000
    run_released_client("set", "before", input=compressible_value)

    install_program(EXECUTABLE)
    for command, daemon in zip(commands, daemons, strict=True):
        if command == commands[-1]:
            assert "upgrade it" in run_command("upgrade", "finalize", expected_exit_code=3).stderr
        if command[0] == "node":
            reload_node(daemon)
            assert daemon.poll() is None
            assert "previous process has moved" in daemon.read_log()
        else:
            daemon.terminate()
            assert daemon.wait() == 0
            start_daemon(*command)
        status = wait_for_healthy_status()

    assert status["feature_level"] == RELEASED_LEVEL
    assert list(status["daemon_versions"].values()) == versions[1:] * len(commands)
    assert [client["version"] for client in status["client_versions"]] == versions
    assert run_command("get", "before").stdout == compressible_value

    run_command("upgrade", "finalize")
    assert wait_for_healthy_status()["feature_level"] == CURRENT_LEVEL
    late_node = start_daemon(*make_node_arguments(), executable=RELEASED_EXECUTABLE)
    wait_until(lambda: "upgrade the node" in late_node.read_log(), "a released node is refused")
    run_command("set", "after", input=compressible_value)
    assert run_released_client("get", "after") == compressible_value

    for load in loads:
        iteration_count, _ = load.communicate()
        assert load.returncode == 0
        assert int(iteration_count) > 0


def test_released_client_works_off_loopback_until_tls_is_required(
    start_remote_cluster, start_load, monkeypatch
):
    cluster = start_remote_cluster(executable=RELEASED_EXECUTABLE)
    monkeypatch.setenv("STRIPECACHE_TOKEN_FILE", cluster.token_file)
    released_load = start_load(RELEASED_DIRECTORY, cluster.address, "released")
    current_load = start_load(BUILD_DIRECTORY, cluster.address, "current")
    error = cluster.run_command("list", "--tls=required", expected_exit_code=3).stderr
    assert "the server has release 0.3.1" in error

    cluster.install_program(EXECUTABLE)
    cluster.apply_settings("")
    released_load.communicate()
    assert released_load.returncode == 0
    with capture_packets() as packets:
        cluster.run_command("get", "frame")
    assert packets and b"frame" not in packets

    cluster.apply_settings("tls = required")
    current_load.communicate()
    assert current_load.returncode == 0
    command = [RELEASED_EXECUTABLE, "get", "frame", f"--address={cluster.address}"]
    error = subprocess.run(command, capture_output=True, text=True).stderr
    assert "requires TLS, which needs a client of release 0.4.0" in error


@pytest.fixture
def released_cluster(tmp_path, start_daemon, reserve_address):
    cluster = SupervisedCluster(tmp_path, start_daemon, reserve_address, RELEASED_EXECUTABLE)
    store_values(cluster, 24)
    cluster.wait_until_healthy()
    return cluster


def test_all_released_nodes_reload_at_once_and_back_with_their_memory(released_cluster):
    cluster = released_cluster
    for count, executable in enumerate([EXECUTABLE, RELEASED_EXECUTABLE], start=1):
        cluster.install_program(executable)
        for node in cluster.nodes:
            node.send_signal(signal.SIGHUP)
        for node in cluster.nodes:
            wait_for_log(node.log_path, "previous process has moved", count)
        assert_values_hit(cluster, cluster.values)
        cluster.wait_until_healthy()


# Both succeed in a dry run, whose parent is the node. After it, the rack fails in the first step
# of a startup, and the metrics port, which the script occupies, in the last.
FAILING_SUCCESSOR = """#!{interpreter}
import os, socket, sys
is_dry_run = os.getppid() != {supervisor_pid}
if {fails_first}:
    options = [] if is_dry_run else ["--rack=a b"]
else:
    port = next(int(word.split(":")[1]) for word in sys.argv if word.startswith("--listen="))
    options = [f"--metrics-listen=127.0.0.2:{{port}}"]
    if not is_dry_run:
        listener = socket.create_server(("127.0.0.2", port))
        listener.set_inheritable(True)
os.execv("{executable}", ["{executable}", *sys.argv[1:], *options])
"""


def reload_to_failing_successors(cluster, tmp_path, fails_first):
    script_path = tmp_path / "fail-after-dry-run"
    script_path.write_text(
        FAILING_SUCCESSOR.format(
            interpreter=sys.executable,
            supervisor_pid=os.getpid(),
            fails_first=fails_first,
            executable=EXECUTABLE,
        )
    )
    script_path.chmod(0o755)
    cluster.install_program(script_path)
    assert 0 not in cluster.stop_nodes(signal.SIGHUP)


@pytest.mark.parametrize("fails_first", [True, False])
def test_rollback_before_the_memory_has_moved_keeps_the_chunks(
    released_cluster, tmp_path, fails_first
):
    cluster = released_cluster
    reload_to_failing_successors(cluster, tmp_path, fails_first)
    cluster.install_program(RELEASED_EXECUTABLE)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert all(re.search("inherited [1-9]", node.read_log()) for node in cluster.nodes)


@pytest.mark.parametrize("has_map", [True, False])
def test_rollback_reads_the_chunks_of_several_keepers(released_cluster, has_map):
    """The successor is killed with only some of the regions, or with all of them but no map."""
    cluster = released_cluster
    store_values(cluster, 100)
    node, *peers = cluster.nodes
    cluster.install_program(EXECUTABLE)
    for daemon in (cluster.controller, *peers):
        daemon.send_signal(signal.SIGSTOP)  # Prevents repair, which would hide a loss.
    if has_map:
        node.send_signal(signal.SIGHUP)
        wait_for_log(node.log_path, "reloaded, with a pause")
    else:
        node.kill()
        node.wait(timeout=120)
        node = cluster.start_daemon(*node.args[1:])
        wait_for_log(node.log_path, "has moved")
    expected_message = re.search("inherited .* of chunks", node.read_log())[0]
    node.kill()
    node.wait(timeout=120)
    node = cluster.start_daemon(*node.args[1:], executable=RELEASED_EXECUTABLE)
    wait_for_log(node.log_path, "has moved")
    assert expected_message in node.read_log()
    for daemon in (*peers, cluster.controller):
        daemon.send_signal(signal.SIGCONT)
    cluster.wait_until_healthy()
    cluster.wait_for_keeper_count(1)
    peers[0].kill()
    assert_values_hit(cluster, cluster.values)
    assert not re.search("corrupt|invalid", node.read_log())


@pytest.mark.parametrize("fails_first", [True, False])
def test_released_nodes_lose_nothing_to_successors_that_fail_at_startup(
    released_cluster, tmp_path, fails_first
):
    cluster = released_cluster
    reload_to_failing_successors(cluster, tmp_path, fails_first)
    cluster.start_nodes()
    assert all(node.wait(timeout=120) != 0 for node in cluster.nodes)
    cluster.install_program(EXECUTABLE)
    cluster.start_nodes()
    cluster.wait_for_logs("exited during startup")
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)
    cluster.wait_for_keeper_count(1)


@pytest.mark.parametrize("is_reload", [True, False])
def test_released_node_keeps_every_chunk_through_crashes_of_its_successors(
    released_cluster, is_reload
):
    released_cluster.install_program(EXECUTABLE)
    assert_crashes_keep_every_chunk(released_cluster, is_reload)


def test_restart_under_a_released_controller_ends_the_drain(
    tmp_path, start_daemon, reserve_address
):
    cluster = SupervisedCluster(
        tmp_path, start_daemon, reserve_address, controller_executable=RELEASED_EXECUTABLE
    )
    store_values(cluster, 4)
    node = cluster.nodes[0]
    node.terminate()
    node.wait(timeout=120)
    wait_until(lambda: "is draining" in cluster.controller.read_log(), "the drain has started")
    wait_for_log(start_daemon(*node.args[1:]).log_path, "has moved")
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


def test_prefix_delete_supersedes_a_confirmed_reservation(released_cluster):
    """The prefix delete falls between the last reservation of an empty value and its commit."""
    client = stripecache.Client(released_cluster.address, timeout=120)
    group = wire.KeyGroup(released_cluster, b"day/report")
    version = struct.pack("<IQQ?", group.group.generation, time.time_ns() // 1000, 1, False)
    for position in range(3):
        group.call_member(position, wire.RESERVE, version + struct.pack("<QQ?", 0, 0, True))
    client.delete_prefix("day/")
    record = version + struct.pack("<BQQBB8s?I", 0, 1, 0, 1, 1, wire.compute_crc(b""), False, 0)
    for position in range(3):
        with contextlib.suppress(wire.WireError):  # The tombstone's checkpoint may have fenced it.
            group.call_member(position, wire.COMMIT, record)
    assert client.stat("day/report") is None


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_upgrade_at_another_address_keeps_the_chunks(
    released_cluster, start_daemon, reserve_address, exit_stack, signal_number
):
    node, address = released_cluster.nodes[0], released_cluster.node_addresses[0]
    proxy_address, metrics_address = reserve_address(), reserve_address()
    exit_stack.enter_context(run_frame_proxy(proxy_address, address, lambda *_: None))
    node.send_signal(signal_number)
    node.wait(timeout=120)
    start_daemon(
        *node.args[1:], f"--advertise={proxy_address}", f"--metrics-listen={metrics_address}"
    )
    wait_until(lambda: is_listening(metrics_address), "the node serves metrics")
    wait_for_log(released_cluster.controller.log_path, f"at {proxy_address} is up")
    released_cluster.run_command("status", "--wait")
    metrics = fetch_http(metrics_address, "/metrics")[1]
    assert "reused_bytes" in metrics


def reload_each_node(cluster, executable):
    cluster.install_program(executable)
    for node in cluster.nodes:
        count = node.read_log().count("has moved") + 1
        node.send_signal(signal.SIGHUP)
        wait_for_log(node.log_path, "has moved", count)
    cluster.wait_until_healthy()


def count_records(cluster):
    status = json.loads(cluster.run_command("status", "--json").stdout)
    return sum(node["record_count"] for node in status["nodes"])


def test_lost_files_outlast_an_upgrade_and_a_rollback(released_cluster):
    cluster = released_cluster
    keys = [f"dataset-{index}/{'x' * 500}" for index in range(20)]
    keys += [f"dataset-long/{index:x>1011}" for index in range(10)]
    client = stripecache.Client(cluster.address, timeout=120)
    for key in keys:
        client.set(key, b"value", 0.1)
    wait_until(lambda: count_records(cluster) == 3 * len(cluster.values), "the tombstones are gone")
    expected_reasons = dict.fromkeys(keys, "expired")
    for key, executable in zip(keys, [EXECUTABLE, RELEASED_EXECUTABLE, EXECUTABLE], strict=False):
        client.set(key, b"rewritten")
        expected_reasons[key] = None
        reload_each_node(cluster, executable)
        files = fetch_listing(client, "dataset-").files
        reasons = {file["name"]: file.get("miss_reason") for file in files}
        assert reasons == expected_reasons
    assert count_records(cluster) == 3 * (len(cluster.values) + 3)
    assert_values_hit(cluster, store_values(cluster, 8))


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize(("is_rollback", "node_count"), [(False, 3), (True, 1), (True, 3)])
def test_restart_before_the_upgrade_is_final_keeps_the_memory(
    released_cluster, is_rollback, node_count, signal_number
):
    cluster = released_cluster
    cluster.install_program(EXECUTABLE)
    for node in cluster.nodes:
        node.send_signal(signal.SIGHUP)
    cluster.wait_for_logs("has moved")
    cluster.wait_until_healthy()
    nodes = cluster.nodes[:node_count]
    for node in nodes:
        node.send_signal(signal_number)
    for node in nodes:
        node.wait(timeout=120)
    if is_rollback:
        cluster.install_program(RELEASED_EXECUTABLE)
    successors = [
        cluster.start_daemon(*node.args[1:], executable=cluster.program_path) for node in nodes
    ]
    for node, successor in zip(nodes, successors, strict=True):
        wait_for_log(successor.log_path, "has moved")
        assert re.search("inherited .* of chunks", node.read_log())[0] in successor.read_log()
        assert "inherited 0 B" not in successor.read_log()
        assert "new incarnation" not in successor.read_log()
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


def reload_all_nodes(cluster, executable):
    cluster.install_program(executable)
    for node in cluster.nodes:
        node.send_signal(signal.SIGHUP)
    cluster.wait_for_logs("has moved")
    cluster.wait_until_healthy()


@pytest.mark.parametrize(
    "executables",
    [(RELEASED_EXECUTABLE, EXECUTABLE), (EXECUTABLE, RELEASED_EXECUTABLE)],
    ids=["upgrade", "rollback"],
)
def test_crash_of_all_nodes_keeps_the_records_if_the_release_changes(released_cluster, executables):
    cluster = released_cluster
    crashing_executable, next_executable = executables
    if crashing_executable != RELEASED_EXECUTABLE:
        reload_all_nodes(cluster, crashing_executable)
    assert_values_hit(cluster, cluster.values)
    cluster.stop_nodes(signal.SIGKILL)
    cluster.install_program(next_executable)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


@pytest.fixture
def upgraded_cluster(released_cluster, tmp_path):
    """The nodes have reloaded, and a rollback has replaced their program's file."""
    cluster = released_cluster
    copy_path = Path(shutil.copy(EXECUTABLE, tmp_path / "faulty-release"))
    reload_all_nodes(cluster, copy_path)
    copy_path.unlink()
    cluster.install_program(RELEASED_EXECUTABLE)
    return cluster


def test_rollback_after_a_crash_keeps_the_latest_writes(upgraded_cluster):
    cluster = upgraded_cluster
    cluster.set_value("key-0", b"overwritten")
    cluster.run_command("delete", "key-1")
    del cluster.values["key-1"]
    cluster.stop_nodes(signal.SIGKILL)
    cluster.start_nodes()
    cluster.wait_for_logs("has moved")
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)
    cluster.run_command("get", "key-1", expected_exit_code=1)


def test_released_node_keeps_its_records_if_its_successor_never_starts(released_cluster, tmp_path):
    cluster = released_cluster
    script_path = tmp_path / "exit-after-dry-run"
    script_path.write_text(
        f'#!/bin/sh\n[ $PPID = {os.getpid()} ] && exit 1\nexec {EXECUTABLE} "$@"\n'
    )
    script_path.chmod(0o755)
    cluster.install_program(script_path)
    cluster.stop_nodes(signal.SIGHUP)
    cluster.install_program(EXECUTABLE)
    cluster.start_nodes()
    cluster.wait_for_logs("has moved")
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


def test_released_client_keeps_its_token_file_beside_named_tokens(
    tmp_path, start_daemon, reserve_address
):
    def run_released_client(token_name, *arguments):
        options = f"--address={cluster.address}", f"--token-file={tmp_path / token_name}"
        return subprocess.run([RELEASED_EXECUTABLE, *arguments, *options], capture_output=True)

    program_path = tmp_path / "program"
    program_path.symlink_to(RELEASED_EXECUTABLE)
    cluster = TeamCluster(
        tmp_path, functools.partial(start_daemon, executable=program_path), reserve_address
    )
    assert stripecache.Client(**cluster.get_client_options("write")).memoize()(lambda: 1)() == 1
    assert "upgrade" in cluster.run_command("admin", "token", "list").stderr
    program_path.unlink()
    program_path.symlink_to(EXECUTABLE)
    cluster.kill_daemon(cluster.address)
    cluster.restart_daemon(cluster.address)
    for address in cluster.node_addresses:
        cluster.daemons[address].send_signal(signal.SIGHUP)
        wait_for_log(cluster.daemons[address].log_path, "has moved")
    assert "upgrade finalize" in cluster.run_command("admin", "token", "create", "team").stderr
    cluster.run_admin("upgrade", "finalize")
    cluster.create_token("team", "--read=key")
    assert cluster.run_command("team", "get", "key").stdout == b"old"
    assert run_released_client("read", "get", "key").stdout == b"old"
    assert run_released_client("write", "delete", "--prefix=k").returncode == 0
    assert b"needs a client of release 0.4.0" in run_released_client("team", "get", "key").stderr


def test_upgraded_cluster_enables_zones_and_then_refuses_a_released_client(released_cluster):
    def survives_zone():
        status = json.loads(cluster.run_command("status", "--json").stdout)
        return status["failure_tolerance"]["zones_enabled"] and status["failure_tolerance"]["zones"]

    cluster = released_cluster
    released_get = [RELEASED_EXECUTABLE, "get", "key-0", f"--address={cluster.address}"]
    cluster.stop_nodes(signal.SIGTERM)
    cluster.install_program(EXECUTABLE)
    cluster.start_nodes("--zone={address}")
    cluster.wait_for_logs("has moved")
    cluster.wait_until_healthy()
    assert "upgrade finalize" in cluster.run_command("enable-zones", expected_exit_code=3).stderr
    cluster.run_command("upgrade", "finalize")
    assert subprocess.check_output(released_get) == cluster.values["key-0"]

    cluster.run_command("enable-zones")
    wait_until(survives_zone, "the cluster survives a zone")
    error = subprocess.run(released_get, capture_output=True).stderr
    assert b"places stripes by zone, which needs a client of release 0.4.0" in error
    cluster.nodes[0].kill()
    assert_values_hit(cluster, cluster.values)


def lower_stored_feature_level(path, level):
    """Rewrites a released controller's state, whose map ends with the level."""
    signature, contents = path.read_bytes().split(b"\n", 1)
    body = bytearray(contents[16:])
    # The drain version and two empty lists follow the map.
    offset = len(body) - struct.calcsize("<H?QQII")
    assert struct.unpack_from("<H", body, offset) == (RELEASED_LEVEL,)
    struct.pack_into("<H", body, offset, level)
    path.write_bytes(
        signature + b"\n" + contents[:4] + wire.compute_crc(body) + contents[12:16] + body
    )


@pytest.fixture
def stop_at_level(tmp_path, start_daemon, reserve_address):
    """A function that returns a stopped cluster whose controller's state has the given level."""

    def stop_cluster(level):
        cluster = SupervisedCluster(
            tmp_path, start_daemon, reserve_address, RELEASED_EXECUTABLE, RELEASED_EXECUTABLE
        )
        cluster.wait_until_healthy()
        state_path = tmp_path / "stripecache-controller.state"
        wait_until(lambda: b"127.0.0.1" in state_path.read_bytes(), "the state has the nodes")
        cluster.controller.terminate()
        cluster.controller.wait(timeout=120)
        cluster.stop_nodes(signal.SIGINT)
        lower_stored_feature_level(state_path, level)
        return cluster

    return stop_cluster


@pytest.mark.parametrize("level", [1, 2])
def test_stopped_cluster_starts_from_a_state_of_any_level(stop_at_level, start_daemon, level):
    cluster = stop_at_level(level)
    cluster.install_program(EXECUTABLE)
    start_daemon(*cluster.controller.args[1:])
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert json.loads(cluster.run_command("status", "--json").stdout)["feature_level"] == 3
    assert_values_hit(cluster, store_values(cluster, 4))


def test_running_cluster_below_level_3_is_refused_and_loses_nothing(stop_at_level, start_daemon):
    def run_released_command(*arguments, **options):
        command = [RELEASED_EXECUTABLE, *arguments, f"--address={cluster.address}"]
        return subprocess.check_output(command, **options)

    def replace_controller(executable):
        cluster.controller.terminate()
        cluster.controller.wait(timeout=120)
        cluster.controller = start_daemon(*cluster.controller.args[1:], executable=executable)

    def is_supported(address):
        result = run_stripecache("get", "key", f"--address={address}", expected_exit_code=None)
        return result.returncode == 0

    cluster = stop_at_level(2)
    replace_controller(RELEASED_EXECUTABLE)
    cluster.start_nodes()
    run_released_command("status", "--wait")
    run_released_command("set", "key", input=b"value")

    assert UPGRADE_STEP in cluster.run_command("get", "key", expected_exit_code=3).stderr
    cluster.install_program(EXECUTABLE)
    node = cluster.nodes[0]
    node.send_signal(signal.SIGHUP)
    wait_for_log(node.log_path, UPGRADE_STEP)
    assert node.poll() is None
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes()
    assert all(node.wait(timeout=120) != 0 for node in cluster.nodes)
    cluster.wait_for_logs(UPGRADE_STEP)
    cluster.install_program(RELEASED_EXECUTABLE)
    cluster.start_nodes()
    cluster.wait_for_logs("has moved")
    replace_controller(EXECUTABLE)
    wait_for_log(cluster.controller.log_path, UPGRADE_STEP)

    replace_controller(RELEASED_EXECUTABLE)
    run_released_command("status", "--wait")
    run_released_command("upgrade", "finalize")
    wait_until(lambda: all(map(is_supported, cluster.node_addresses)), "each node has level 3")
    reload_each_node(cluster, EXECUTABLE)
    assert cluster.get_value("key") == b"value"
