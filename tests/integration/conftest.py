"""Fixtures that start real processes. STRIPECACHE_BUILD_DIRECTORY selects the build to test."""

import contextlib
import functools
import itertools
import os
import re
import socket
import subprocess
import sys
from unittest import mock

import pytest
from secured_cluster import PAYROLL, TeamCluster
from tls_support import RemoteCluster, enter_private_network

from gateway_harness import Gateway
from harness import (
    BUILD_DIRECTORY,
    IS_SANITIZED,
    Cluster,
    Daemon,
    EtcdServer,
    ManualCluster,
    assert_no_crash_report,
    run_stripecache,
    wait_until,
)
from s3_harness import create_s3_client

# Tests must never reach a cluster that the developer's shell is configured for.
os.environ.pop("STRIPECACHE_ADDRESS", None)
os.environ.pop("STRIPECACHE_TOKEN_FILE", None)
for suffix in "", "_CA_FILE", "_SERVER_NAME":
    os.environ.pop(f"STRIPECACHE_TLS{suffix}", None)

os.environ["PYTHONPATH"] = str(BUILD_DIRECTORY / "python")
sys.path.insert(0, os.environ["PYTHONPATH"])

# An interpreter without the sanitizer runtime cannot import a sanitized extension module.
PACKAGE_TEST_PATTERNS = ["test_python*", "test_listing.py", "test_quotas.py", "test_upgrade.py"]
collect_ignore_glob = PACKAGE_TEST_PATTERNS if IS_SANITIZED else []


def pytest_runtest_setup(item):
    if IS_SANITIZED and item.get_closest_marker("release_only"):
        pytest.skip("requires a build without sanitizers")


@pytest.fixture(autouse=True)
def restore_environment():
    """An import of benchmarks/runner.py sets variables that would affect the following tests."""
    with mock.patch.dict(os.environ):
        yield


@pytest.fixture(autouse=True)
def clear_fsspec_wrappers():
    """fsspec reuses a wrapper such as simplecache, whose client has an earlier test's cluster."""
    fsspec = sys.modules.get("fsspec")
    classes = [fsspec.AbstractFileSystem] if fsspec else []
    while classes:
        filesystem_class = classes.pop()
        filesystem_class.clear_instance_cache()
        classes += filesystem_class.__subclasses__()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A 16-node cluster for the tests of one module that inject no fault."""
    with Cluster(tmp_path_factory.mktemp("shared") / "cluster") as cluster:
        yield cluster


@pytest.fixture
def without_host_cache(monkeypatch):
    """A cached value would hide from a fault test that its chunks are unreadable."""
    monkeypatch.setenv("STRIPECACHE_HOST_CACHE_SIZE", "0")


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def start_cluster(tmp_path, exit_stack, without_host_cache):
    """A function that starts a Cluster for this test: start_cluster(nodes=7, memory="64MB")."""
    directories = (tmp_path / f"cluster-{index}" for index in itertools.count())
    return lambda *arguments, **options: exit_stack.enter_context(
        Cluster(next(directories), *arguments, **options)
    )


@pytest.fixture
def start_daemon(tmp_path, exit_stack):
    """A function that starts a Daemon for this test: start_daemon("node", "--listen", address)."""
    log_paths = (tmp_path / f"daemon-{index}.log" for index in itertools.count())
    return lambda *arguments, **options: exit_stack.enter_context(
        Daemon(next(log_paths), *arguments, **options)
    )


@pytest.fixture
def manual_cluster(start_daemon, reserve_address, tmp_path, without_host_cache):
    return ManualCluster(start_daemon, reserve_address, tmp_path)


@pytest.fixture
def teams(tmp_path, start_daemon, reserve_address):
    """A TeamCluster with the tokens `finance` and `sales`, and the key finance/payroll."""
    cluster = TeamCluster(tmp_path, start_daemon, reserve_address)
    cluster.create_token("finance", "--write", "finance/")
    cluster.create_token("sales", "--write", "sales/", "--read", "shared/")
    assert cluster.run_command("finance", "set", "finance/payroll", input=PAYROLL).returncode == 0
    return cluster


@pytest.fixture
def start_remote_cluster(tmp_path, monkeypatch, start_daemon):
    """A function that starts a RemoteCluster. The test runs in a private network."""
    monkeypatch.chdir(tmp_path)
    with enter_private_network() as remote_namespace:
        yield functools.partial(RemoteCluster, start_daemon, remote_namespace)


@pytest.fixture
def start_etcd(tmp_path, exit_stack, reserve_address):
    """A function that starts this test's EtcdServer."""

    def start_server(*arguments, scheme="http"):
        url = f"{scheme}://{reserve_address()}"
        server = EtcdServer(tmp_path / "etcd", url, reserve_address(), *arguments)
        exit_stack.callback(server.kill_process)
        server.start_process()
        return server

    return start_server


@pytest.fixture
def reserve_address(exit_stack):
    """A function that returns a free "127.0.0.1:PORT" for a server that sets SO_REUSEADDR."""

    def reserve():
        # While this socket is bound, the kernel does not select its port for another one.
        reservation = exit_stack.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    return reserve


@pytest.fixture
def start_gateway(shared_cluster, start_daemon, reserve_address):
    def start(*arguments, command="gateway"):
        address = reserve_address()
        process = start_daemon(
            command, "--listen", address, "--address", shared_cluster.address, *arguments
        )
        wait_until(lambda: "is listening" in process.read_log(), "the gateway listens")
        return Gateway(address, process)

    return start


@pytest.fixture
def gateway(start_gateway):
    return start_gateway()


@pytest.fixture
def s3_gateway(start_gateway):
    return start_gateway(command="s3-gateway")


@pytest.fixture
def s3(s3_gateway):
    """A boto3 client."""
    return create_s3_client(s3_gateway.address)


@pytest.fixture
def run_fault_check(tmp_path):
    """A function that runs a command of fault_check on 24 small nodes, and returns its output."""

    def run_command(name, *options):
        command = [BUILD_DIRECTORY / "bin" / "fault_check", name, "--directory", tmp_path]
        command += ["--nodes=24", "--racks=6", "--groups=96", "--memory=48MB"]
        command += ["--scale-divisor=32", "--keys=300", "--threads=4", "--timeout=60s", *options]

        result = subprocess.run(command, capture_output=True, text=True, timeout=1200)

        assert_no_crash_report(result.stderr, "fault_check")
        for path in tmp_path.glob("logs/*"):
            assert_no_crash_report(path.read_text(errors="replace"), path.name)
        assert result.returncode == 0, result.stdout + result.stderr
        assert int(re.search(r"^linearizable keys: (\d+)", result.stdout, re.MULTILINE)[1]) > 1000
        return result.stdout

    yield run_command
    run_stripecache("cluster", "down", "--directory", tmp_path)
