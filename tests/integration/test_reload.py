"""Reloads by SIGHUP, and restarts after SIGTERM or a crash, on real processes."""

import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from supervised_cluster import (
    SupervisedCluster,
    assert_crashes_keep_every_chunk,
    assert_values_hit,
    expect_known_issue,
    list_children,
    store_values,
    wait_for_log,
)

from harness import EXECUTABLE, Daemon, fetch_http, is_listening, wait_until


def find_keeper(pid):
    return wait_until(lambda: list_children(pid), "the node has a keeper")[0]


def compile_library(source, output_path):
    command = ["g++", "-w", "-shared", "-fPIC", "-xc++", "-", "-o", output_path]
    subprocess.run(command, input=source, text=True, check=True)
    return output_path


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


def test_reload_changes_the_host_of_the_metrics_port(tmp_path, reserve_address):
    port = int(reserve_address().split(":")[1])
    token_path = tmp_path / "token"
    token_path.write_text("a-token-for-the-wildcard-address")
    secret_path = tmp_path / "secret"
    secret_path.write_text("a-secret-for-the-wildcard-address")
    options = {
        "metrics-listen": f"127.0.0.1:{port}",
        "admin-token-file": token_path,
        "node-secret-file": secret_path,
    }
    with ConfiguredNode(tmp_path, reserve_address(), **options) as node:

        def reload_node(host):
            def list_outcomes():
                return re.findall("reloaded|reload failed", node.read_log())

            count = len(list_outcomes())
            node.write_configuration(**{"metrics-listen": f"{host}:{port}"})
            node.send_signal(signal.SIGHUP)
            return wait_until(lambda: list_outcomes()[count:], "the reload has ended")[0]

        wait_until(lambda: is_listening(f"127.0.0.1:{port}"), "the node serves metrics")
        with socket.create_server(("127.0.0.3", port)):
            assert reload_node("0.0.0.0") == "reload failed"
        for host, reachable_host in [("0.0.0.0", "127.0.0.2"), ("127.0.0.3", "127.0.0.3")]:
            assert reload_node(host) == "reloaded"
            wait_until(lambda x=reachable_host: is_listening(f"{x}:{port}"), "the port is open")
        assert not is_listening(f"127.0.0.2:{port}")


@pytest.mark.parametrize(
    ("signal_number", "retention"), [(signal.SIGINT, "1h"), (signal.SIGKILL, "100ms")]
)
def test_stopped_node_leaves_no_memory(tmp_path, reserve_address, signal_number, retention):
    with ConfiguredNode(tmp_path, reserve_address(), **{"crash-retention": retention}) as node:
        keeper = find_keeper(node.pid)
        node.send_signal(signal_number)
        wait_until(lambda: has_exited(keeper), "the keeper has exited")


def test_dead_keeper_is_replaced_and_reported(tmp_path, reserve_address, start_daemon):
    address, metrics_address = reserve_address(), reserve_address()
    with ConfiguredNode(tmp_path, address, **{"metrics-listen": metrics_address}) as node:
        wait_until(lambda: is_listening(metrics_address), "the node serves metrics")
        os.kill(find_keeper(node.pid), signal.SIGKILL)
        wait_for_log(node.log_path, "has exited; starting another")
        metrics = fetch_http(metrics_address, "/metrics")[1]
        assert 'event="keeper.exited"} 1' in metrics
        assert "stripecache_memory_keeper_missing 0" in metrics
        node.kill()
        node.wait()
        wait_for_log(start_daemon(*node.args[1:]).log_path, "inherited")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to listen as another user")
def test_sockets_of_another_user_do_not_disable_the_keeper(
    tmp_path, reserve_address, start_daemon, exit_stack
):
    address, metrics_address = reserve_address(), reserve_address()
    os.seteuid(65534)
    try:
        for suffix in ("", "-ffffffffffffffff-0"):
            listener = exit_stack.enter_context(socket.socket(socket.AF_UNIX))
            listener.bind(f"\0stripecache-memory-{address}{suffix}")
            listener.listen(0)  # The first start fills the backlog.
    finally:
        os.seteuid(0)
    with ConfiguredNode(tmp_path, address, **{"metrics-listen": metrics_address}) as node:
        wait_until(lambda: is_listening(metrics_address), "the node serves metrics")
        assert "memory_keeper_missing 0" in fetch_http(metrics_address, "/metrics")[1]
        node.kill()
        node.wait()
        wait_for_log(start_daemon(*node.args[1:]).log_path, "inherited")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_between_the_dry_run_and_exec_stops_the_node(
    tmp_path, reserve_address, signal_number
):
    for _ in range(5):
        with ConfiguredNode(tmp_path, reserve_address()) as node:
            keeper = find_keeper(node.pid)
            node.send_signal(signal.SIGHUP)
            # The interval is too short for wait_until.
            dry_run_pids = set()
            while "reload" not in node.read_log() and node.poll() is None:
                children = set(list_children(node.pid)) - {keeper}
                if dry_run_pids - children:
                    break
                dry_run_pids = children
            node.send_signal(signal_number)
            assert node.wait(timeout=120) == 0


@pytest.mark.release_only
@pytest.mark.parametrize("signal_number", [signal.SIGABRT, signal.SIGSEGV])
def test_crash_logs_a_stack_trace_and_dumps_no_core(tmp_path, reserve_address, signal_number):
    with ConfiguredNode(tmp_path, reserve_address()) as node:
        hard_limit = resource.getrlimit(resource.RLIMIT_CORE)[1]
        resource.prlimit(node.pid, resource.RLIMIT_CORE, (hard_limit, hard_limit))
        node.send_signal(signal_number)
        result = os.waitid(os.P_PID, node.pid, os.WEXITED | os.WNOWAIT)
        assert (result.si_code, result.si_status) == (os.CLD_KILLED, signal_number)
        assert "program(+0x" in node.read_log()


@pytest.mark.release_only
def test_node_is_never_dumpable_where_a_dump_would_kill_its_keeper(reserve_address, start_daemon):
    address = reserve_address()
    # Root owns the files in /proc of a process that is not dumpable.
    command = ["setpriv", "--regid=65534", "--keep-groups"] if os.getegid() == 0 else []
    command += ["setarch", "--uname-2.6", EXECUTABLE, "node", f"--listen={address}"]
    node = start_daemon(*command[1:], f"--controllers={address}", executable=command[0])
    wait_until(lambda: is_listening(address), "the node listens")
    node.send_signal(signal.SIGHUP)
    wait_for_log(node.log_path, "reloaded")
    assert os.stat(f"/proc/{node.pid}/status").st_gid == 0


def test_reload_takes_its_addresses_from_the_dry_run(tmp_path, start_daemon):
    namespace_options = ["--map-root-user", "--mount", "--net"]
    if subprocess.run(["unshare", *namespace_options, "true"]).returncode != 0:
        pytest.skip("needs private namespaces")
    hosts_path, program_path = tmp_path / "hosts", tmp_path / "program"
    hosts_path.write_text("127.0.0.1 cache.test\n")
    program_path.symlink_to(EXECUTABLE)
    ports = {"controllers": 7400, "listen": 7401, "advertise": 7401, "metrics-listen": 7411}
    options = " ".join(f"--{name}=cache.test:{port}" for name, port in ports.items())
    script = (
        f"ip link set lo up && mount --bind {hosts_path} /etc/hosts && "
        f"exec {program_path} node {options}"
    )
    node = start_daemon(*namespace_options, "sh", "-c", script, executable="unshare")
    wait_for_log(node.log_path, "has a memory limit")
    program_path.unlink()
    # After the dry run, every lookup fails.
    program_path.write_text(
        f'#!/bin/bash\n[ $$ = {node.pid} ] && : >{hosts_path}\nexec {EXECUTABLE} "$@"\n'
    )
    program_path.chmod(0o755)
    node.send_signal(signal.SIGHUP)
    wait_for_log(node.log_path, "previous process has moved")
    assert hosts_path.read_text() == ""


@pytest.fixture
def supervised_cluster(tmp_path, start_daemon, reserve_address):
    return SupervisedCluster(tmp_path, start_daemon, reserve_address)


def test_sigterm_restarts_of_all_nodes_keep_every_object(supervised_cluster):
    cluster = supervised_cluster
    store_values(cluster, 10)
    for _ in range(3):
        cluster.stop_nodes(signal.SIGTERM)
        cluster.start_nodes()
        cluster.wait_for_logs("inherited")  # The next SIGTERM arrives while memory is moving.
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)
    cluster.wait_for_keeper_count(1)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGABRT])
def test_crashes_of_all_nodes_keep_every_object(supervised_cluster, signal_number):
    cluster = supervised_cluster
    store_values(cluster, 10)
    for index in range(3):
        cluster.set_value(f"key-{index}", b"newer")
        cluster.run_command("delete", f"key-{index + 3}")
        del cluster.values[f"key-{index + 3}"]
        cluster.stop_nodes(signal_number)
        cluster.start_nodes()
        cluster.wait_for_logs("inherited")
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)
    for index in range(3, 6):
        cluster.run_command("get", f"key-{index}", expected_exit_code=1)
    cluster.wait_for_keeper_count(1)


def test_sigterm_of_process_groups_just_after_a_reload_keeps_every_object(supervised_cluster):
    cluster = supervised_cluster
    store_values(cluster, 100)
    for node in cluster.nodes:
        node.send_signal(signal.SIGHUP)
    cluster.wait_for_logs("inherited")
    for node in cluster.nodes:
        os.killpg(node.pid, signal.SIGTERM)
    for node in cluster.nodes:
        node.wait(timeout=120)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


@pytest.mark.parametrize(
    ("level_line", "expected_message"),
    [("", "is older than release 0.3.1"), ("highest feature level: 3", "implements only level 3")],
)
def test_reload_to_a_program_below_the_feature_level_fails(
    supervised_cluster, tmp_path, level_line, expected_message
):
    cluster = supervised_cluster
    store_values(cluster, 2)
    script_path = tmp_path / "old-release"
    script_path.write_text(f"#!/bin/sh\necho '{level_line}'\necho 'the reload can proceed'\n")
    script_path.chmod(0o755)
    cluster.install_program(script_path)
    node = cluster.nodes[0]
    node.send_signal(signal.SIGHUP)
    wait_until(
        lambda: node.poll() is not None or "reload failed" in node.read_log(), "it has ended"
    )
    assert f"the installed program {expected_message}" in node.read_log()
    assert node.poll() is None
    assert_values_hit(cluster, cluster.values)


def test_node_continues_its_stopped_keeper(supervised_cluster):
    cluster = supervised_cluster
    store_values(cluster, 4)
    for node in cluster.nodes:
        os.kill(find_keeper(node.pid), signal.SIGSTOP)
    cluster.wait_for_logs("sending it SIGCONT")
    for node in cluster.nodes:
        node.send_signal(signal.SIGHUP)
    cluster.wait_for_logs("has moved")
    assert_values_hit(cluster, cluster.values)


@pytest.mark.release_only
def test_successor_waits_for_a_stopped_keeper(supervised_cluster):
    cluster = supervised_cluster
    store_values(cluster, 4)
    keepers = [find_keeper(node.pid) for node in cluster.nodes]
    cluster.stop_nodes(signal.SIGTERM)
    for keeper in keepers:
        os.kill(keeper, signal.SIGSTOP)
    cluster.start_nodes()
    for node in cluster.nodes:
        wait_for_log(node.log_path, "does not respond", count=4)
    for keeper in keepers:
        os.kill(keeper, signal.SIGCONT)
    cluster.wait_for_logs("has moved")
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


@pytest.mark.release_only
def test_signal_ends_the_wait_for_a_stopped_keeper(supervised_cluster):
    cluster = supervised_cluster
    store_values(cluster, 4)
    keepers = [find_keeper(node.pid) for node in cluster.nodes]
    cluster.stop_nodes(signal.SIGKILL)
    for keeper in keepers:
        os.kill(keeper, signal.SIGSTOP)
    cluster.start_nodes()
    cluster.wait_for_logs("has a memory limit")
    assert cluster.stop_nodes(signal.SIGTERM) == {3}
    for keeper in keepers:
        os.kill(keeper, signal.SIGCONT)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


@pytest.mark.release_only
def test_signal_ends_the_wait_for_a_keeper_that_never_accepts(reserve_address, start_daemon):
    address = reserve_address()
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"\0stripecache-memory-{address}-0")
        listener.listen()
        node = start_daemon("node", f"--listen={address}", f"--controllers={address}")
        wait_for_log(node.log_path, "has a memory limit")
        node.terminate()
        assert node.wait(timeout=120) == 3


@pytest.mark.release_only
def test_signal_ends_the_wait_for_a_keeper_that_stops_while_memory_moves(
    supervised_cluster, tmp_path
):
    cluster = supervised_cluster
    store_values(cluster, 24)
    node = cluster.nodes[0]
    keeper = find_keeper(node.pid)
    # The successor sends this request immediately before it serves.
    source = f"""
        #include <signal.h>
        #include <sys/socket.h>
        extern "C" ssize_t send(int socket, const void* bytes, size_t size, int flags) {{
          if (size == 24 && *static_cast<const long*>(bytes) == 1) kill({keeper}, SIGSTOP);
          return sendto(socket, bytes, size, flags, nullptr, 0);
        }}
    """
    library = compile_library(source, tmp_path / "stop_keeper.so")
    node.kill()
    node.wait(timeout=120)
    node = cluster.start_daemon(f"LD_PRELOAD={library}", *node.args, executable="env")
    try:
        wait_for_log(node.log_path, "does not respond")
        node.terminate()
        assert node.wait(timeout=120) == 3
    finally:
        os.kill(keeper, signal.SIGCONT)
    cluster.nodes[0] = cluster.start_daemon(*node.args[3:])
    wait_for_log(cluster.nodes[0].log_path, "has moved")
    assert_values_hit(cluster, cluster.values)


@pytest.mark.release_only
def test_oom_kill_keeps_the_memory(request, reserve_address, start_daemon):
    """Sends the signals of the kernel's OOM killer, which kills all users of an address space."""

    def read_mappings(pid):
        return {path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/maps")} - {""}

    def start_node():
        node = start_daemon("node", f"--listen={address}", f"--controllers={address}")
        wait_for_log(node.log_path, "heartbeat to controller")
        return node

    address = reserve_address()
    node = start_node()
    node.send_signal(signal.SIGSTOP)
    os.waitpid(node.pid, os.WUNTRACED)
    for pid in list_children(node.pid):
        if read_mappings(pid) == read_mappings(node.pid):
            os.kill(pid, signal.SIGKILL)
    node.kill()
    node.wait(timeout=120)
    log = start_node().read_log()
    expect_known_issue(request, "the keeper shares the address space of the node")
    assert "inherited" in log


@pytest.mark.release_only
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_node_exits_while_its_disk_is_stalled(
    signal_number, tmp_path, start_daemon, reserve_address
):
    source = """
        #include <unistd.h>
        extern "C" int fsync(int) { write(2, "in fsync\\n", 9); for (;;) pause(); }
    """
    library = compile_library(source, tmp_path / "stalled_fsync.so")
    address = reserve_address()
    start_daemon("controller", f"--listen={address}")
    arguments = "node", "--listen=127.0.0.1:0", f"--controllers={address}"
    node = start_daemon(f"LD_PRELOAD={library}", EXECUTABLE, *arguments, executable="env")
    wait_for_log(node.log_path, "in fsync")
    node.send_signal(signal_number)
    assert node.wait(timeout=60) == 0


def test_reload_keeps_the_drain_of_an_operator(start_cluster):
    cluster = start_cluster(nodes=8, groups=16)
    cluster.run_command("drain", "--wait", "node-3")
    cluster.run_command("reload", "node-3")
    nodes = cluster.get_status()["nodes"]
    assert [node["id"] for node in nodes if node["drained"]] == ["node-3"]


def test_shutdown_command_frees_the_memory_at_once(supervised_cluster):
    store_values(supervised_cluster, 2)
    supervised_cluster.run_command("shutdown", "--discard-data")
    supervised_cluster.wait_for_keeper_count(0)


@pytest.mark.parametrize(
    ("signal_number", "retention"), [(signal.SIGINT, "1h"), (signal.SIGTERM, "100ms")]
)
def test_stopped_cluster_leaves_no_memory(supervised_cluster, signal_number, retention):
    cluster = supervised_cluster
    store_values(cluster, 10)
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes(retention=retention)
    cluster.wait_for_logs("inherited" if signal_number == signal.SIGINT else "has moved")
    cluster.stop_nodes(signal_number)
    cluster.wait_for_keeper_count(0)


# With long keys, the rows are too large to be copied, so a startup moves their regions.
@pytest.mark.parametrize("long_key_count", [0, 40])
def test_successors_that_fail_at_startup_lose_nothing(supervised_cluster, tmp_path, long_key_count):
    cluster = supervised_cluster
    store_values(cluster, 1 if long_key_count else 10)
    for index in range(long_key_count):
        cluster.set_value(f"{index:01000}", b"value")
    script_path = tmp_path / "abort-after-dry-run"
    script_path.write_text(
        f"#!/bin/sh\n[ $PPID = {os.getpid()} ] && ulimit -c 0 && kill -ABRT $$\n"
        f'exec {EXECUTABLE} "$@"\n'
    )
    script_path.chmod(0o755)
    cluster.install_program(script_path)
    assert cluster.stop_nodes(signal.SIGHUP) == {-signal.SIGABRT}
    cluster.install_program(EXECUTABLE)
    for _ in range(3):
        cluster.start_nodes(f"--metrics-listen={cluster.address}")  # The last step of a startup.
        assert all(node.wait(timeout=120) != 0 for node in cluster.nodes)
        cluster.wait_for_logs("inherited")
    cluster.start_nodes()
    cluster.wait_for_logs("exited during startup")
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)
    cluster.wait_for_keeper_count(1)


def test_snapshot_is_not_used_again_after_a_successor_has_served(supervised_cluster):
    cluster = supervised_cluster
    store_values(cluster, 40)  # The keepers with the snapshots outlast the next set.
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes()
    cluster.wait_for_logs("inherited")
    cluster.set_value("key-0", b"newer")
    for node in cluster.nodes:
        os.killpg(node.pid, signal.SIGKILL)  # Only the first keepers remain.
    for node in cluster.nodes:
        node.wait()
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert not any("inherited" in node.read_log() for node in cluster.nodes)
    cluster.run_command("get", "key-0", expected_exit_code=1)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_restart_of_all_nodes_with_other_ids_keeps_the_values(supervised_cluster, signal_number):
    cluster = supervised_cluster
    store_values(cluster, 2)
    cluster.stop_nodes(signal_number)
    cluster.start_nodes("--id=other-{address}")

    def has_only_new_ids():
        output = cluster.run_command("status", "--json", expected_exit_code=None).stdout
        node_ids = sorted(node["id"] for node in json.loads(output or "{}").get("nodes", []))
        return node_ids == sorted(f"other-{address}" for address in cluster.node_addresses)

    cluster.wait_for_logs("has moved")
    cluster.run_command("status", "--wait", "--timeout=120s")
    assert_values_hit(cluster, cluster.values)
    wait_until(has_only_new_ids, "the status has the new ids")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_restart_with_moved_state_files_keeps_the_values(
    supervised_cluster, tmp_path, signal_number
):
    cluster = supervised_cluster
    store_values(cluster, 2)
    cluster.stop_nodes(signal_number)
    for address in cluster.node_addresses:
        (tmp_path / f"stripecache-node-{address}.membership").rename(tmp_path / f"moved-{address}")
    cluster.start_nodes("--state-file=moved-{address}")
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_restart_with_new_state_files_keeps_the_values(supervised_cluster, tmp_path, signal_number):
    cluster = supervised_cluster
    store_values(cluster, 2)
    cluster.stop_nodes(signal_number)
    cluster.start_nodes("--state-file=other-{address}")
    cluster.wait_for_logs("has moved")
    assert not any("new incarnation" in node.read_log() for node in cluster.nodes)
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)
    assert not list(tmp_path.glob("*.membership"))
    for address in cluster.node_addresses:
        wait_until((tmp_path / f"other-{address}").exists, "the new state file exists")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_restart_of_all_nodes_at_other_addresses_is_refused_and_keeps_the_values(
    supervised_cluster, start_daemon, reserve_address, signal_number
):
    cluster = supervised_cluster
    store_values(cluster, 2)
    cluster.stop_nodes(signal_number)
    cluster.nodes = [
        start_daemon(*node.args[1:], f"--advertise={reserve_address()}") for node in cluster.nodes
    ]
    cluster.wait_for_logs("new incarnation")
    for node in cluster.nodes:
        assert "4 groups have no quorum" in node.read_log()
        assert node.wait(timeout=120) == 3
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


@pytest.mark.parametrize(("node_count", "value_count"), [(1, 2), (3, 0)])
def test_restart_at_another_address_proceeds_if_no_value_depends_on_the_records(
    supervised_cluster, start_daemon, reserve_address, node_count, value_count
):
    cluster = supervised_cluster
    store_values(cluster, value_count)
    for node in cluster.nodes[:node_count]:
        node.terminate()
        node.wait(timeout=120)
    for node in cluster.nodes[:node_count]:
        successor = start_daemon(*node.args[1:], f"--advertise={reserve_address()}")
        wait_for_log(successor.log_path, "starting a new incarnation: --advertise has changed")
    assert_values_hit(cluster, cluster.values)


@pytest.mark.release_only
def test_restart_continues_if_the_previous_state_file_cannot_be_removed(
    supervised_cluster, tmp_path, monkeypatch
):
    cluster = supervised_cluster
    store_values(cluster, 2)
    source = '#include <cerrno>\nextern "C" int unlink(const char*) { errno = EROFS; return -1; }'
    library_path = compile_library(source, tmp_path / "read_only.so")
    cluster.stop_nodes(signal.SIGTERM)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library_path))
        cluster.start_nodes("--state-file=other-{address}")
    cluster.wait_for_logs("Read-only file system")
    assert not any("new incarnation" in node.read_log() for node in cluster.nodes)
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


@pytest.mark.release_only
def test_new_state_file_keeps_the_values_while_a_controller_recovers_the_map(
    supervised_cluster, start_daemon
):
    cluster = supervised_cluster
    store_values(cluster, 2)
    *restarted_nodes, running_node = cluster.nodes
    running_node.send_signal(signal.SIGSTOP)
    for process in [cluster.controller, *restarted_nodes]:
        process.kill()
        process.wait()
    start_daemon("controller", f"--listen={cluster.address}", "--state-file=other-store")
    for index, node in enumerate(restarted_nodes):
        cluster.nodes[index] = start_daemon(*node.args[1:], f"--state-file=other-{index}")
    for node in cluster.nodes[:-1]:
        wait_for_log(node.log_path, "the controller has no cluster")
    running_node.send_signal(signal.SIGCONT)
    cluster.wait_until_healthy()
    assert_values_hit(cluster, cluster.values)


def test_new_deployment_at_the_same_addresses_starts_empty(
    supervised_cluster, tmp_path, start_daemon
):
    cluster = supervised_cluster
    store_values(cluster, 2)
    cluster.stop_nodes(signal.SIGTERM)
    cluster.controller.kill()
    cluster.controller.wait()
    cluster.start_nodes("--state-file=other-{address}")
    cluster.wait_for_logs("--state-file is new")
    assert cluster.stop_nodes(signal.SIGTERM) == {3}
    cluster.start_nodes("--state-file=other-{address}")
    wait_for_log(cluster.nodes[0].log_path, "--state-file is new", 2)
    start_daemon(*cluster.controller.args[1:], "--state-file=other-store")
    cluster.wait_for_logs("nor the controller has the previous cluster")
    cluster.wait_until_healthy()
    cluster.run_command("get", "key-0", expected_exit_code=1)
    assert len(list(tmp_path.glob("*.membership"))) == 3


@pytest.mark.parametrize("uses_older_copy", [False, True])
def test_snapshot_is_not_used_after_an_incarnation_that_missed_its_keeper(
    supervised_cluster, tmp_path, start_daemon, reserve_address, uses_older_copy
):
    node, address = supervised_cluster.nodes[0], supervised_cluster.node_addresses[0]
    node.terminate()
    node.wait(timeout=120)
    state_path = tmp_path / f"stripecache-node-{address}.membership"
    contents = state_path.read_bytes()
    other_address = reserve_address()
    other_node = start_daemon(
        "node",
        f"--listen={other_address}",
        f"--controllers={other_address}",
        f"--state-file={state_path}",
    )
    wait_until(lambda: state_path.read_bytes() != contents, "the state file has changed")
    other_node.send_signal(signal.SIGINT)
    other_node.wait(timeout=120)
    (tmp_path / "copy").write_bytes(contents)
    options = ["--state-file=copy"] if uses_older_copy else []
    wait_for_log(start_daemon(*node.args[1:], *options).log_path, "another incarnation has run")


def test_crashes_while_memory_is_moving_keep_every_chunk(supervised_cluster):
    cluster = supervised_cluster
    store_values(cluster, 40)
    cluster.wait_until_healthy()
    assert_crashes_keep_every_chunk(cluster, is_reload=True)
