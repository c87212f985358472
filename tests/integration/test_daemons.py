"""The node and controller daemons: options, configuration files, signals and metrics."""

import contextlib
import json
import re
import resource
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness import SOURCE_DIRECTORY, fetch_http, is_listening, run_stripecache, wait_until

ALERTS_PATH = SOURCE_DIRECTORY / "packaging" / "examples" / "alerts.yml"
requires_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="requires promtool")


@pytest.mark.parametrize("option", ["--parity 5", "--groups 64", "--scale-divisor 32"])
def test_init_must_repeat_the_cluster_parameters_of_the_controller(
    reserve_address, start_daemon, option
):
    address = reserve_address()
    start_daemon("controller", f"--listen={address}", *option.split())
    wait_until(lambda: is_listening(address), "the controller listens")
    arguments = ["init", "--nodes=16", f"--address={address}", "--timeout=60s"]
    assert option in run_stripecache(*arguments, expected_exit_code=3).stderr
    run_stripecache(*arguments, *option.split())


def test_daemons_become_ready_when_the_cluster_forms(manual_cluster):
    manual_cluster.start_node()
    wait_until(
        lambda: (
            "1 nodes have registered"
            in manual_cluster.run_command("status", expected_exit_code=3).stderr
        ),
        "status reports the registered node",
    )
    addresses = manual_cluster.metrics_addresses
    assert [fetch_http(address, "/ready")[0] for address in addresses[:2]] == [503, 503]
    assert [fetch_http(address, "/serving")[0] for address in addresses[:2]] == [200, 503]
    assert [fetch_http(address, "/live")[0] for address in addresses[:2]] == [200, 200]
    assert fetch_http(addresses[0], "/other")[0] == 404
    manual_cluster.complete_formation()
    wait_until(
        lambda: all(fetch_http(address, "/ready")[0] == 200 for address in addresses),
        "every daemon is ready",
    )


def test_restarted_node_serves_but_is_not_ready_without_redundancy(manual_cluster):
    manual_cluster.complete_formation()
    manual_cluster.run_command("set", "key", input=b"value")
    manual_cluster.nodes[1].send_signal(signal.SIGSTOP)
    manual_cluster.nodes[0].send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in manual_cluster.nodes[0].read_log(), "the node has reloaded")
    address = manual_cluster.metrics_addresses[1]
    wait_until(lambda: is_listening(address), "the node serves metrics")
    wait_until(lambda: "wait for repair" in fetch_http(address, "/ready")[1], "the node surveys")
    codes = [fetch_http(address, path)[0] for path in ("/live", "/serving", "/ready")]
    assert codes == [200, 200, 503]
    manual_cluster.nodes[1].send_signal(signal.SIGCONT)
    wait_until(lambda: fetch_http(address, "/ready")[0] == 200, "the node is ready")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["node", "--memory=1000TB"], "set --memory to at most"),
        (["gateway", "--memory=1000TB", "--address=127.0.0.1:1"], "set --memory to at most"),
        (["node", "--controllers=192.0.2.1:7400"], "cannot connect to the loopback address"),
    ],
)
def test_daemon_refuses_options_that_its_host_cannot_honor(tmp_path, arguments, expected_message):
    result = run_stripecache(*arguments, "--listen=127.0.0.1:0", cwd=tmp_path, expected_exit_code=2)
    assert expected_message in result.stderr


def test_metrics_are_served_on_ipv6(start_daemon, reserve_address):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("requires an IPv6 loopback address")
    address = reserve_address().replace("127.0.0.1", "[::1]")
    start_daemon(
        "node", "--listen=[::1]:0", "--controllers", reserve_address(), "--metrics-listen", address
    )
    wait_until(lambda: is_listening(address), "the node serves metrics")
    assert "stripecache_ready 0" in fetch_http(address, "/metrics")[1]


def test_metrics_endpoint_limits_connections_and_request_size(manual_cluster):
    address = manual_cluster.metrics_addresses[0]
    wait_until(lambda: is_listening(address), "the controller serves metrics")
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(address.split(":"))) for _ in range(200)
        ]
        with contextlib.suppress(ConnectionError):
            connections[0].sendall(b"GET /metrics HTTP/1.1\r\nX: " + b"x" * 20_000 + b"\r\n\r\n")
            assert b"200 OK" not in connections[0].recv(100)
        assert len(list(Path(f"/proc/{manual_cluster.controller.pid}/fd").iterdir())) < 60
    assert fetch_http(address, "/metrics")[0] == 200


@pytest.mark.release_only  # UBSan needs descriptors of its own.
def test_metrics_endpoint_waits_at_the_descriptor_limit(manual_cluster):
    address, controller = manual_cluster.metrics_addresses[0], manual_cluster.controller
    wait_until(lambda: is_listening(address), "the controller serves metrics")
    limits = resource.prlimit(controller.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(controller.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    with socket.create_connection(address.split(":"), timeout=1) as connection:
        connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        with pytest.raises(TimeoutError):
            connection.recv(100)
        resource.prlimit(controller.pid, resource.RLIMIT_NOFILE, limits)
        connection.settimeout(120)
        assert b"200 OK" in connection.recv(100)
    assert controller.read_log().count("accept") < 100


def test_gateway_serves_metrics_while_its_cluster_is_silent(start_daemon, reserve_address):
    address = reserve_address()
    with socket.create_server(("127.0.0.1", 0)) as silent_seed:
        start_daemon(
            "gateway",
            f"--listen={reserve_address()}",
            f"--metrics-listen={address}",
            f"--address=127.0.0.1:{silent_seed.getsockname()[1]}",
        )
        wait_until(lambda: is_listening(address), "the gateway serves metrics")
        assert fetch_http(address, "/ready")[0] == 503
        assert "stripecache_ready 0" in fetch_http(address, "/metrics")[1]


def test_status_and_metrics_name_a_node_that_is_mostly_stopped(manual_cluster):
    manual_cluster.start_node("--id=stopped")
    manual_cluster.complete_formation()

    def is_named_after_one_pause():
        manual_cluster.nodes[0].send_signal(signal.SIGSTOP)
        time.sleep(3)
        metrics = fetch_http(manual_cluster.metrics_addresses[0], "/metrics")[1]
        status = json.loads(manual_cluster.run_command("status", "--json").stdout)
        manual_cluster.nodes[0].send_signal(signal.SIGCONT)
        problems = {node["id"]: node["problem"] for node in status["nodes"]}
        return '{node="stopped",problem="slow"} 1' in metrics and problems["stopped"] == "slow"

    wait_until(is_named_after_one_pause, "the node is named")


def test_metrics_count_hits_misses_and_requests(manual_cluster):
    manual_cluster.complete_formation()
    manual_cluster.run_command("set", "key", input=b"value")
    assert manual_cluster.sum_metric('request_duration_seconds_count{request="upload"}') >= 2
    assert manual_cluster.sum_metric('nodes{state="up"}') == 3
    assert manual_cluster.sum_metric("longest_stall_seconds") > 0

    # A client that exits after a quorum has replied may not have reached the node that counts.
    def read_keys():
        manual_cluster.run_command("get", "key")
        manual_cluster.run_command("get", "absent", expected_exit_code=1)
        names = ("hits_total", 'misses_total{reason="no_record"}', "min_redundancy")
        return all(manual_cluster.sum_metric(name) >= 1 for name in names)

    wait_until(read_keys, "the metrics show a hit, a miss and the redundancy")
    assert manual_cluster.sum_metric('misses_total{reason="lost"}') == 0


@requires_promtool
def test_metrics_are_valid_and_include_those_that_alerts_use(
    manual_cluster, start_daemon, reserve_address
):
    manual_cluster.complete_formation()
    manual_cluster.run_command("namespace", "create", "team/")
    wait_until(
        lambda: "namespace_hits" in "".join(manual_cluster.fetch_metrics()),
        "a node has the namespace",
    )
    metrics_address = reserve_address()
    start_daemon(
        "gateway",
        f"--listen={reserve_address()}",
        f"--address={manual_cluster.address}",
        f"--metrics-listen={metrics_address}",
    )
    wait_until(lambda: is_listening(metrics_address), "the gateway serves metrics")
    texts = [*manual_cluster.fetch_metrics(), fetch_http(metrics_address, "/metrics")[1]]
    for text in texts:
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    name_pattern = re.compile(r"stripecache_\w+")
    absent_names = set(name_pattern.findall(ALERTS_PATH.read_text())) - set(
        name_pattern.findall("".join(texts))
    )
    # These appear once there is an object, an eviction and a node with a problem.
    assert absent_names == {
        "stripecache_min_redundancy",
        "stripecache_eviction_age_seconds",
        "stripecache_node_problem",
    }


@requires_promtool
def test_alert_rules_are_valid_and_fire():
    subprocess.run(["promtool", "check", "rules", ALERTS_PATH], check=True)
    subprocess.run(
        ["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True
    )


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_config_file_sets_options_and_flags_override_it(manual_cluster, tmp_path, encoding):
    text = 'id = "from-file"\r\n\r\n# A comment.\r\n rack=from-file\r\nmemory = 64 MB # Limit.'
    (tmp_path / "node.conf").write_bytes(text.encode(encoding))
    manual_cluster.start_node("--rack", "from-flag", "--config", tmp_path / "node.conf")
    manual_cluster.complete_formation()
    status = json.loads(manual_cluster.run_command("status", "--json").stdout)
    nodes = {node["id"]: (node["rack"], node["memory_bytes"]) for node in status["nodes"]}
    assert nodes["from-file"] == ("from-flag", 64_000_000)


def test_configuration_may_have_upper_case_underscores_and_no_break_spaces(
    manual_cluster, tmp_path
):
    path = tmp_path / "node.conf"
    path.write_text("ID = Cache-A\nRack =\u00a0R1\nLOG_LEVEL = INFO\n", encoding="utf-8")
    manual_cluster.start_node("--config", path)
    (node,) = manual_cluster.nodes
    wait_until(lambda: "node Cache-A in rack R1" in node.read_log(), "the node logs its id")
    path.write_text("id = a\nID = b\n")
    assert "set twice" in run_stripecache("node", "--config", path, expected_exit_code=2).stderr


def test_signals_stop_the_daemons_with_exit_code_zero(manual_cluster):
    manual_cluster.complete_formation()
    manual_cluster.run_command("set", "key", input=bytes(3_000_000))
    first_node, second_node, _ = manual_cluster.nodes
    for daemon, signal_number in [
        (first_node, signal.SIGTERM),
        (second_node, signal.SIGINT),
        (manual_cluster.controller, signal.SIGTERM),
    ]:
        daemon.send_signal(signal_number)
        assert daemon.wait(timeout=120) == 0
    assert "the drain is incomplete" in first_node.read_log()


def test_sigterm_of_every_node_stops_only_those_that_no_object_needs(manual_cluster):
    manual_cluster.complete_formation()
    value = bytes(3_000_000)
    manual_cluster.run_command("set", "key", input=value)
    for node in manual_cluster.nodes:
        node.send_signal(signal.SIGTERM)
    wait_until(
        lambda: any("no quorum without" in node.read_log() for node in manual_cluster.nodes),
        "a node postpones its exit",
    )
    wait_until(lambda: any(node.poll() == 0 for node in manual_cluster.nodes), "a node exits")
    assert manual_cluster.run_command("get", "key").stdout == value
    for node in manual_cluster.nodes:
        node.send_signal(signal.SIGTERM)
    assert sorted(node.wait(timeout=120) for node in manual_cluster.nodes) == [0, 3, 3]


def test_shutdown_stops_every_node_without_a_controller(manual_cluster):
    manual_cluster.complete_formation()
    manual_cluster.run_command("set", "key", input=b"value")
    assert "--discard-data" in manual_cluster.run_command("shutdown", expected_exit_code=2).stderr
    status = json.loads(manual_cluster.run_command("status", "--json").stdout)
    manual_cluster.controller.kill()
    result = run_stripecache(
        "shutdown", "--discard-data", "--address", status["nodes"][0]["address"]
    )
    assert result.stdout == b"Stopped 3 nodes.\n"
    assert [node.wait(timeout=120) for node in manual_cluster.nodes] == [0, 0, 0]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["node", "--listen", "0.0.0.0:0"], "loopback"),
        (["controller", "--listen", "0.0.0.0:0"], "loopback"),
        (["node", "--metrics-listen", "0.0.0.0:0"], "loopback"),
        (["node", "--listen", "127.0.0.1:70000"], "--listen"),
        (["node", "--listen", "{busy}"], "Address already in use"),
        (["controller", "--listen", "{busy}"], "Address already in use"),
        (["node", "--metrics-listen", "{busy}"], "Address already in use"),
        (["node", "--advertise", "0.0.0.0:1"], "--advertise"),
        (["node", "--id", "two\nlines"], r"two\x0alines"),
        (["node", "--read-token-file", "token"], "--node-secret-file"),
        (["node", "--config", "missing"], "No such file"),
        (["node", "--config", "unknown.conf"], "unknown.conf:2"),
        (["node", "--config", "repeated.conf"], "rack is set twice"),
        (["node", "--config", "invalid.conf"], "'lots' is not a size"),
        (["node", "--config", "token"], "token:1"),
        (["controller", "--initial-nodes", "6"], "7"),
        (["controller", "--controllers", "{busy}"], "must include"),
        (["controller", "--state-file", "missing/state"], "missing"),
    ],
)
def test_invalid_option_names_the_cause(tmp_path, arguments, expected_message):
    token = "a-token-that-must-not-be-printed"
    (tmp_path / "token").write_text(token + "==")
    (tmp_path / "unknown.conf").write_text("\nmemroy = 1GB\n")
    (tmp_path / "repeated.conf").write_text("rack = a\nrack = b\n")
    (tmp_path / "invalid.conf").write_text("memory = lots\n")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        busy_address = f"127.0.0.1:{listener.getsockname()[1]}"
        arguments = [argument.format(busy=busy_address) for argument in arguments]
        if "--listen" not in arguments:
            arguments += ["--listen", "127.0.0.1:0"]
        if arguments[0] == "node":
            arguments += ["--controllers", busy_address]
        result = run_stripecache(*arguments, cwd=tmp_path, expected_exit_code=2)
    assert expected_message in result.stderr.splitlines()[-1]
    assert token not in result.stderr


@pytest.mark.parametrize("arguments", [["controller"], ["gateway", "--address=127.0.0.1:1"]])
def test_only_nodes_react_to_sighup(start_daemon, arguments):
    daemon = start_daemon(*arguments, "--listen=127.0.0.1:0")
    wait_until(lambda: "is listening" in daemon.read_log(), "the daemon listens")
    daemon.send_signal(signal.SIGHUP)
    daemon.kill()
    assert daemon.wait() == -signal.SIGKILL
