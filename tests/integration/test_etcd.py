"""The controller's connection to a real etcd that requires TLS client certificates."""

import base64
import codecs
import contextlib
import http.client
import json
import lzma
import shutil
import signal
import struct

import pytest
from tls_support import create_certificate

from harness import Cluster, run_stripecache, wait_until


@pytest.fixture
def certificates(tmp_path, monkeypatch):
    """Creates NAME.crt and NAME.key for several names in a new working directory."""

    monkeypatch.chdir(tmp_path)
    create_certificate("ca")
    create_certificate("other-ca")
    create_certificate("server", "ca")
    create_certificate("client", "ca")
    create_certificate("other-host", "ca", "127.0.0.2")
    create_certificate("untrusted", "other-ca")
    create_certificate("intermediate", "ca", is_authority=True)
    create_certificate("chain", "intermediate")
    with open("chain.crt", "a") as file:
        file.write((tmp_path / "intermediate.crt").read_text())


@pytest.fixture
def start_tls_etcd(start_etcd, certificates):
    return lambda name="server": start_etcd(
        f"--cert-file={name}.crt",
        f"--key-file={name}.key",
        "--trusted-ca-file=ca.crt",
        "--client-cert-auth",
        scheme="https",
    )


@pytest.fixture
def start_controller(start_daemon, reserve_address):
    return lambda etcd, arguments: start_daemon(
        "controller", "--listen", reserve_address(), "--etcd", etcd.url, *arguments
    )


def make_tls_arguments(ca="ca.crt", cert="client.crt", key="client.key"):
    paths = {"ca": ca, "cert": cert, "key": key}
    return [f"--etcd-{name}-file={path}" for name, path in paths.items() if path]


def wait_for_log(daemon, text):
    wait_until(lambda: text in daemon.read_log(), f"the log contains {text!r}")


def test_standby_takes_over(start_tls_etcd, start_cluster, tmp_path):
    arguments = [f"--etcd={start_tls_etcd().url}", *make_tls_arguments()]
    for path in tmp_path.glob("client.*"):
        path.write_bytes(codecs.BOM_UTF8 + path.read_bytes().replace(b"\n", b"\r\n"))
    cluster = start_cluster(
        *(f"--controller-argument={argument}" for argument in arguments),
        nodes=7,
        controllers=2,
        groups=16,
    )
    cluster.set_value("key", b"value")
    logs = sorted(cluster.directory.glob("logs/controller*"))
    leader = 0 if "leading in term" in logs[0].read_text() else 1
    wait_until(lambda: not cluster.get_status()["warnings"], "status has no warning")
    cluster.inject_fault("kill", leader, "controller")
    cluster.add_nodes(1)
    address = cluster.read_description()["controllers"][leader]["address"]
    wait_until(lambda: address in str(cluster.get_status()["warnings"]), "status has a warning")
    assert "leading in term" in logs[1 - leader].read_text()
    assert cluster.get_value("key") == b"value"


@pytest.mark.parametrize(
    ("server", "arguments", "expected_error"),
    [
        ("untrusted", make_tls_arguments(), "unable to get local issuer certificate"),
        ("other-host", make_tls_arguments(), "does not name '127.0.0.1'"),
        ("server", make_tls_arguments(cert=None, key=None), "client certificate"),
    ],
)
def test_failed_authentication_is_logged(
    start_tls_etcd, start_controller, server, arguments, expected_error
):
    controller = start_controller(start_tls_etcd(server), arguments)
    wait_for_log(controller, expected_error)
    assert "leading in term" not in controller.read_log()


def test_error_reply_of_etcd_is_logged(start_etcd, start_controller):
    controller = start_controller(start_etcd("--quota-backend-bytes=1"), [])
    wait_for_log(controller, "database space exceeded")


def test_later_error_of_the_same_outage_is_logged(start_etcd, start_controller):
    etcd = start_etcd("--quota-backend-bytes=1")
    etcd.process.send_signal(signal.SIGSTOP)
    controller = start_controller(etcd, [])
    wait_for_log(controller, "the server is stalled")
    etcd.process.send_signal(signal.SIGCONT)
    wait_for_log(controller, "database space exceeded")


def test_client_certificate_can_have_an_intermediate_authority(start_tls_etcd, start_controller):
    arguments = make_tls_arguments(cert="chain.crt", key="chain.key")
    wait_for_log(start_controller(start_tls_etcd(), arguments), "leading in term")


def test_replaced_certificate_needs_no_restart(start_tls_etcd, start_controller):
    arguments = make_tls_arguments(cert="untrusted.crt", key="untrusted.key")
    controller = start_controller(start_tls_etcd(), arguments)
    wait_for_log(controller, "client certificate")
    for suffix in ("crt", "key"):
        shutil.copy(f"client.{suffix}", f"untrusted.{suffix}")
    wait_for_log(controller, "leading in term")


@pytest.mark.usefixtures("certificates")
@pytest.mark.parametrize(
    ("endpoint", "arguments", "expected_error"),
    [
        ("ftp://{}", [], "http://HOST:PORT"),
        ("127.0.0.1", [], "http://HOST:PORT"),
        ("127.0.0.1:99999", [], "http://HOST:PORT"),
        ("https://{}", [], "requires --etcd-ca-file"),
        ("http://{}", make_tls_arguments(), "must start with https://"),
        ("http://{}", make_tls_arguments(ca=None), "requires --etcd-ca-file"),
        ("https://{}", make_tls_arguments(key=None), "requires --etcd-key-file"),
        ("https://{}", make_tls_arguments(ca="missing"), "cannot read 'missing'"),
        ("https://{}", make_tls_arguments(ca="ca.key"), "'ca.key' contains no PEM certificate"),
        ("https://{}", make_tls_arguments(key="server.key"), "and its unencrypted key"),
    ],
)
def test_invalid_options_are_rejected(reserve_address, endpoint, arguments, expected_error):
    url = endpoint.format(reserve_address())
    result = run_stripecache(
        "controller", "--listen", reserve_address(), "--etcd", url, *arguments, expected_exit_code=2
    )
    assert expected_error in result.stderr


def test_local_cluster_does_not_load_the_map_of_an_earlier_one(start_etcd, tmp_path):
    argument = f"--controller-argument=--etcd={start_etcd().url}"
    for group_count in (8, 16):
        with Cluster(tmp_path / "cluster", argument, nodes=3, groups=group_count) as cluster:
            assert cluster.get_status()["group_count"] == group_count


def call_etcd(etcd, operation, **fields):
    request = {name: base64.b64encode(value).decode() for name, value in fields.items()}
    address = etcd.url.removeprefix("http://")
    with contextlib.closing(http.client.HTTPConnection(address, timeout=120)) as connection:
        connection.request("POST", f"/v3/kv/{operation}", json.dumps(request))
        reply = json.load(connection.getresponse())
    assert "error" not in reply
    return reply


def encode_state_with_dead_nodes(node_count, rack):
    """Returns a state without a map, in the format of docs/internals/membership.md."""

    def encode_string(value):
        return struct.pack("<I", len(value)) + value

    body = struct.pack("<QI", 100 << 32, node_count)  # No node has promised a higher term.
    for index in range(node_count):
        body += encode_string(b"dead-%d" % index) + struct.pack("<Q18x", index + 1)
        body += encode_string(rack) + struct.pack("<QB??", 1, 4, False, True)
    body += b"\0"
    # An xz stream has the CRC-64/XZ of its data before the index, whose size is in the footer.
    stream = lzma.compress(body, check=lzma.CHECK_CRC64, preset=0)
    index_offset = -12 - 4 * (int.from_bytes(stream[-8:-4], "little") + 1)
    checksum = stream[index_offset - 8 : index_offset]
    return b"stripecache state\n" + struct.pack("<I", 1) + checksum + encode_string(body)


def test_state_above_the_request_limit_is_saved_and_loaded(
    start_etcd, start_cluster, start_daemon, reserve_address
):
    etcd = start_etcd()
    arguments = [f"--etcd={etcd.url}", "--etcd-prefix=/test/"]
    cluster = start_cluster(
        *(f"--controller-argument={argument}" for argument in arguments), nodes=3, groups=4
    )
    cluster.inject_fault("kill", 0, "controller")
    wait_until(lambda: "kvs" not in call_etcd(etcd, "range", key=b"/test/leader"), "the lease ends")
    # The next term also lists these nodes in its map, which doubles their 0.9 MB.
    state = encode_state_with_dead_nodes(30, rack=b"r" * 30_000)
    call_etcd(etcd, "put", key=b"/test/state", value=state)
    cluster.inject_fault("restart", 0, "controller")

    def list_keys():
        reply = call_etcd(etcd, "range", key=b"/test/state", range_end=b"/test/t")
        return {entry["key"] for entry in reply["kvs"]}

    wait_until(lambda: len(list_keys()) == 3, "the state has two parts")
    first_keys = list_keys()
    cluster.add_nodes(1)
    wait_until(lambda: len(list_keys() & first_keys) == 1, "the next save has deleted the parts")

    # A standby serves only the stored map.
    address = reserve_address()
    start_daemon("controller", "--listen", address, *arguments)
    command = ["status", "--json", "--address", address]
    wait_until(
        lambda: b"dead-29" in run_stripecache(*command, expected_exit_code=None).stdout,
        "the standby serves the map",
    )
