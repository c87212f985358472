"""Controller failures, mass failures and restarts, on real processes and a real etcd."""

import os
import random
import signal

import pytest
from supervised_cluster import assert_values_hit

from harness import is_listening, run_stripecache, wait_until

SMALL_CLUSTER = {"memory": "256MB", "groups": 16}


def store_values(cluster, count=20, seed=1):
    generator = random.Random(seed)
    values = {f"key-{index}": generator.randbytes(20_000) for index in range(count)}
    for key, value in values.items():
        cluster.set_value(key, value)
    return values


def list_node_ids(cluster):
    return [node["id"] for node in cluster.read_description()["nodes"]]


def kill_holder_and_wait_for_replacement(cluster, key):
    index = cluster.get_holder_indexes(key)[0]
    cluster.inject_fault("kill", index)
    node_id = list_node_ids(cluster)[index]
    wait_until(lambda: node_id not in cluster.inspect_key(key)["members"], "the node is replaced")


def list_former_and_current_leaders(cluster):
    logs = sorted(cluster.directory.glob("logs/controller*"))
    return [index for index, path in enumerate(logs) if "leading in term" in path.read_text()]


@pytest.mark.parametrize("store", ["old", "empty"])
def test_controller_recovers_the_map_from_the_nodes(start_cluster, store):
    cluster = start_cluster(nodes=18, **SMALL_CLUSTER)
    values = store_values(cluster)
    (state_path,) = cluster.directory.rglob("*.state")
    wait_until(lambda: state_path.stat().st_size > 1000, "the map is saved")
    old_state = state_path.read_bytes()
    kill_holder_and_wait_for_replacement(cluster, "key-0")

    cluster.inject_fault("kill", 0, "controller")
    state_path.write_bytes(old_state if store == "old" else b"")
    cluster.inject_fault("restart", 0, "controller")
    kill_holder_and_wait_for_replacement(cluster, "key-0")
    assert_values_hit(cluster, values)


def test_standby_takes_over_and_data_path_outlives_controllers_and_etcd(start_etcd, start_cluster):
    etcd = start_etcd()
    cluster = start_cluster(
        f"--controller-argument=--etcd={etcd.url}", nodes=18, controllers=3, **SMALL_CLUSTER
    )
    store_values(cluster)
    leader = list_former_and_current_leaders(cluster)[0]
    cluster.inject_fault("pause", leader, "controller")
    kill_holder_and_wait_for_replacement(cluster, "key-0")
    assert len(list_former_and_current_leaders(cluster)) >= 2

    etcd.kill_process()
    for index in range(3):
        cluster.inject_fault("kill", index, "controller")
    values = store_values(cluster, seed=2)
    assert_values_hit(cluster, values)

    cluster.inject_fault("restart", leader, "controller")
    etcd.start_process()
    kill_holder_and_wait_for_replacement(cluster, "key-0")
    assert_values_hit(cluster, values)


def test_whole_cluster_restart_needs_no_operator(start_cluster):
    cluster = start_cluster(nodes=8, **SMALL_CLUSTER)
    store_values(cluster)
    processes = [(0, "controller"), *((index, "node") for index in range(8))]
    for action in ("kill", "restart"):
        for index, role in processes:
            cluster.inject_fault(action, index, role)
    wait_until(
        lambda: cluster.run_command("get", "key-0", expected_exit_code=None).returncode == 1,
        "the key misses",
    )
    assert_values_hit(cluster, store_values(cluster, seed=2))


def test_mass_failure_loses_only_objects_with_more_than_m_dead_holders(start_cluster):
    cluster = start_cluster(nodes=24, **SMALL_CLUSTER)
    values = store_values(cluster, count=40)
    dead_indexes = set(range(6))
    surviving_values = {
        key: value
        for key, value in values.items()
        if len(dead_indexes.intersection(cluster.get_holder_indexes(key))) <= 3
    }
    assert surviving_values
    for index in dead_indexes:
        os.kill(cluster.read_description()["nodes"][index]["pid"], signal.SIGKILL)
    assert_values_hit(cluster, surviving_values)
    assert_values_hit(cluster, store_values(cluster, count=40, seed=2))


def test_rolling_restart_of_a_cluster_too_small_to_drain_causes_no_miss(start_cluster):
    cluster = start_cluster(nodes=7, **SMALL_CLUSTER)
    values = store_values(cluster)
    for node in cluster.read_description()["nodes"]:
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda node=node: not is_listening(node["address"]), "the node exits")
        cluster.inject_fault("restart", node["index"])
    assert_values_hit(cluster, values)


@pytest.mark.parametrize("contents", [b"notes\n", b"stripecache state\n\x01\x00\x00\x00"])
def test_unreadable_state_file_is_reported_and_kept(tmp_path, reserve_address, contents):
    path = tmp_path / "state"
    path.write_bytes(contents)
    result = run_stripecache(
        "controller", "--listen", reserve_address(), "--state-file", path, expected_exit_code=2
    )
    assert "cannot use state file" in result.stderr
    assert path.read_bytes() == contents
