"""A real Kubernetes control plane in the caller's network namespace, for tests of the Helm chart.

STRIPECACHE_KUBERNETES_DIRECTORY names the directory that has helm, etcd and the kube-* programs.
"""

import contextlib
import http.client
import json
import os
import secrets
import ssl
import subprocess
from pathlib import Path

from harness import SOURCE_DIRECTORY, Daemon, wait_until

PROGRAM_DIRECTORY = os.environ.get("STRIPECACHE_KUBERNETES_DIRECTORY")
CHART_DIRECTORY = SOURCE_DIRECTORY / "packaging" / "helm" / "stripecache"
CONTROLLERS = (
    "daemonset,deployment,replicaset,statefulset,job,disruption,serviceaccount,garbagecollector,"
    "root-ca-cert-publisher,persistentvolume-binder,pvc-protection"
)
RELEASE_NAME = "cache"


class ControlPlane(contextlib.ExitStack):
    """etcd and an API server. The addresses are HOST:PORT, and etcd needs two."""

    def __init__(self, directory, address, etcd_address, etcd_peer_address):
        super().__init__()
        self.directory = Path(directory)
        self.address = address
        self.etcd_urls = f"http://{etcd_address}", f"http://{etcd_peer_address}"
        self.token = secrets.token_hex(16)
        self.certificate_path = self.directory / "server.crt"
        self.configuration_path = self.directory / "kubeconfig"

    def start_program(self, name, *arguments):
        log_path = self.directory / f"{name}.log"
        self.enter_context(Daemon(log_path, *arguments, executable=f"{PROGRAM_DIRECTORY}/{name}"))

    def start_api_server(self):
        host, port = self.address.split(":")
        subprocess.run(
            "openssl req -x509 -noenc -newkey rsa:2048 -subj /CN=server -out server.crt"
            f" -keyout server.key -addext subjectAltName=IP:{host}".split(),
            cwd=self.directory,
            check=True,
            capture_output=True,
        )
        self.tls_context = ssl.create_default_context(cafile=self.certificate_path)
        (self.directory / "tokens.csv").write_text(f"{self.token},admin,admin,system:masters\n")
        cluster = {
            "server": f"https://{self.address}",
            "certificate-authority": str(self.certificate_path),
        }
        configuration = {
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": self.token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        self.configuration_path.write_text(json.dumps(configuration))
        client_url, peer_url = self.etcd_urls
        self.start_program(
            "etcd",
            f"--listen-client-urls={client_url}",
            f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls={peer_url}",
        )
        self.start_program(
            "kube-apiserver",
            f"--etcd-servers={client_url}",
            f"--bind-address={host}",
            f"--advertise-address={host}",
            f"--secure-port={port}",
            "--endpoint-reconciler-type=none",
            "--tls-cert-file=server.crt",
            "--tls-private-key-file=server.key",
            "--token-auth-file=tokens.csv",
            "--authorization-mode=RBAC",
            "--service-account-issuer=test",
            "--service-account-key-file=server.crt",
            "--service-account-signing-key-file=server.key",
            "--service-cluster-ip-range=10.96.0.0/16",
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        wait_until(self.is_ready, "the API server is ready", timeout=600)

    def start_controllers(self):
        options = [f"--kubeconfig={self.configuration_path}", "--leader-elect=false"]
        options += ["--secure-port=0"]
        self.start_program("kube-scheduler", *options)
        options += [f"--root-ca-file={self.certificate_path}"]
        self.start_program("kube-controller-manager", *options, f"--controllers={CONTROLLERS}")

    def is_ready(self):
        def is_available(path):
            with contextlib.suppress(OSError), self.open_request("GET", path) as response:
                return response.status == 200
            return False

        return is_available("/readyz") and is_available("/api/v1/namespaces/default")

    @contextlib.contextmanager
    def open_request(self, method, path, body=None):
        content_type = "application/" + ("merge-patch+json" if method == "PATCH" else "json")
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": content_type}
        connection = http.client.HTTPSConnection(self.address, context=self.tls_context)
        with contextlib.closing(connection):
            connection.request(method, path, body and json.dumps(body), headers)
            yield connection.getresponse()

    def call_api(self, method, path, body=None, expected_errors=()):
        with self.open_request(method, path, body) as response:
            result = json.load(response)
        assert response.status < 300 or response.status in expected_errors, result
        return result

    def run_client(self, name, *arguments, check=True):
        """Runs helm or kubectl, which read and write nothing outside the directory."""
        result = subprocess.run(
            [f"{PROGRAM_DIRECTORY}/{name}", *map(str, arguments)],
            env={"HOME": self.directory, "KUBECONFIG": self.configuration_path},
            capture_output=True,
            text=True,
        )
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return result

    def apply_chart(self, *settings, options=(), check=True):
        """Installs the chart, or upgrades it with its previous values and `settings`."""
        arguments = ["upgrade", "--install", "--reuse-values", RELEASE_NAME, CHART_DIRECTORY]
        arguments += [*options, *(f"--set={setting}" for setting in settings)]
        return self.run_client("helm", *arguments, check=check)
