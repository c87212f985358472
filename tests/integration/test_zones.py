"""Zones on real processes: outages under load, `status`, and the conversion of a cluster."""

import os
import re
import signal

import pytest

from harness import run_stripecache, wait_until

SMALL_CLUSTER = {"memory": "64MB", "groups": 16, "scale_divisor": 256}


def wait_for_zone_tolerance(cluster):
    def get_tolerant_status():
        status = cluster.get_status()
        return status if status["failure_tolerance"]["zones"] else None

    return wait_until(get_tolerant_status, "the cluster survives a zone")


def has_warning(cluster, text):
    return any(text in warning for warning in cluster.get_status()["warnings"])


# Without a zone a stripe has no spare chunk, so a node that a sanitizer stalls is one too many.
@pytest.mark.release_only
@pytest.mark.parametrize("options", [[], ["--kill"]], ids=["isolate", "kill"])
def test_no_call_fails_while_one_zone_after_another_is_lost(run_fault_check, options):
    load = ["--copy-time=4s", "--fill=50", "--calls=0", "--rate=150", "--duration=5s"]

    output = run_fault_check("zone", *load, *options)

    assert len(re.findall(r"^zone tolerance returned", output, re.MULTILINE)) == 2


def test_status_follows_the_loss_of_a_zone(start_cluster):
    cluster = start_cluster(nodes=9, zones=3, **SMALL_CLUSTER)
    value = bytes(range(256)) * 400
    cluster.set_value("key", value, "--compression=none")
    status = wait_for_zone_tolerance(cluster)
    assert status["failure_tolerance"]["coded_size_factor"] == 1.5
    nodes = cluster.read_description()["nodes"]
    assert [node["zone"] for node in nodes] == [f"zone-{index % 3}" for index in range(9)]
    assert [node["zone"] for node in status["nodes"]] == [node["zone"] for node in nodes]

    for node in nodes[1::3]:
        os.kill(node["pid"], signal.SIGKILL)

    assert cluster.get_value("key") == value
    assert not cluster.get_status()["failure_tolerance"]["zones"]
    assert has_warning(cluster, "zone 'zone-1' is down")
    cluster.run_command("declare-dead", "--zone", "zone-1")


def test_two_zones_are_not_survived(start_cluster):
    cluster = start_cluster(nodes=8, zones=2, **SMALL_CLUSTER)

    assert has_warning(cluster, "the nodes are in 2 zones")
    result = cluster.run_command("enable-zones", expected_exit_code=None)
    assert result.returncode != 0 and "2 zones" in result.stderr


def test_reload_with_zones_and_enable_zones_convert_a_cluster(manual_cluster, tmp_path):
    paths = [tmp_path / f"node-{index}.conf" for index in range(3)]
    for path in paths:
        path.write_text("memory = 64MB\n")
        manual_cluster.start_node("--config", path)
    manual_cluster.complete_formation()
    manual_cluster.run_command("set", "key", input=b"value")
    for path in paths:
        path.write_text(f"memory = 64MB\nzone = {path.stem}\n")
    manual_cluster.run_command("reload", "--observation-time=1s")

    def get_status_text():
        return manual_cluster.run_command("status").stdout.decode()

    wait_until(lambda: get_status_text().count(" node-") == 3, "all nodes report a zone")
    manual_cluster.run_command("enable-zones")

    wait_until(lambda: re.search("placed by zone", get_status_text()), "zones are enabled")
    wait_until(lambda: re.search(r"survives .* 1 zone", get_status_text()), "a zone may fail")
    assert manual_cluster.run_command("get", "key").stdout == b"value"


def test_invalid_zone_is_refused():
    result = run_stripecache("node", "--zone", "a\x1fb", expected_exit_code=2)

    assert "--zone" in result.stderr
