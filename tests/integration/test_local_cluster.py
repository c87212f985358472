"""The `cluster` subcommands: cluster.json, faults, growth and cleanup."""

import glob
import json
import os
import signal
from pathlib import Path

import pytest

from harness import Cluster, is_listening, run_stripecache, wait_until


def find_daemon_pids(directory, pattern="[0-9]*"):
    """Returns the running processes whose arguments name a file in the cluster's directory."""
    pids = []
    for path in map(Path, glob.glob(f"/proc/{pattern}")):
        try:
            if bytes(directory / "state") in (path / "cmdline").read_bytes():
                pids.append(int(path.name))
        except OSError:
            continue  # The process has exited.
    return sorted(pids)


def get_node_state(cluster, index):
    states = {node["id"]: node["state"] for node in cluster.get_status()["nodes"]}
    return states.get(f"node-{index}")


def test_description_lists_every_process_and_racks_are_consecutive(start_cluster):
    cluster = start_cluster(nodes=6, racks=3, memory="64MB")
    cluster.add_nodes(2, "--memory", "128MB")
    description = cluster.read_description()
    nodes = description["nodes"]
    assert [node["index"] for node in nodes] == list(range(8))
    assert [node["rack"] for node in nodes] == [f"rack-{index // 2}" for index in range(8)]
    assert all(is_listening(node["address"]) for node in nodes)
    pids = sorted(daemon["pid"] for daemon in nodes + description["controllers"])
    assert pids == find_daemon_pids(cluster.directory)
    assert description["gateway_address"] is None
    memory_limits = [node["memory_bytes"] for node in cluster.get_status()["nodes"]]
    assert memory_limits == [64_000_000] * 6 + [128_000_000] * 2


@pytest.mark.parametrize(
    ("fault", "recovery"), [("pause", "resume"), ("isolate", "heal"), ("kill", "restart")]
)
def test_gets_hit_and_sets_are_complete_with_m_failed_holders(start_cluster, fault, recovery):
    cluster = start_cluster()
    value = os.urandom(3_000_000)
    cluster.set_value("key", value)
    nodes_before = cluster.read_description()["nodes"]
    failed_indexes = cluster.get_holder_indexes("key")[:3]
    for index in failed_indexes:
        cluster.inject_fault(fault, index)

    assert cluster.get_value("key") == value
    assert get_node_state(cluster, failed_indexes[0]) in ("unreachable", "dead")
    cluster.set_value("key", value[::-1])
    stripe = cluster.inspect_key("key")
    assert len({chunk["index"] for chunk in stripe["chunks"]}) == stripe["k"] + stripe["m"]
    assert len({chunk["node_id"] for chunk in stripe["chunks"]}) == len(stripe["chunks"])

    for index in failed_indexes:
        cluster.inject_fault(recovery, index)
    wait_until(
        lambda: all(get_node_state(cluster, index) == "up" for index in failed_indexes),
        "the nodes are up",
    )
    assert cluster.get_value("key") == value[::-1]
    for before, after in zip(nodes_before, cluster.read_description()["nodes"], strict=True):
        assert (before["id"], before["address"]) == (after["id"], after["address"])
        assert (before["pid"] != after["pid"]) == (
            fault == "kill" and before["index"] in failed_indexes
        )


def test_down_removes_paused_processes_and_only_its_own_files(tmp_path):
    (tmp_path / "notes.txt").write_text("kept")
    for directory in (tmp_path, tmp_path / "new" / "nested"):
        with Cluster(directory, nodes=3) as cluster:
            cluster.inject_fault("pause", 0)
            cluster.inject_fault("isolate", 1)
            cluster.inject_fault("restart", 2)
        assert find_daemon_pids(directory) == []
        assert os.listdir(tmp_path) == ["notes.txt"]
        run_stripecache("cluster", "down", "--directory", directory)


def test_up_refuses_a_running_cluster_and_replaces_a_stopped_one(start_cluster):
    cluster = start_cluster(nodes=3)
    up_command = ("cluster", "up", "--directory", cluster.directory, "--nodes", 4)
    assert "already running" in run_stripecache(*up_command, expected_exit_code=2).stderr
    cluster.set_value("key", b"value")
    cluster.inject_fault("kill", 0, role="controller")
    for index in range(3):
        cluster.inject_fault("kill", index)
    run_stripecache(*up_command)
    assert len(find_daemon_pids(cluster.directory)) == 5


@pytest.mark.parametrize("name", ["cluster.json", "state"])
def test_foreign_files_are_never_replaced_or_removed(tmp_path, name):
    (tmp_path / name).write_text(json.dumps({"owner": "another program"}))
    result = run_stripecache("cluster", "up", "--directory", tmp_path, expected_exit_code=2)
    assert name in result.stderr
    run_stripecache("cluster", "down", "--directory", tmp_path, expected_exit_code=None)
    assert os.listdir(tmp_path) == [name]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--nodes", "0"], "node count is 0"),
        (["--nodes", "-1"], "node count is -1"),
        (["--nodes", "4", "--racks", "5"], "rack count is 5"),
        (["--nodes", "5", "--parity", "3"], "7"),
        (["--parity", "259"], "--parity"),
        (["--memory", "2G"], "'2G' is not a size"),
        (["--nodes", "3", "--memory", "1MB"], "--memory is 1 MB"),
        (["--scale-divisor", "0"], "divisor"),
    ],
)
def test_failed_up_names_the_cause_and_leaves_nothing(tmp_path, arguments, expected_message):
    directory = tmp_path / "cluster"
    result = run_stripecache(
        "cluster", "up", "--directory", directory, *arguments, expected_exit_code=2
    )
    assert expected_message in result.stderr
    assert os.listdir(tmp_path) == []
    assert find_daemon_pids(directory) == []


def test_interrupted_up_leaves_nothing(start_daemon, tmp_path):
    directory = tmp_path / "cluster"
    # With this delay the cluster cannot form before the signal arrives.
    process = start_daemon(
        "cluster", "up", "--directory", directory, "--nodes=3", "--network-delay=2s"
    )
    wait_until((directory / "cluster.json").exists, "the daemons have started")
    process.terminate()
    assert process.wait(timeout=120) == -signal.SIGTERM
    assert not directory.exists()
    assert find_daemon_pids(directory) == []


def test_invalid_fault_is_rejected(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster.inject_fault("kill", 2)
    for arguments, exit_code, expected_message in [
        (["pause", "--node", 3], 2, "from 0 to 2"),
        (["freeze", "--node", 0], 2, "'freeze' is not a fault"),
        (["kill"], 2, "--node"),
        (["pause", "--node", 2], 3, "not running"),
    ]:
        result = run_stripecache(
            "cluster",
            "fault",
            "--directory",
            cluster.directory,
            *arguments,
            expected_exit_code=exit_code,
        )
        assert expected_message in result.stderr


def test_restart_and_down_end_the_keepers_of_stopped_nodes(tmp_path):
    with Cluster(tmp_path, "--node-argument=--drain-timeout=0s", nodes=7, groups=4) as cluster:
        cluster.set_value("key", os.urandom(3_000_000))
        for node in cluster.read_description()["nodes"][:2]:
            os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: len(find_daemon_pids(tmp_path)) == 6, "the nodes exit")
        log_path = tmp_path / "logs/node-0.log"
        assert "keeping the memory" in log_path.read_text()
        cluster.inject_fault("restart", 0)
        wait_until(lambda: get_node_state(cluster, 0) in ("joining", "up"), "the node answers")
        assert "inherited" not in log_path.read_text()
    # Only the second thread of a keeper has a command line.
    assert find_daemon_pids(tmp_path, pattern="[0-9]*/task/*") == []


def test_crash_fault_keeps_the_memory_when_the_new_process_fails(start_cluster, tmp_path):
    path = tmp_path / "node.conf"
    path.write_text("crash-retention = 1h\n")
    cluster = start_cluster(f"--node-argument=--config={path}", nodes=7, groups=4)
    cluster.set_value("key", os.urandom(3_000_000))
    path.write_text("invalid\n")
    arguments = ["cluster", "fault", "crash", "--directory", cluster.directory, "--node=0"]
    run_stripecache(*arguments, expected_exit_code=2)
    path.write_text("")
    run_stripecache(*arguments)
    log_path = cluster.directory / "logs/node-0.log"
    wait_until(lambda: "inherited" in log_path.read_text(), "the node has its chunks")
