"""TLS between real processes: packet captures, certificates and their rotation, and errors."""

import codecs
import os
import shutil
import signal
import socket
import ssl
import subprocess
from pathlib import Path

import pytest
import redis
from tls_support import REMOTE_HOST, capture_packets, create_certificate

from gateway_harness import encode_command
from harness import run_stripecache, wait_until

KEY = "finance/payroll-2031"
CERTIFICATE_OPTIONS = ["--tls-certificate-file=server.crt", "--tls-key-file=server.key"]


@pytest.fixture
def certificates(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in "ca", "other-ca":
        create_certificate(name)
    create_certificate("server", "ca")
    create_certificate("untrusted", "other-ca")
    Path("token").write_text("0123456789abcdef")


@pytest.fixture
def start_controller(start_daemon, reserve_address, certificates):
    def start(*options):
        address = reserve_address()
        controller = start_daemon(
            "controller", f"--listen={address}", "--node-secret-file=token", *options
        )
        wait_until(lambda: "leading in term" in controller.read_log(), "the controller leads")
        return address, controller

    return start


def fetch_status_error(address, *options):
    """Returns "" if the client has reached the controller, which has no cluster."""
    arguments = ["status", f"--address={address}", "--token-file=token", *options]
    error = run_stripecache(*arguments, expected_exit_code=None).stderr
    return error if "connection to" in error else ""


def list_visible_secrets(cluster, **redis_options):
    """Uses each kind of connection, and returns the names of the secrets in the capture."""
    value = os.urandom(2**21)
    with capture_packets() as packets:
        named_token = cluster.run_command("token", "create", "finance-jobs", "--write=finance/")
        Path("named").write_bytes(named_token.stdout)
        password = named_token.stdout.strip()
        cluster.run_command("set", KEY, input=value, token_file="named")
        assert cluster.run_command("get", KEY).stdout == value
        assert cluster.run_command("list").stdout == f"{KEY}\n".encode()
        with redis.Redis(REMOTE_HOST, password=password, **redis_options) as client:
            assert client.get(KEY) == value
            assert client.set(KEY, value)
    assert len(packets) > 4 * len(value)
    secrets = {
        "key": [KEY.encode()],
        "value": [value[offset : offset + 16] for offset in range(0, len(value), 2**16)],
        "token": [password, *map(str.encode, cluster.tokens.values())],
        "token table": [b"finance-jobs"],
    }
    return [name for name, parts in secrets.items() if any(part in packets for part in parts)]


def start_remote_gateway(cluster, *options):
    cluster.start_remote_daemon(
        "gateway",
        f"--listen={REMOTE_HOST}:6379",
        f"--address={cluster.address}",
        "--token-file=admin",
        "--require-token",
        "--memory=256MB",
        *options,
    )


def test_capture_of_a_default_deployment_shows_no_secret(start_remote_cluster):
    cluster = start_remote_cluster()
    start_remote_gateway(cluster)
    assert list_visible_secrets(cluster, ssl=True, ssl_cert_reqs="none") == []
    with pytest.raises(redis.RedisError, match="requires TLS"):
        redis.Redis(REMOTE_HOST, retry=None, password="anything").ping()


def test_capture_without_tls_shows_every_secret(start_remote_cluster):
    cluster = start_remote_cluster("tls = off")
    start_remote_gateway(cluster, "--allow-plain-text")
    assert list_visible_secrets(cluster) == ["key", "value", "token", "token table"]


@pytest.mark.release_only
def test_loopback_daemon_maps_no_openssl(start_controller):
    address, controller = start_controller()
    maps = Path(f"/proc/{controller.pid}/maps")
    assert fetch_status_error(address) == ""
    assert "libcrypto" not in maps.read_text()
    assert fetch_status_error(address, "--tls=required") == ""
    assert "libcrypto" in maps.read_text()


def test_client_verifies_the_authority_and_the_name(start_controller):
    address, _ = start_controller(*CERTIFICATE_OPTIONS)
    trust = "--tls-ca-file=ca.crt"
    assert fetch_status_error(address, trust) == ""
    assert fetch_status_error(address, trust, "--tls-server-name=server.example") == ""
    error = fetch_status_error(address, trust, "--tls-server-name=other.example")
    assert "not valid for other.example" in error and "hostname mismatch" in error
    assert "unable to get local issuer" in fetch_status_error(address, "--tls-ca-file=other-ca.crt")


@pytest.mark.parametrize(
    ("option", "expected_error"),
    [("--tls=preferred", "self-signed certificate"), ("--tls=off", "the client requires TLS")],
)
def test_holder_of_a_token_file_cannot_pose_as_a_server(start_controller, option, expected_error):
    address, _ = start_controller(option)
    assert expected_error in fetch_status_error(address, "--tls-ca-file=ca.crt")


def test_wrong_token_and_wrong_protocol_are_named(start_controller, gateway):
    address, _ = start_controller("--tls=required")
    assert "the server requires TLS" in fetch_status_error(address, "--tls=off")
    Path("token").rename("previous-token")
    Path("token").write_text("another-token-0123456789")
    other_address, _ = start_controller("--tls=required")
    Path("previous-token").rename("client-token")
    result = run_stripecache(
        "status", f"--address={other_address}", "--token-file=client-token", expected_exit_code=3
    )
    assert "does not accept the client's token" in result.stderr

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with gateway.open_socket() as connection, pytest.raises(ssl.SSLError, match="protocol version"):
        context.wrap_socket(connection, server_hostname="localhost")


def test_certificate_rotates_without_a_restart_and_a_bad_one_is_ignored(start_controller):
    address, controller = start_controller(*CERTIFICATE_OPTIONS)
    shutil.copy("untrusted.crt", "server.crt")
    wait_until(lambda: "does not match" in controller.read_log(), "the mismatch is logged")
    assert fetch_status_error(address, "--tls-ca-file=ca.crt") == ""

    for suffix in "crt", "key":
        contents = Path(f"untrusted.{suffix}").read_bytes().replace(b"\n", b"\r\n")
        Path(f"server.{suffix}").write_bytes(codecs.BOM_UTF8 + contents)
    wait_until(
        lambda: fetch_status_error(address, "--tls-ca-file=other-ca.crt") == "",
        "the new certificate is in use",
    )


@pytest.mark.usefixtures("certificates")
@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        ("--tls=on", "preferred, required or off"),
        ("--tls-key-file=server.key", "require each other"),
        ("--tls-server-name=name", "requires a TLS CA file"),
        ("--tls=off --tls-ca-file=ca.crt", "contradicts"),
        ("--tls-ca-file=missing", "cannot read 'missing'"),
        ("--tls-ca-file=ca.key", "ca.key must contain the certificates"),
        ("--tls-certificate-file=token --tls-key-file=server.key", "token must contain a cert"),
        ("--tls-certificate-file=server.crt --tls-key-file=ca.key", "does not match"),
        ("--tls-certificate-file=server.crt --tls-key-file=locked.key", "without a passphrase"),
    ],
)
def test_invalid_option_names_the_cause(options, expected_error):
    command = "openssl pkey -in server.key -aes128 -passout pass:secret -out locked.key"
    subprocess.run(command.split(), check=True)
    assert expected_error in run_stripecache("node", *options.split(), expected_exit_code=2).stderr


@pytest.mark.usefixtures("certificates")
def test_gateway_serves_redis_clients_that_verify_its_certificate(start_gateway):
    gateway = start_gateway(*CERTIFICATE_OPTIONS)
    values = {f"tls/{size}": os.urandom(size) for size in [0, 16_384, 16_385, 2**20, 2**25]}
    with gateway.create_client(ssl=True, ssl_ca_certs="ca.crt") as client:
        pipeline = client.pipeline(transaction=False)
        for key, value in values.items():
            pipeline.set(key, value).get(key)
        assert pipeline.execute()[1::2] == list(values.values())
    output = gateway.run_tool("redis-cli", "--tls", "--cacert", "ca.crt", "STRLEN", "tls/16385")
    assert output == b"16385\n"


@pytest.mark.usefixtures("certificates")
@pytest.mark.parametrize("is_closed", [False, True])
def test_remote_write_over_tls_needs_a_connected_client(start_gateway, shared_cluster, is_closed):
    gateway = start_gateway(*CERTIFICATE_OPTIONS)
    key = f"tls/closed={is_closed}"
    context = ssl.create_default_context(cafile="ca.crt")
    with (
        context.wrap_socket(gateway.open_remote_socket(), server_hostname="127.0.0.1") as stream,
        stream.makefile("rb") as replies,
    ):
        gateway.pause_process()
        stream.sendall(encode_command(b"SET", key.encode(), bytes(20_000)))
        if is_closed:
            socket.socket.shutdown(stream, socket.SHUT_WR)
        gateway.process.send_signal(signal.SIGCONT)
        assert replies.readline().startswith(b"-REFUSED" if is_closed else b"+OK")
    assert (shared_cluster.get_value(key) is None) == is_closed
