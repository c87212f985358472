"""Runs the pods of a ControlPlane's default namespace without a container runtime. Requires root.

Each pod gets a network namespace with a new address. Each container gets PID, mount and IPC
namespaces, a read-only root, and the user, capabilities, volumes, probes, hooks and grace period of
its specification. A hosts file replaces DNS and kube-proxy. No cgroup limits a container.
"""

import base64
import contextlib
import http.client
import itertools
import json
import os
import re
import shlex
import signal
import subprocess
import threading
import time
import traceback
from pathlib import Path

from supervised_cluster import list_children
from tls_support import enter_network_namespace, open_network_namespace, run_ip_commands

from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY

GATEWAY_HOST = "10.0.0.1"
NAMESPACE_PATH = "/api/v1/namespaces/default"
HOST_MAC, POD_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
DOCKERFILE = (SOURCE_DIRECTORY / "packaging" / "container" / "Dockerfile").read_text()
ENTRYPOINT = json.loads(re.search(r"^ENTRYPOINT (.*)", DOCKERFILE, re.MULTILINE)[1])
WORKING_DIRECTORY = re.search(r"^WORKDIR (.*)", DOCKERFILE, re.MULTILINE)[1]
RESTART_DELAY_SECONDS = 10  # The kubelet's first back-off.


def configure_host_network():
    """For a new network namespace. Packets to the address of a former pod get no answer."""
    run_ip_commands(
        "link set lo up",
        f"address add {GATEWAY_HOST}/32 dev lo",
        "link add sink arp off type veth peer name discard",
        "link set sink up",
        "link set discard up",
        "route add 10.0.0.0/8 dev sink",
    )
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def install_image(directory):
    """Returns the mounts of an image: this build, and the libraries of this machine.

    STRIPECACHE_IMAGE_ROOT may instead name a root directory with the contents of the real image.
    """
    if root := os.environ.get("STRIPECACHE_IMAGE_ROOT"):
        return {"/usr": f"{root}/usr"}
    command = ["cmake", "--install", BUILD_DIRECTORY, "--prefix", directory]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return {"/usr": "/usr", "/usr/local": directory}


def format_time():
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


class Container:
    def __init__(self, pod, specification):
        self.pod = pod
        self.specification = specification
        self.root = pod.directory / f"{specification['name']}-root"
        for name in "usr", "etc", "dev", "proc", WORKING_DIRECTORY[1:]:
            (self.root / name).mkdir(parents=True)
        for name in "bin", "sbin", "lib", "lib64":
            (self.root / name).symlink_to(f"usr/{name}")
        for mount in specification.get("volumeMounts", []):
            (self.root / mount["mountPath"][1:]).mkdir(parents=True, exist_ok=True)
        host, port = pod.kubelet.api.address.split(":")
        self.environment = {
            "PATH": "/usr/local/bin:/usr/bin:/usr/sbin",
            "KUBERNETES_SERVICE_HOST": host,
            "KUBERNETES_SERVICE_PORT": port,
        }
        fields = {"spec.nodeName": pod.host, "status.podIP": pod.address, "metadata.name": pod.name}
        for variable in specification.get("env", []):
            field = variable.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            self.environment[variable["name"]] = fields.get(field, variable.get("value", ""))

    def wrap_command(self, command):
        context = self.pod.specification["securityContext"] | self.specification["securityContext"]
        assert context["capabilities"]["drop"] == ["ALL"] and context["readOnlyRootFilesystem"]
        added = "".join(f",+{name.lower()}" for name in context["capabilities"].get("add", []))
        return [
            *("chroot", str(self.root), "/usr/bin/setpriv", "--no-new-privs", "--clear-groups"),
            *(f"--reuid={context['runAsUser']}", f"--regid={context['runAsGroup']}"),
            *(f"--bounding-set=-all{added}", "/usr/bin/env", "--ignore-environment"),
            f"--chdir={self.specification.get('workingDir', WORKING_DIRECTORY)}",
            *(f"{name}={value}" for name, value in self.environment.items()),
            *command,
        ]

    def start_process(self):
        kubelet = self.pod.kubelet
        mounts = {"/": self.root, "/etc": kubelet.directory / self.pod.host / "etc"}
        mounts |= kubelet.images[self.specification["image"]]
        commands = [["mount", "-Bo", "ro", mounts[path], f"{self.root}{path}"] for path in mounts]
        for mount in self.specification.get("volumeMounts", []):
            source, mode = self.pod.volumes[mount["name"]], "ro" if mount.get("readOnly") else "rw"
            commands.append(["mount", "-Bo", mode, source, f"{self.root}{mount['mountPath']}"])
        commands.append(["mount", "-B", "/dev", self.root / "dev"])
        commands.append(["mount", "-t", "proc", "proc", self.root / "proc"])
        arguments = [
            re.sub(r"\$\((\w+)\)", lambda match: self.environment.get(match[1], match[0]), text)
            for text in self.specification.get("command", ENTRYPOINT)
            + self.specification.get("args", [])
        ]
        commands.append(["exec", *self.wrap_command(arguments)])
        script = "\n".join(shlex.join(map(str, command)) for command in commands)
        namespaces = ["unshare", "--mount", "--ipc", "--pid", "--kill-child"]
        with open(self.pod.log_path, "ab") as log:
            self.process = subprocess.Popen(
                ["nsenter", f"--net={self.pod.network_path}", *namespaces, "sh", "-ec", script],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def list_first_process(self):
        with contextlib.suppress(OSError):
            return list_children(self.process.pid) if self.process.poll() is None else []
        return []

    def send_signal(self, number):
        for pid in self.list_first_process():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def execute_command(self, command):
        """Like `kubectl exec`. Returns None unless the container is running."""
        for pid in self.list_first_process():
            prefix = ["nsenter", f"--target={pid}", "--mount", "--net", "--pid", "--ipc"]
            command = [*prefix, *self.wrap_command(command)]
            return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        return None

    def run_probe(self, probe):
        if "exec" in probe:
            result = self.execute_command(probe["exec"]["command"])
            return result is not None and result.returncode == 0
        ports = {port["name"]: port["containerPort"] for port in self.specification["ports"]}
        connection = http.client.HTTPConnection(
            self.pod.address, ports[probe["httpGet"]["port"]], timeout=probe["timeoutSeconds"]
        )
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            contextlib.closing(connection),
        ):
            connection.request("GET", probe["httpGet"]["path"])
            return connection.getresponse().status == 200
        return False

    def monitor_probes(self):
        """Returns when the container has ended or must end."""
        names = "startupProbe", "livenessProbe", "readinessProbe"
        probes = {name: self.specification[name] for name in names if name in self.specification}
        failure_counts, due_times = dict.fromkeys(probes, 0), dict.fromkeys(probes, 0)
        self.pod.report_status("Running", is_ready=not probes)
        while self.process.poll() is None and not self.pod.deletion.wait(0.2):
            for name in ["startupProbe"] if "startupProbe" in probes else list(probes):
                if time.monotonic() < due_times[name]:
                    continue
                due_times[name] = time.monotonic() + probes[name]["periodSeconds"]
                has_passed = self.run_probe(probes[name])
                failure_counts[name] = 0 if has_passed else failure_counts[name] + 1
                has_failed = failure_counts[name] >= probes[name]["failureThreshold"]
                if name == "readinessProbe":
                    if has_passed or has_failed:
                        self.pod.report_status("Running", is_ready=has_passed)
                elif has_failed:
                    return
                elif has_passed and name == "startupProbe":
                    del probes[name]

    def stop_process(self):
        start_time = time.monotonic()
        hook = self.specification.get("lifecycle", {}).get("preStop")
        if hook and self.pod.grace_seconds > 0:
            self.execute_command(hook["exec"]["command"])
        self.send_signal(signal.SIGTERM)
        while self.process.poll() is None:
            if time.monotonic() >= start_time + self.pod.grace_seconds:
                self.send_signal(signal.SIGKILL)
            time.sleep(0.1)


class Pod(threading.Thread):
    def __init__(self, kubelet, resource, index):
        super().__init__()
        self.kubelet = kubelet
        self.index = index
        self.name, self.labels = resource["metadata"]["name"], resource["metadata"]["labels"]
        self.uid = resource["metadata"]["uid"]
        self.specification = resource["spec"]
        self.host = self.specification["nodeName"]
        self.address = f"10.1.{index // 250}.{index % 250 + 1}"
        self.path = f"{NAMESPACE_PATH}/pods/{self.name}"
        self.directory = kubelet.directory / self.host / "pods" / f"{self.name}-{index}"
        self.directory.mkdir(parents=True)
        self.log_path = self.directory / "log"
        self.log_path.touch()
        self.grace_seconds = self.specification["terminationGracePeriodSeconds"]
        self.deletion = threading.Event()
        self.phase, self.is_ready = "Pending", False
        self.restart_count = 0

    def run(self):
        try:
            with enter_network_namespace():
                network = open_network_namespace()
            with network:
                self.connect_network(network)
                self.run_containers()
                run_ip_commands(f"link delete pod{self.index}")
            self.deletion.wait()
            options = {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}}
            self.kubelet.api.call_api("DELETE", self.path, options, expected_errors=(404, 409))
        except Exception:
            self.kubelet.errors.append(traceback.format_exc())

    def connect_network(self, network):
        """Permanent neighbors do not count against the kernel's limit for all namespaces."""
        self.network_path = f"/proc/{os.getpid()}/fd/{network.fileno()}"
        link = f"pod{self.index}"
        addresses = [self.address, *self.kubelet.list_dedicated_addresses(self)]
        run_ip_commands(
            f"link add {link} address {HOST_MAC} type veth"
            f" peer name eth0 address {POD_MAC} netns {self.network_path}",
            f"link set {link} up",
            *(f"route replace {host} dev {link} src {GATEWAY_HOST}" for host in addresses),
            *(f"neighbor replace {host} lladdr {POD_MAC} dev {link}" for host in addresses),
        )
        with enter_network_namespace(network):
            run_ip_commands(
                "link set lo up",
                "link set eth0 up",
                *(f"address add {host}/32 dev eth0" for host in addresses),
                f"route add default via {GATEWAY_HOST} dev eth0 onlink",
                f"neighbor replace {GATEWAY_HOST} lladdr {HOST_MAC} dev eth0",
            )

    def create_volume(self, volume):
        if "hostPath" in volume:
            directory = self.kubelet.directory / self.host / volume["hostPath"]["path"][1:]
            directory.mkdir(parents=True, exist_ok=True)
            return directory
        claim = volume.get("persistentVolumeClaim")
        directory = self.kubelet.directory / claim["claimName"] if claim else self.directory
        directory /= volume["name"]
        directory.mkdir(parents=True, exist_ok=True)
        directory.chmod(0o2770)
        os.chown(directory, 0, self.specification["securityContext"]["fsGroup"])
        for source in volume.get("projected", {}).get("sources", []):
            for name, contents in self.fetch_files(source).items():
                (directory / name).write_bytes(contents)
                (directory / name).chmod(volume["projected"]["defaultMode"])
        return directory

    def fetch_files(self, source):
        api = self.kubelet.api
        ((kind, options),) = source.items()
        if kind == "serviceAccountToken":
            account = self.specification["serviceAccountName"]
            reply = api.call_api(
                "POST", f"{NAMESPACE_PATH}/serviceaccounts/{account}/token", {"spec": {}}
            )
            return {options["path"]: reply["status"]["token"].encode()}
        data = api.call_api("GET", f"{NAMESPACE_PATH}/{kind.lower()}s/{options['name']}")["data"]
        decode = base64.b64decode if kind == "secret" else str.encode
        return {item["path"]: decode(data[item["key"]]) for item in options["items"]}

    def run_containers(self):
        (specification,) = self.specification["containers"]
        if specification["image"] not in self.kubelet.images:
            return None  # As in the state ImagePullBackOff.
        volumes = self.specification.get("volumes", [])
        self.volumes = {volume["name"]: self.create_volume(volume) for volume in volumes}
        for init_specification in self.specification.get("initContainers", []):
            container = Container(self, init_specification)
            container.start_process()
            assert container.process.wait() == 0, self.log_path.read_text()
        self.container = Container(self, specification)
        while not self.deletion.is_set():
            self.container.start_process()
            self.container.monitor_probes()
            self.container.stop_process()
            is_job = self.specification["restartPolicy"] == "OnFailure"
            if is_job and self.container.process.returncode == 0:
                return self.report_status("Succeeded", is_ready=False)
            self.report_status("Running", is_ready=False)
            self.restart_count += not self.deletion.wait(RESTART_DELAY_SECONDS)
        return None

    def report_status(self, phase, is_ready):
        if (phase, is_ready) == (self.phase, self.is_ready):
            return
        self.phase, self.is_ready = phase, is_ready
        condition = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": format_time()}
        status = {"phase": phase, "podIP": self.address, "conditions": [condition]}
        patch = {"metadata": {"uid": self.uid}, "status": status}
        self.kubelet.api.call_api("PATCH", f"{self.path}/status", patch, (404, 409, 422))


class Kubelet(threading.Thread):
    """The kubelets of all hosts. `images` maps names to results of install_image."""

    def __init__(self, api, directory, images):
        super().__init__()
        self.api = api
        self.directory = directory
        self.images = images
        self.hosts = []
        self.pods = {}  # By uid, also those that have ended.
        self.services = []
        self.errors = []
        self.shutdown = threading.Event()
        self.pod_indexes = itertools.count()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception):
        self.shutdown.set()
        self.join()
        for pod in self.pods.values():
            pod.grace_seconds = 0
            pod.deletion.set()
        for pod in self.pods.values():
            pod.join()
        assert not self.errors, "\n".join(self.errors)

    def add_host(self, name, labels, memory):
        (self.directory / name / "etc" / "stripecache").mkdir(parents=True)
        (self.directory / name / "etc" / "nsswitch.conf").write_text("hosts: files\n")
        resources = {"cpu": "8", "memory": str(memory), "pods": "110"}
        host = {
            "metadata": {"name": name, "labels": {"kubernetes.io/hostname": name, **labels}},
            "status": {"capacity": resources, "conditions": [{"type": "Ready", "status": "True"}]},
        }
        self.api.call_api("POST", "/api/v1/nodes", host)
        self.hosts.append(name)

    def list_pods(self, component):
        """Includes those that have ended."""
        pods = list(self.pods.values())
        return [pod for pod in pods if pod.labels["app.kubernetes.io/component"] == component]

    def list_dedicated_addresses(self, pod):
        """Returns the addresses of the Services that select only this pod."""
        selector = {"statefulset.kubernetes.io/pod-name": pod.name}
        specifications = [service["spec"] for service in self.services]
        return [spec["clusterIP"] for spec in specifications if spec.get("selector") == selector]

    def write_hosts_files(self):
        lines = {host: [] for host in self.hosts}
        for service in self.services:
            specification, name = service["spec"], f"{service['metadata']['name']}.default.svc"
            selector = specification.get("selector", {"": ""})
            if "statefulset.kubernetes.io/pod-name" in selector:
                endpoints = [(specification["clusterIP"], None)]
            else:
                endpoints = [
                    (pod.address, pod.host)
                    for pod in self.pods.values()
                    if selector.items() <= pod.labels.items()
                    and pod.is_ready
                    and not pod.deletion.is_set()
                ]
            is_local = specification.get("internalTrafficPolicy") == "Local"
            for address, pod_host in endpoints:
                for host in [pod_host] if is_local else lines:
                    lines[host].append(f"{address} {name}\n")
        for host, host_lines in lines.items():
            path = self.directory / host / "etc" / "hosts.new"
            path.write_text("".join(host_lines))
            path.rename(path.with_suffix(""))

    def synchronize_pods(self):
        resources = self.api.call_api("GET", f"{NAMESPACE_PATH}/pods")["items"]
        self.services = self.api.call_api("GET", f"{NAMESPACE_PATH}/services")["items"]
        self.write_hosts_files()
        metadata_by_uid = {}
        for resource in resources:
            uid = resource["metadata"]["uid"]
            metadata_by_uid[uid] = resource["metadata"]
            if uid not in self.pods and "nodeName" in resource["spec"]:
                self.pods[uid] = Pod(self, resource, next(self.pod_indexes))
                self.pods[uid].start()
        for uid, pod in self.pods.items():
            metadata = metadata_by_uid.get(uid, {"deletionGracePeriodSeconds": 0})
            if "deletionGracePeriodSeconds" in metadata:
                pod.grace_seconds = metadata["deletionGracePeriodSeconds"]
                pod.deletion.set()

    def run(self):
        try:
            while not self.shutdown.wait(0.5 + len(self.hosts) / 100):
                self.synchronize_pods()
        except Exception:
            self.errors.append(traceback.format_exc())
