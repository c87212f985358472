"""`stripecache reload`, and what `status` reports about the processes of nodes."""

import json
import random
import re
import secrets
import signal
import subprocess
import time

import pytest

from harness import EXECUTABLE, SOURCE_DIRECTORY, run_stripecache, wait_until

NODE_COUNT = 7
RELOAD_MESSAGE = "reloaded, with a pause"


class ReloadableCluster:
    """Seven nodes in racks of two, with tokens, whose program a test can replace."""

    def __init__(self, directory, start_daemon, reserve_address):
        self.directory = directory
        self.address = reserve_address()
        self.program_path = directory / "program"
        self.program_path.symlink_to(EXECUTABLE)
        token_settings = []
        for name in ["node-secret", "admin-token", "write-token"]:
            (directory / name).write_text(secrets.token_hex(16))
            token_settings.append(f"{name}-file={directory / name}")
        self.controller = start_daemon(
            "controller", f"--listen={self.address}", *(f"--{line}" for line in token_settings)
        )
        self.nodes = []
        for index in range(NODE_COUNT):
            path = directory / f"node-{index}.conf"
            path.write_text(
                f"id=node-{index}\nrack=rack-{index // 2}\nlisten={reserve_address()}\n"
                f"controllers={self.address}\nmemory=256MB\n" + "\n".join(token_settings)
            )
            self.nodes.append(start_daemon("node", "--config", path, executable=self.program_path))
        self.run_command("init", f"--nodes={NODE_COUNT}", "--groups=8")
        self.run_command("status", "--wait")
        self.value = random.Random(1).randbytes(3_000_000)
        self.run_command("set", "key", input=self.value)

    def list_client_options(self, token_name="admin-token"):
        token_path = self.directory / token_name
        return [f"--address={self.address}", f"--token-file={token_path}", "--timeout=120s"]

    def run_command(self, *arguments, **options):
        return run_stripecache(*arguments, *self.list_client_options(), **options)

    def install_script(self, text):
        self.program_path.unlink()
        self.program_path.write_text(f"#!/bin/sh\n{text}\n")
        self.program_path.chmod(0o755)

    def change_setting(self, name, value):
        for path in self.directory.glob("node-*.conf"):
            path.write_text(re.sub(f"(?m)^{name}=.*", f"{name}={value}", path.read_text()))

    def count_reloads(self):
        return [node.read_log().count(RELOAD_MESSAGE) for node in self.nodes]

    def assert_value_hits(self):
        assert self.run_command("get", "key").stdout == self.value


@pytest.fixture
def cluster(tmp_path, start_daemon, reserve_address):
    return ReloadableCluster(tmp_path, start_daemon, reserve_address)


def test_complete_reload_that_cannot_print_its_last_line_has_exit_code_4(cluster, tmp_path):
    gate_path = tmp_path / "gate"
    cluster.install_script(f'until [ -e {gate_path} ]; do sleep 0.05; done\nexec {EXECUTABLE} "$@"')
    arguments = ["reload", "node-0", "--observation-time=0s", *cluster.list_client_options()]
    with subprocess.Popen(
        [EXECUTABLE, *arguments], stdout=subprocess.PIPE, restore_signals=False
    ) as command:
        assert b"reloading node-0" in command.stdout.readline()
        command.stdout.close()
        gate_path.touch()
    assert command.returncode == 4
    assert cluster.count_reloads()[0] == 1


def test_one_node_reloads_first_and_then_each_rack_even_without_a_controller(cluster):
    cluster.controller.kill()
    cluster.address = re.search(
        "listen=(.*)", cluster.directory.joinpath("node-0.conf").read_text()
    )[1]
    output = cluster.run_command("reload", "--observation-time=0s").stdout.decode()
    stages = [
        [int(index) for index in re.findall(r"node-(\d)", line)]
        for line in output.splitlines()[:-1]
    ]
    assert stages[0] == [0]
    assert all(len({index // 2 for index in stage}) == 1 for stage in stages)
    assert cluster.count_reloads() == [1] * NODE_COUNT
    cluster.assert_value_hits()


def test_only_named_nodes_reload_and_only_with_an_admin_token(cluster):
    options = cluster.list_client_options("write-token")
    assert "admin token" in run_stripecache("reload", *options, expected_exit_code=3).stderr
    assert (
        "'other'" in cluster.run_command("reload", "node-1", "other", expected_exit_code=2).stderr
    )
    cluster.run_command("reload", "node-2", "node-5", "--observation-time=0s")
    assert cluster.count_reloads() == [0, 0, 1, 0, 0, 1, 0]


def test_failed_dry_run_stops_the_reload_and_names_the_cause(cluster):
    cluster.install_script("echo a library is missing; exit 1")
    error = cluster.run_command("reload", expected_exit_code=3).stderr
    assert "'node-0'" in error and "a library is missing" in error
    assert sum("a library is missing" in node.read_log() for node in cluster.nodes) == 1
    cluster.assert_value_hits()


def test_program_that_fails_after_its_dry_run_stops_the_reload(cluster):
    pids = "|".join(str(node.pid) for node in cluster.nodes)
    cluster.install_script(f'case $$ in {pids}) exit 1;; esac\nexec "{EXECUTABLE}" "$@"')
    assert "'node-0'" in cluster.run_command("reload", expected_exit_code=3).stderr
    assert cluster.nodes[0].wait() == 1
    assert all(node.poll() is None for node in cluster.nodes[1:])
    cluster.assert_value_hits()


def test_crash_during_the_observation_stops_the_reload(cluster):
    command = [EXECUTABLE, "reload", "--observation-time=1h", *cluster.list_client_options()]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: any(cluster.count_reloads()), "the first node has reloaded")
            cluster.nodes[0].kill()
            assert "'node-0'" in process.communicate(timeout=200)[1]
        finally:
            process.kill()
    assert process.returncode == 3
    assert cluster.count_reloads() == [1] + [0] * (NODE_COUNT - 1)
    cluster.assert_value_hits()


def test_crash_between_stages_stops_the_reload_before_the_next(cluster):
    options = [*cluster.list_client_options(), "--observation-time=0s"]
    # The first node's dry run pauses another node, so the command then waits for redundancy.
    cluster.install_script(f'kill -STOP {cluster.nodes[-1].pid}\nexec "{EXECUTABLE}" "$@"')
    with subprocess.Popen([EXECUTABLE, "reload", *options], stderr=subprocess.PIPE) as process:
        try:
            wait_until(lambda: any(cluster.count_reloads()), "the first node has reloaded")
            time.sleep(3)  # Lets the stage end. The assertions also hold if it has not.
            cluster.nodes[0].kill()
            # The paused node stays so, and only a poll of the first can end the wait.
            assert b"'node-0'" in process.communicate(timeout=100)[1]
        finally:
            process.kill()
    assert process.returncode == 3
    assert cluster.count_reloads() == [1] + [0] * (NODE_COUNT - 1)


@pytest.mark.parametrize("name", ["node-secret-file", "controllers"])
def test_setting_that_disconnects_a_node_stops_the_reload(cluster, reserve_address, name):
    secret_path = cluster.directory / "other-secret"
    secret_path.write_text(secrets.token_hex(16))
    cluster.change_setting(name, reserve_address() if name == "controllers" else secret_path)
    arguments = ["reload", "--observation-time=0s", "--health-timeout=15s"]
    error = cluster.run_command(*arguments, expected_exit_code=3).stderr
    assert "'node-0'" in error and f"--{name}" in error
    assert cluster.count_reloads() == [1] + [0] * (NODE_COUNT - 1)
    cluster.assert_value_hits()


def test_memory_below_the_contents_stops_the_reload_before_any_eviction(cluster):
    value = random.Random(2).randbytes(32_000_000)
    for index in range(5):
        cluster.run_command("set", f"large/{index}", input=value)
    cluster.change_setting("memory", "32MB")
    error = cluster.run_command("reload", "--observation-time=0s", expected_exit_code=3).stderr
    assert "'node-0'" in error and "--memory is 32 MB" in error
    assert not any(cluster.count_reloads())

    cluster.change_setting("memory", "200MB")
    cluster.run_command("reload", "node-0", "--observation-time=0s")
    assert all(cluster.run_command("get", f"large/{index}").stdout == value for index in range(5))


def test_removal_of_all_tokens_of_a_role_stops_the_reload(cluster):
    cluster.change_setting("write-token-file", "")
    error = cluster.run_command("reload", "--observation-time=0s", expected_exit_code=3).stderr
    assert "'node-0'" in error and "--write-token-file" in error
    assert not any(cluster.count_reloads())
    cluster.nodes[0].send_signal(signal.SIGHUP)
    wait_until(lambda: any(cluster.count_reloads()), "SIGHUP has reloaded the node")


def test_no_node_reloads_while_objects_have_no_redundancy(cluster):
    for node in cluster.nodes[-3:]:
        node.send_signal(signal.SIGSTOP)
    result = cluster.run_command("reload", "node-0", "--health-timeout=0s", expected_exit_code=3)
    assert "the cluster is not healthy" in result.stderr
    assert not any(cluster.count_reloads())


def test_reload_command_of_the_unit_fails_when_the_reload_does(cluster):
    path = cluster.directory / "node-0.conf"
    unit = (SOURCE_DIRECTORY / "packaging/systemd/stripecache-node.service").read_text()
    [command] = re.findall("^ExecReload=stripecache (.*)", unit, re.MULTILINE)
    substitutions = {"/etc/stripecache/node.conf": path, "${MAINPID}": cluster.nodes[0].pid}
    arguments = [substitutions.get(word, word) for word in command.split()]
    arguments += ["--observation-time=0s", "--timeout=120s"]

    settings = path.read_text()
    path.write_text(settings.replace("256MB", "1MB"))
    assert "--memory" in run_stripecache(*arguments, expected_exit_code=3).stderr
    path.write_text(settings)
    run_stripecache(*arguments)
    assert cluster.count_reloads() == [1] + [0] * (NODE_COUNT - 1)


def test_unwritable_state_file_is_reported_and_restored(manual_cluster, tmp_path):
    def list_warnings():
        status = json.loads(manual_cluster.run_command("status", "--json").stdout)
        return [warning for warning in status["warnings"] if "state file" in warning]

    path = tmp_path / "volume" / "membership"
    manual_cluster.start_node("--id=diskless", f"--state-file={path}")
    manual_cluster.complete_formation()
    assert manual_cluster.sum_metric("state_file_unwritable") == 1
    [warning] = wait_until(list_warnings, "status warns")
    assert "'diskless'" in warning and str(path) in warning

    path.parent.mkdir()
    wait_until(lambda: manual_cluster.sum_metric("state_file_unwritable") == 0, "it is written")
    assert path.read_bytes().startswith(b"stripecache node state")
    assert list_warnings() == []
