"""What an operator does: status, drain, declare-dead and a rolling restart."""

import os
import re
import select
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until


def get_node_status(cluster, node_id):
    return next(node for node in cluster.get_status()["nodes"] if node["id"] == node_id)


def store_values(cluster, key_count):
    values = {f"key-{index}": os.urandom(200_000 * (index + 1)) for index in range(key_count)}
    for key, value in values.items():
        cluster.set_value(key, value)
    return values


def wait_for_status(cluster, **expected_fields):
    def get_matching_status():
        status = cluster.get_status()
        return status if expected_fields.items() <= status.items() else None

    return wait_until(get_matching_status, f"the status has {expected_fields}")


def test_status_counts_objects_and_warns_about_too_few_racks(start_cluster):
    cluster = start_cluster(nodes=8, racks=2, groups=64)
    logical_bytes = sum(map(len, store_values(cluster, 5).values()))
    cluster.get_value("key-4")
    status = wait_for_status(cluster, healthy=True, object_count=5, logical_bytes=logical_bytes)
    assert (
        logical_bytes < status["coded_bytes"] <= sum(node["used_bytes"] for node in status["nodes"])
    )
    assert sum(node["sent_bytes"] for node in status["nodes"]) >= 1_000_000
    assert all(node["state"] == "up" and node["safe_to_stop"] for node in status["nodes"])
    assert b"at least 3 racks" in cluster.run_command("status").stdout


def test_no_node_is_safe_to_stop_while_m_holders_and_the_controller_are_down(start_cluster):
    cluster = start_cluster(groups=64)
    store_values(cluster, 1)
    wait_for_status(cluster, healthy=True, warnings=[], min_redundancy=3)
    chunks = cluster.wait_for_exact_stripe("key-0")["chunks"]
    cluster.inject_fault("pause", 0, role="controller")
    paused_ids = {chunk["node_id"] for chunk in chunks if chunk["index"] < 3}
    for node in cluster.read_description()["nodes"]:
        if node["id"] in paused_ids:
            cluster.inject_fault("pause", node["index"])

    status = wait_for_status(cluster, degraded_object_count=1, min_redundancy=0, controller=None)
    assert not status["healthy"]
    assert paused_ids <= {node["id"] for node in status["nodes"] if node["state"] == "unreachable"}
    assert not any(node["safe_to_stop"] for node in status["nodes"])
    assert any("no leading controller" in warning for warning in status["warnings"])


def test_drain_empties_a_node_and_cancel_returns_it_to_service(start_cluster):
    cluster = start_cluster(nodes=17, groups=64)
    values = store_values(cluster, 5)
    cluster.run_command("drain", "node-3", "--wait")
    assert get_node_status(cluster, "node-3")["drained"]
    for key, value in values.items():
        assert 3 not in cluster.get_holder_indexes(key)
        assert cluster.get_value(key) == value

    cluster.run_command("drain", "node-3", "--cancel")
    wait_until(lambda: get_node_status(cluster, "node-3")["slot_count"] > 0, "the node has slots")
    cluster.run_command("drain", *(f"node-{index}" for index in range(12)), expected_exit_code=3)


def test_drain_of_a_rack_reports_its_progress_in_bytes(start_cluster):
    cluster = start_cluster(nodes=18, racks=9, groups=16)
    values = store_values(cluster, 8)
    assert "'other'" in cluster.run_command("drain", "--rack=other", expected_exit_code=2).stderr
    cluster.run_command("drain", "--rack=rack-1", "node-0", expected_exit_code=2)
    progress = cluster.run_command("drain", "--rack=rack-1", "--wait").stderr
    assert re.match(r"draining: [\d.]+ [kM]B of ", progress)
    nodes = cluster.get_status()["nodes"]
    assert [node["id"] for node in nodes if node["drained"]] == ["node-2", "node-3"]
    assert all(cluster.get_value(key) == value for key, value in values.items())


def test_only_an_unreachable_node_can_be_declared_dead(start_cluster):
    cluster = start_cluster(nodes=8, groups=64)
    assert "node-1" in cluster.run_command("declare-dead", "node-1", expected_exit_code=3).stderr
    cluster.inject_fault("kill", 1)
    cluster.run_command("declare-dead", "node-1")
    assert get_node_status(cluster, "node-1")["state"] == "dead"


def terminate_process(pid):
    with open(os.pidfd_open(pid), "rb") as process:
        signal.pidfd_send_signal(process.fileno(), signal.SIGTERM)
        assert select.select([process], [], [], 400)[0], f"process {pid} did not exit"


def test_rolling_restart_under_load_causes_no_miss(start_cluster):
    cluster = start_cluster(nodes=18, groups=16)
    values = store_values(cluster, 8)
    is_finished = threading.Event()

    def run_load():
        while not is_finished.is_set():
            for key, value in values.items():
                assert cluster.get_value(key) == value
            values["key-0"] = os.urandom(300_000)
            cluster.set_value("key-0", values["key-0"])

    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_load)
        try:
            for node in cluster.read_description()["nodes"][:2]:
                terminate_process(node["pid"])
                log_path = cluster.directory / "logs" / f"{node['id']}.log"
                assert "the drain is complete" in log_path.read_text()
                cluster.inject_fault("restart", node["index"])
                cluster.run_command("status", "--wait")
        finally:
            is_finished.set()
        load.result()
    assert all(cluster.get_value(key) == value for key, value in values.items())
