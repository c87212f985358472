"""The Helm chart on a real control plane and emulated hosts, with a client that checks answers."""

import base64
import contextlib
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kubelet_emulator import (
    GATEWAY_HOST,
    NAMESPACE_PATH,
    Kubelet,
    configure_host_network,
    install_image,
)
from kubernetes_control_plane import RELEASE_NAME, ControlPlane
from tls_support import enter_network_namespace

from harness import wait_until

DAEMON_SET_PATH = f"/apis/apps/v1/namespaces/default/daemonsets/{RELEASE_NAME}-node"


class KubernetesCluster(contextlib.ExitStack):
    """Use it in a `with` statement, during which the thread has a private network."""

    def install_chart(self, directory, host_count, memory_bytes, *settings):
        """The images have the tags 1 and 2. A host has room for one node's memory, but not two."""
        self.enter_context(enter_network_namespace())
        configure_host_network()
        addresses = f"{GATEWAY_HOST}:6443", "127.0.0.1:2379", "127.0.0.1:2380"
        self.api = self.enter_context(ControlPlane(directory, *addresses))
        self.api.start_api_server()
        self.api.start_controllers()
        images = {f"stripecache:{tag}": install_image(directory / f"image-{tag}") for tag in (1, 2)}
        self.kubelet = self.enter_context(Kubelet(self.api, directory, images))
        self.kubelet.add_host("services", {"role": "services"}, "64Gi")
        for index in range(host_count):
            labels = {
                "stripecache/node": "true",
                "topology.kubernetes.io/rack": f"rack-{index % 12}",
                "topology.kubernetes.io/zone": f"zone-{index % 6}",
            }
            self.kubelet.add_host(f"host-{index}", labels, memory_bytes * 9 // 8 + 70_000_000)
        volume = {"capacity": {"storage": "1Gi"}, "accessModes": ["ReadWriteOnce"]}
        volume = {"metadata": {"name": "state"}, "spec": volume | {"hostPath": {"path": "/state"}}}
        self.api.call_api("POST", "/api/v1/persistentvolumes", volume)
        self.api.apply_chart(
            f"node.count={host_count},node.memory={memory_bytes // 10**6}MB",
            *(
                f"{name}.nodeSelector.role=services"
                for name in ("controller", "gateway", "s3Gateway")
            ),
            *settings,
            options=["--set-string=image.tag=1", "--wait", "--wait-for-jobs", "--timeout=10m"],
        )
        secret = self.api.call_api("GET", f"{NAMESPACE_PATH}/secrets/{RELEASE_NAME}-credentials")
        self.token_path = directory / "write.token"
        self.token_path.write_bytes(base64.b64decode(secret["data"]["write.token"]))
        service = self.api.call_api("GET", f"{NAMESPACE_PATH}/services/{RELEASE_NAME}-controller-0")
        self.address = f"{service['spec']['clusterIP']}:7400"

    def wait_until(self, condition, description, timeout=600):
        def check_condition():
            assert not self.kubelet.errors, self.kubelet.errors[0]
            time.sleep(0.2)
            return condition()

        return wait_until(check_condition, description, timeout)

    def list_node_pods(self):
        return [pod for pod in self.kubelet.list_pods("node") if pod.is_alive()]

    def set_image(self, tag, *settings):
        self.api.apply_chart(*settings, options=[f"--set-string=image.tag={tag}"])

    def is_updated(self):
        """Whether each host has a ready node pod of the current revision, and no other."""
        resource = self.api.call_api("GET", DAEMON_SET_PATH)
        status = resource["status"]
        counts = {status.get("updatedNumberScheduled"), status.get("numberAvailable")}
        counts |= {status["desiredNumberScheduled"], len(self.list_node_pods())}
        is_current = status["observedGeneration"] == resource["metadata"]["generation"]
        return is_current and len(counts) == 1

    def get_status(self):
        """Like `kubectl exec` in the controller's pod."""
        container = self.kubelet.list_pods("controller")[-1].container
        return json.loads(container.execute_command(["stripecache", "status", "--json"]).stdout)


class CheckedLoad:
    """Gets constant keys, and overwrites others. `failures` has each miss, error or wrong value."""

    def __init__(self, client, object_count, object_bytes):
        self.client = client
        self.object_count, self.object_bytes = object_count, object_bytes
        self.source = random.Random(1).randbytes(object_count + object_bytes)
        self.failures, self.latencies = [], []
        self.end = threading.Event()
        self.visit_batches(client.set_many)

    def get_value(self, index):
        return self.source[index : index + self.object_bytes]

    def visit_batches(self, visit):
        batch_size = min(256, 1 + 10**6 // self.object_bytes)

        def visit_batch(start):
            indexes = range(start, min(start + batch_size, self.object_count))
            visit({f"constant/{index}": self.get_value(index) for index in indexes})

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(visit_batch, range(0, self.object_count, batch_size)))

    def check_values(self, expected):
        for key, value in zip(expected, self.client.get_many(list(expected)), strict=True):
            if value != expected[key]:
                self.failures.append(f"{key} is {'a miss' if value is None else 'wrong'}")

    def check_key(self, key, index):
        self.check_values({key: self.get_value(index)})

    def run_calls(self, seed):
        generator = random.Random(seed)
        while not self.end.wait(0.02):
            index = generator.randrange(self.object_count)
            try:
                start_time = time.monotonic()
                self.check_key(f"constant/{index}", index)
                self.latencies.append(time.monotonic() - start_time)
                if index % 8 == 0:
                    self.client.set(f"variable/{seed}", self.get_value(index))
                    self.variable_indexes[seed] = index
                if seed in self.variable_indexes:
                    self.check_key(f"variable/{seed}", self.variable_indexes[seed])
            except Exception as error:
                self.failures.append(repr(error))
                self.variable_indexes.pop(seed, None)

    def __enter__(self):
        self.end.clear()
        self.variable_indexes = {}
        self.threads = [threading.Thread(target=self.run_calls, args=[seed]) for seed in range(4)]
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *exception):
        self.end.set()
        for thread in self.threads:
            thread.join()
        self.visit_batches(self.check_values)
