"""The Helm chart in a real API server, which runs no pod. `make test-chart` runs this."""

import json
import re

import pytest
from kubernetes_control_plane import CHART_DIRECTORY, PROGRAM_DIRECTORY, ControlPlane

from harness import run_stripecache

ALL_FEATURES = (
    "gateway.replicas=2,s3Gateway.replicas=2,s3Gateway.tlsSecretName=s3,ipv6=true",
    "controller.replicas=3,controller.etcd.endpoints={https://etcd:2379}",
    "controller.etcd.secretName=etcd,tls.secretName=tls,tls.serverName=cache.example",
    "node.memory=90GB,node.maxSurge=4,node.setDirectoryOwner=false,cluster.groups=8192",
    "monitoring.prometheusOperator=true,monitoring.dashboard=true,monitoring.labels.team=a",
)

pytestmark = pytest.mark.skipif(not PROGRAM_DIRECTORY, reason="`make test-chart` runs it")


@pytest.fixture
def api(tmp_path, reserve_address):
    """Its server has not started."""
    with ControlPlane(tmp_path, *(reserve_address() for _ in range(3))) as api:
        yield api


def define_operator_resource(api, kind):
    plural = f"{kind.lower()}s"
    schema = {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
    definition = {
        "metadata": {"name": f"{plural}.monitoring.coreos.com"},
        "spec": {
            "group": "monitoring.coreos.com",
            "scope": "Namespaced",
            "names": {"kind": kind, "plural": plural},
            "versions": [{"name": "v1", "served": True, "storage": True, "schema": schema}],
        },
    }
    api.call_api("POST", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", definition)
    name = definition["metadata"]["name"]
    api.run_client("kubectl", "wait", "--for=create", "--timeout=10m", f"crd/{name}")
    api.run_client("kubectl", "wait", "--for=condition=Established", "--timeout=10m", f"crd/{name}")


def list_resources(api, kinds):
    return json.loads(api.run_client("kubectl", "get", kinds, "--output=json").stdout)["items"]


@pytest.mark.parametrize("settings", [(), ALL_FEATURES])
def test_chart_passes_the_linter(api, settings):
    api.run_client("helm", "lint", "--strict", CHART_DIRECTORY, *(f"--set={s}" for s in settings))


def test_chart_has_the_version_of_the_program():
    version = run_stripecache("--version").stdout.decode().split()[1]
    assert f"appVersion: {version}\n" in (CHART_DIRECTORY / "Chart.yaml").read_text()


@pytest.mark.parametrize(
    ("setting", "message"),
    [
        ("node.memory=90Gi", "/node/memory"),
        ("node.memroy=90GB", "memroy"),
        ("node.maxSurge=0", "/node/maxSurge"),
        ("node.memoryLimit=8GB", "node.memoryLimit must be at least"),
        ("node.count=6", "must exceed twice the cluster.parity"),
        ("controller.replicas=2", "requires controller.etcd.endpoints"),
        ("tls.serverName=cache.example", "requires tls.secretName"),
    ],
)
def test_invalid_value_is_refused(api, setting, message):
    result = api.run_client("helm", "template", CHART_DIRECTORY, "--set", setting, check=False)
    assert result.returncode != 0 and message in result.stderr


def test_api_server_accepts_the_chart_and_the_daemons_have_its_options(api):
    api.start_api_server()
    api.run_client("kubectl", "label", "ns/default", "pod-security.kubernetes.io/warn=restricted")
    for kind in "PodMonitor", "PrometheusRule":
        define_operator_resource(api, kind)
    api.apply_chart()
    secret = list_resources(api, "secret")[0]
    api.apply_chart("node.memory=16GB")
    assert list_resources(api, "secret")[0]["data"] == secret["data"]
    assert len(set(secret["data"].values())) == 4
    api.run_client("helm", "uninstall", "cache")

    warnings = api.apply_chart(*ALL_FEATURES).stderr
    (violation,) = re.findall(r"would violate PodSecurity.*", warnings)
    assert re.search(r'": restricted volume types \([^()]*hostPath[^()]*\)"?$', violation)
    workloads = list_resources(api, "daemonset,statefulset,deployment")
    containers = [workload["spec"]["template"]["spec"]["containers"][0] for workload in workloads]
    command_lines = [container["args"] for container in containers if "args" in container]
    assert len(command_lines) == 4
    for command, *options in command_lines:
        known_options = re.findall(r"--[a-z-]+", run_stripecache(command, "--help").stdout.decode())
        assert {option.split("=")[0] for option in options} <= set(known_options)
    limit_bytes = int(containers[0]["resources"]["limits"]["memory"])
    assert 90 * 10**9 <= limit_bytes - limit_bytes // 16 < 91 * 10**9
    assert list_resources(api, "prometheusrule")[0]["spec"]["groups"][0]["rules"]
