"""The queries of the Grafana dashboard, on a real Prometheus that scrapes real daemons."""

import functools
import json
import os
import shutil
import signal
import time
from urllib.parse import urlencode

import pytest
import redis

from harness import SOURCE_DIRECTORY, fetch_http, is_listening, wait_until

DASHBOARD_PATH = SOURCE_DIRECTORY / "packaging" / "examples" / "dashboard.json"

pytestmark = [
    pytest.mark.release_only,
    pytest.mark.skipif(not shutil.which("prometheus"), reason="requires prometheus"),
]


def start_prometheus(start_daemon, address, directory, metrics_addresses):
    scrape_config = {
        "job_name": "stripecache",
        "scrape_interval": "500ms",
        "static_configs": [{"targets": metrics_addresses}],
    }
    config_path = directory / "prometheus.yml"
    config_path.write_text(json.dumps({"scrape_configs": [scrape_config]}))
    start_daemon(
        f"--config.file={config_path}",
        f"--storage.tsdb.path={directory}/samples",
        f"--web.listen-address={address}",
        executable="prometheus",
    )
    wait_until(
        lambda: is_listening(address) and fetch_http(address, "/-/ready")[0] == 200,
        "Prometheus is ready",
    )


def fetch_series(prometheus_address, expression):
    """Returns the series of the last 15 minutes that have a sample other than NaN."""
    end_time = time.time()
    query = expression.replace("$__rate_interval", "1m")
    parameters = urlencode({"query": query, "start": end_time - 900, "end": end_time, "step": 0.25})
    status_code, body = fetch_http(prometheus_address, f"/api/v1/query_range?{parameters}")
    assert status_code == 200, f"{query}: {body}"
    return [
        series
        for series in json.loads(body)["data"]["result"]
        if any(value != "NaN" for _, value in series["values"])
    ]


def test_every_dashboard_query_returns_a_series(
    manual_cluster, start_daemon, reserve_address, tmp_path
):
    prometheus_address, gateway_address, gateway_metrics_address = (
        reserve_address() for _ in range(3)
    )
    metrics_addresses = [*manual_cluster.metrics_addresses, gateway_metrics_address]
    start_prometheus(start_daemon, prometheus_address, tmp_path, metrics_addresses)
    for index in range(3):
        manual_cluster.start_node(f"--id=node-{index}", "--memory=64MB")
    manual_cluster.complete_formation()
    manual_cluster.run_command("namespace", "create", "team/", "--quota=1GB")
    start_daemon(
        "gateway",
        f"--listen={gateway_address}",
        f"--address={manual_cluster.address}",
        f"--metrics-listen={gateway_metrics_address}",
    )
    wait_until(lambda: is_listening(gateway_address), "the gateway listens")
    client = redis.Redis.from_url(f"redis://{gateway_address}", socket_timeout=120)

    def repeat_until_series_exists(action, expression):
        def run_action_and_query():
            action()
            return fetch_series(prometheus_address, expression)

        wait_until(run_action_and_query, f"{expression} returns a series")

    def write_and_read_value():
        key = "team/" + os.urandom(8).hex()
        client.set(key, os.urandom(2_000_000))
        client.get(key)

    def pause_node():
        manual_cluster.nodes[-1].send_signal(signal.SIGSTOP)
        time.sleep(3)
        manual_cluster.nodes[-1].send_signal(signal.SIGCONT)

    # Some series exist only after a request, an eviction, a node problem or a repair.
    wait_until(lambda: fetch_series(prometheus_address, "sum(up) == 5"), "all daemons are scraped")
    repeat_until_series_exists(write_and_read_value, "stripecache_evictions_total > 0")
    repeat_until_series_exists(
        write_and_read_value, "rate(stripecache_namespace_hits_total[1m]) > 0"
    )
    repeat_until_series_exists(pause_node, "stripecache_node_problem")
    killed_node = manual_cluster.nodes.pop()
    os.killpg(killed_node.pid, signal.SIGKILL)
    killed_node.wait()
    manual_cluster.start_node("--id=replacement", "--memory=64MB")

    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    for panel in panels:
        assert panel["type"] == "row" or panel["targets"], f"{panel['title']} has no query"
        for target in panel.get("targets", []):
            wait_until(
                functools.partial(fetch_series, prometheus_address, target["expr"]),
                f"query {target['refId']} of panel {panel['title']!r} returns a series",
            )
