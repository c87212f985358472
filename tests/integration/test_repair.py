"""Repair, chunk movement, checkpoints and hot replicas on real processes."""

import random

import pytest

from harness import wait_until


def store_values(cluster, count=30):
    generator = random.Random(1)
    sizes = [0, 1, 6_000_001] + [generator.randrange(300_000) for _ in range(count - 3)]
    values = {f"key/{index}": generator.randbytes(size) for index, size in enumerate(sizes)}
    for key, value in values.items():
        cluster.set_value(key, value)
    return values


def assert_values(cluster, values):
    assert [key for key, value in values.items() if cluster.get_value(key) != value] == []


def has_each_chunk_once(cluster, key):
    inspection = cluster.inspect_key(key)
    chunks = inspection["chunks"]
    assert len({chunk["node_id"] for chunk in chunks}) == len(chunks)
    return sorted(chunk["index"] for chunk in chunks) == [*range(inspection["k"] + inspection["m"])]


def wait_until_repaired(cluster):

    def is_repaired():
        status = cluster.get_status()
        return status["degraded_object_count"] == status["unknown_group_count"] == 0

    wait_until(is_repaired, "nothing is degraded")


def wait_until_settled(cluster, keys):
    wait_until(lambda: not cluster.get_status()["rebalancing"], "rebalancing ends")
    wait_until(
        lambda: all(has_each_chunk_once(cluster, key) for key in keys), "no duplicate remains"
    )


def get_sent_bytes(cluster):
    return {node["id"]: node["sent_bytes"] for node in cluster.get_status()["nodes"]}


def test_objects_survive_repeated_loss_of_three_holders(start_cluster):
    cluster = start_cluster(nodes=22, memory="256MB", groups=32)
    values = store_values(cluster)
    for _ in range(2):
        for index in cluster.get_holder_indexes("key/2")[:3]:
            cluster.inject_fault("kill", index)
        assert_values(cluster, values)
        wait_until_repaired(cluster)
    wait_until_settled(cluster, values)
    assert_values(cluster, values)


def test_unreachable_holder_degrades_its_objects_at_once(start_cluster):
    cluster = start_cluster(nodes=16, memory="256MB", groups=32)
    values = store_values(cluster, count=10)
    wait_until_settled(cluster, values)
    holder = cluster.get_holder_indexes("key/2")[0]
    cluster.inject_fault("pause", 0, role="controller")
    cluster.inject_fault("pause", holder)
    assert cluster.get_status()["degraded_object_count"] > 0
    cluster.inject_fault("resume", holder)
    wait_until_repaired(cluster)


def test_restarted_nodes_of_small_cluster_are_refilled(start_cluster):
    cluster = start_cluster(nodes=7, memory="256MB", groups=32)
    values = store_values(cluster)
    for index in range(4):
        cluster.inject_fault("kill", index)
        cluster.inject_fault("restart", index)
        wait_until_repaired(cluster)
    assert_values(cluster, values)


def test_object_with_four_dead_holders_is_removed_and_can_be_set_again(start_cluster):
    cluster = start_cluster(nodes=20, memory="256MB", groups=32)
    cluster.set_value("key", b"old" * 1000)
    wait_until_settled(cluster, ["key"])
    holders = cluster.get_holder_indexes("key")
    cluster.inject_fault("pause", 0, role="controller")
    for index in holders[:4]:
        cluster.inject_fault("kill", index)
    cluster.inject_fault("resume", 0, role="controller")
    wait_until(lambda: cluster.get_status()["object_count"] == 0, "the object is removed")
    wait_until_repaired(cluster)
    assert cluster.get_value("key") is None
    cluster.set_value("key", b"new")
    assert cluster.get_value("key") == b"new"


def test_declare_dead_frees_the_remaining_chunks_of_a_lost_object(start_cluster):
    cluster = start_cluster(nodes=20, memory="256MB", groups=32)
    cluster.set_value("key", bytes(3_000_000))
    wait_until_settled(cluster, ["key"])
    holders = cluster.get_holder_indexes("key")[:4]
    cluster.inject_fault("pause", 0, role="controller")
    for index in holders:
        cluster.inject_fault("kill", index)
    cluster.inject_fault("resume", 0, role="controller")

    def count_chunks():
        return sum(node["chunk_count"] for node in cluster.get_status()["nodes"])

    wait_until(lambda: cluster.get_status()["lost_object_count"] == 1, "the object is lost")
    assert count_chunks() > 0
    cluster.run_command("declare-dead", *(f"node-{index}" for index in holders))
    wait_until(lambda: count_chunks() == 0, "the chunks are freed")
    assert cluster.run_command("list").stdout == b""


def test_growth_moves_chunks_to_new_nodes_and_leaves_no_duplicate(start_cluster):
    cluster = start_cluster(nodes=16, memory="256MB", groups=32)
    values = store_values(cluster)
    cluster.add_nodes(2)
    wait_until(
        lambda: {16, 17} <= {index for key in values for index in cluster.get_holder_indexes(key)},
        "the new nodes hold chunks",
    )
    wait_until_settled(cluster, values)
    assert_values(cluster, values)


@pytest.mark.release_only
def test_hot_object_is_served_outside_its_group_and_never_stale(start_cluster):
    import stripecache

    cluster = start_cluster(nodes=30, memory="256MB", groups=32, scale_divisor=256)
    generator = random.Random(1)
    with stripecache.Client(cluster.address) as client:
        # A node's replicas are limited to a fraction of its own chunks.
        for index in range(1000):
            client.set(f"cold/{index}", generator.randbytes(256 * 1024))

        def overwrite_and_read():
            value = generator.randbytes(256 * 1024)
            client.set("hot", value)
            assert all(client.get("hot") == value for _ in range(200))

        def list_sending_replicas():
            overwrite_and_read()
            sent_bytes = get_sent_bytes(cluster)
            members = cluster.inspect_key("hot")["members"]
            nodes = cluster.read_description()["nodes"]
            return [node for node in nodes if sent_bytes[node["id"]] and node["id"] not in members]

        wait_until(lambda: len(list_sending_replicas()) >= 10, "ten replicas serve the object")
        replicas = list_sending_replicas()
        for node, action in zip(replicas, ["kill"] * 3 + ["pause"] * 3, strict=False):
            cluster.inject_fault(action, node["index"])
            overwrite_and_read()
