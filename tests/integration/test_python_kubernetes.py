"""The Helm chart's pods on emulated hosts, under load. `make test-kubernetes` runs this as root."""

import pytest
import redis
from kubelet_emulator import NAMESPACE_PATH
from kubernetes_cluster import CheckedLoad, KubernetesCluster
from kubernetes_control_plane import PROGRAM_DIRECTORY

import stripecache

HOST_COUNT = 9

pytestmark = pytest.mark.skipif(not PROGRAM_DIRECTORY, reason="`make test-kubernetes` runs it")


@pytest.fixture
def cluster(tmp_path, without_host_cache):
    with KubernetesCluster() as cluster:
        settings = "cluster.groups=64,node.maxSurge=50%", "gateway.replicas=1,s3Gateway.replicas=1"
        cluster.install_chart(tmp_path, HOST_COUNT, 128_000_000, *settings)
        options = {"token_file": cluster.token_path, "tls": "required", "timeout": 60}
        with (
            stripecache.Client(cluster.address, **options) as client,
            CheckedLoad(client, 300, 400_000) as load,
        ):
            yield cluster
        assert load.failures == []


def assert_new_pods_have_the_memory(cluster, old_pods):
    new_pods = cluster.list_node_pods()
    assert {pod.address for pod in new_pods}.isdisjoint(pod.address for pod in old_pods)
    assert all("previous process has moved" in pod.log_path.read_text() for pod in new_pods)
    assert all(pod.container.process.returncode == 0 for pod in old_pods)
    assert all(pod.restart_count == 0 for pod in old_pods + new_pods)


def test_missing_image_stops_no_node_and_the_next_rollout_keeps_the_memory(cluster):
    old_pods = cluster.list_node_pods()
    cluster.set_image("missing")
    cluster.wait_until(lambda: len(cluster.list_node_pods()) > HOST_COUNT, "new pods exist")
    assert not any(pod.deletion.is_set() for pod in old_pods)
    cluster.set_image(2)
    cluster.wait_until(cluster.is_updated, "the rollout is complete")
    assert_new_pods_have_the_memory(cluster, old_pods)
    nodes = [node for node in cluster.get_status()["nodes"] if node["state"] != "dead"]
    assert {(node["id"], node["rack"], node["zone"]) for node in nodes} == {
        (f"host-{index}", f"rack-{index}", f"zone-{index % 6}") for index in range(HOST_COUNT)
    }
    gateway = cluster.kubelet.list_pods("gateway")[-1]
    options = {"password": cluster.token_path.read_text(), "ssl": True, "ssl_cert_reqs": "none"}
    assert len(redis.Redis(gateway.address, **options).get("constant/0")) == 400_000


def test_deletion_of_all_pods_keeps_the_memory(cluster):
    old_pods = cluster.list_node_pods()
    cluster.api.run_client("kubectl", "delete", "pods", "-l", "app.kubernetes.io/component=node")
    cluster.wait_until(cluster.is_updated, "the rollout is complete")
    assert_new_pods_have_the_memory(cluster, old_pods)


def test_hosts_are_evicted_one_at_a_time_and_a_removed_node_drains(cluster):
    def evict_pod(pod):
        body = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod.name}}
        path = f"{NAMESPACE_PATH}/pods/{pod.name}/eviction"
        return cluster.api.call_api("POST", path, body, expected_errors=[429])["code"]

    first, second = cluster.kubelet.list_pods("reservation")[:2]
    cluster.api.run_client("kubectl", "cordon", first.host)
    cluster.wait_until(lambda: evict_pod(first) == 201, "the first eviction is allowed")
    assert evict_pod(second) == 429

    cluster.kubelet.add_host("new", {"stripecache/node": "true"}, "1Gi")
    (pod,) = [pod for pod in cluster.list_node_pods() if pod.host == first.host]
    cluster.api.run_client("kubectl", "label", "node", first.host, "stripecache/node-")
    cluster.wait_until(lambda: not pod.is_alive(), "the removed node's pod has ended")
    assert "the drain is complete" in pod.log_path.read_text()
    cluster.wait_until(lambda: evict_pod(second) == 201, "the second eviction is allowed")
