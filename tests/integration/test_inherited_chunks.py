"""Nodes whose chunks are from an earlier incarnation."""

import json
import signal

from supervised_cluster import SupervisedCluster, assert_values_hit, store_values, wait_for_log

from harness import is_listening, run_stripecache, wait_until


def restart_as_new_incarnation(cluster, index, directory):
    cluster.nodes[index].send_signal(signal.SIGKILL)
    cluster.nodes[index].wait()
    # The state file of a peer names an incarnation that the memory does not know.
    paths = [directory / f"stripecache-node-{node}.membership" for node in cluster.node_addresses]
    paths[index].write_bytes(paths[index - 1].read_bytes())
    cluster.nodes[index] = cluster.start_daemon(*cluster.nodes[index].args[1:])
    wait_for_log(cluster.nodes[index].log_path, "starting a new incarnation")
    wait_until(lambda: is_listening(cluster.node_addresses[index]), "the node listens")


def test_status_counts_chunks_that_the_map_lists_under_a_dead_incarnation(
    tmp_path, start_daemon, reserve_address
):
    daemons = []

    def start_and_record_daemon(*arguments, **options):
        daemons.append(start_daemon(*arguments, **options))
        return daemons[-1]

    cluster = SupervisedCluster(tmp_path, start_and_record_daemon, reserve_address)
    values = store_values(cluster, 4)
    cluster.wait_until_healthy()
    daemons[0].kill()  # The controller.
    daemons[0].wait()
    cluster.address = cluster.node_addresses[0]
    restart_as_new_incarnation(cluster, 2, tmp_path)
    assert_values_hit(cluster, values)

    def has_full_redundancy():
        result = run_stripecache("status", "--json", f"--address={cluster.address}")
        status = json.loads(result.stdout)
        return (status["degraded_object_count"], status["min_redundancy"]) == (0, 1)

    wait_until(has_full_redundancy, "the status counts the inherited chunks", timeout=60)
