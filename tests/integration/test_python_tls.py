"""The Python client with TLS: a switch under load, arguments, fork and exit."""

import os
import pickle
import subprocess
import sys
import threading

import pytest
from tls_support import capture_packets, create_certificate

import stripecache

# Python's own ssl module initializes the same library, and frees it at the exit.
FORKING_PROGRAM = """
import os, ssl, sys, threading, stripecache

ssl.create_default_context()
def connect_repeatedly():
    while True:
        with stripecache.Client(sys.argv[1], 120, tls="required") as client:
            client.get("tls/fork")

stripecache.Client(sys.argv[1], 120).set("tls/fork", b"value" * 100_000)
threading.Thread(target=connect_repeatedly, daemon=True).start()
for _ in range(10):
    if (pid := os.fork()) == 0:
        value = stripecache.Client(sys.argv[1], 120, tls="required").get("tls/fork")
        os._exit(value != b"value" * 100_000)
    assert os.waitpid(pid, 0)[1] == 0
"""


def test_running_cluster_switches_to_tls_without_a_miss(start_remote_cluster):
    cluster = start_remote_cluster("tls = off")
    client = stripecache.Client(cluster.address, 120, token_file=cluster.token_file)
    values = {f"secret/{index}": os.urandom(100_000) for index in range(20)}
    client.set_many(values)
    results = []
    is_ending = threading.Event()

    def read_values():
        while not is_ending.wait(0.01):
            results.append(False)  # Remains if the call raises.
            results[-1] = all(client.get(key) == value for key, value in values.items())

    thread = threading.Thread(target=read_values)
    thread.start()
    try:
        for mode in "preferred", "required":
            cluster.apply_settings(f"tls = {mode}")
    finally:
        is_ending.set()
        thread.join()
    assert results and all(results)
    with capture_packets() as packets:
        assert client.get("secret/0") == values["secret/0"]
    assert len(packets) > 100_000 and b"secret/" not in packets


def test_pickle_keeps_the_tls_arguments(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    create_certificate("ca")
    client = stripecache.Client(shared_cluster.address, tls_ca_file="ca.crt")
    monkeypatch.chdir("/")
    with pytest.raises(stripecache.Error, match="self-signed certificate"):
        pickle.loads(pickle.dumps(client)).get("key")


def test_mode_comes_from_the_argument_or_the_environment(shared_cluster, monkeypatch):
    monkeypatch.setenv("STRIPECACHE_TLS", "yes")
    with pytest.raises(ValueError, match="preferred, required or off"):
        stripecache.Client(shared_cluster.address)
    with pytest.raises(TypeError, match="tls must be a str"):
        stripecache.Client(shared_cluster.address, tls=True)
    assert stripecache.Client(shared_cluster.address, 120, tls="required").get("absent") is None


def test_fork_and_exit_during_handshakes(shared_cluster):
    command = [sys.executable, "-c", FORKING_PROGRAM, shared_cluster.address]
    subprocess.run(command, check=True, timeout=300)
