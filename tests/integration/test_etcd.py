"""The controller's connection to a real etcd that requires TLS client certificates."""

import codecs
import shutil
import subprocess

import pytest

from harness import Cluster, run_stripecache, wait_until


@pytest.fixture
def certificates(tmp_path, monkeypatch):
    """Creates NAME.crt and NAME.key for several names in a new working directory."""

    def create_certificate(name, authority=None, address="127.0.0.1"):
        command = (
            "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256"
            f" -subj /CN={name} -out {name}.crt -keyout {name}.key"
        )
        if authority:
            command += f" -CA {authority}.crt -CAkey {authority}.key"
            command += f" -addext subjectAltName=IP:{address} -addext basicConstraints=CA:FALSE"
        subprocess.run(command.split(), check=True)

    monkeypatch.chdir(tmp_path)
    create_certificate("ca")
    create_certificate("other-ca")
    create_certificate("server", "ca")
    create_certificate("client", "ca")
    create_certificate("other-host", "ca", "127.0.0.2")
    create_certificate("untrusted", "other-ca")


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
