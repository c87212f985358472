"""The network profile of `stripecache bench`, files as values, and servers that are running."""

import csv
import json
import os
import shutil
import signal
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from xml.etree import ElementTree

import pytest
from test_bench import SMALL_LOAD, assert_every_call_succeeded, run_bench

from harness import EXECUTABLE, run_stripecache, wait_until

BENCHMARKS = Path(__file__).resolve().parents[2] / "benchmarks"
NETWORK = ["--profile=network", "--nodes=8", "--memory=200MB", "--max-size=256KiB"]
NETWORK += ["--link-rate=20Mbit", "--client-hosts=2", *SMALL_LOAD]

requires_namespaces = pytest.mark.skipif(
    subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0
    or not os.access("/dev/net/tun", os.W_OK),
    reason="requires network namespaces and /dev/net/tun",
)
requires_memcached = pytest.mark.skipif(not shutil.which("memcached"), reason="requires memcached")


@pytest.fixture
def value_directory(tmp_path):
    for index in range(1, 4):
        (tmp_path / f"{index}.csv").write_text("a,b,c\n" * 10_000 * index)
    return tmp_path


@requires_namespaces
def test_open_loop_with_faults_is_no_faster_than_the_link():
    report = run_bench(*NETWORK, "--threads=8", "--paused-fraction=0.05", "--kill=1")
    assert_every_call_succeeded(report)
    assert report["faults"] == {"kill": 1, "pause": 2}
    for name in "get", "set":
        assert report["link"][name]["link_time_ms"]["p50"] == pytest.approx(104.86, abs=0.01)
        assert report["link"][name]["over_link_time"]["p50"] > 0.9
    assert report["link"]["payload_over_useful_bytes"] > 0.99
    assert report["link"]["connections_per_server"] >= 1


@requires_namespaces
def test_combined_faults_give_a_report_and_a_plot(tmp_path):
    cluster = ["--nodes=10", "--memory=40MB", "--min-size=4MiB", "--max-size=4MiB"]
    load = ["--client-hosts=2", "--processes=2", "--threads=8", "--rate=5", "--timeout=60s"]
    times = ["--warm-up=0s", "--duration=4s", "--faults=rack,backfill"]
    plot = tmp_path / "run.svg"
    report = run_bench("--profile=combined-faults", *cluster, *load, *times, f"--plot={plot}")
    assert report["faults"] == {"pause": 1}
    assert report["combined_faults"]["wrong"] == 0
    assert report["combined_faults"]["with_faults"]["count"] > 0
    assert "rack" in ElementTree.parse(plot).getroot().itertext()


@requires_namespaces
@requires_memcached
def test_many_senders_overflow_the_switch_buffer():
    load = ["--saturate", "--threads=32", "--ratio=1:0", "--node-link-rate=1Gbit"]
    report = run_bench(*NETWORK, *load, "--backend=memcached", "--switch-buffer=128KiB")
    assert_every_call_succeeded(report)
    assert report["link"]["drops"] > 0
    assert report["link"]["retransmitted_segments"] > 0
    assert 0 < report["link"]["useful_share_in"] < 0.97


@requires_namespaces
@pytest.mark.parametrize("option", ["--slow-node-delay=300ms", "--slow-node-loss=1"])
def test_command_runs_on_a_client_host_behind_the_slow_link(option, tmp_path):
    script = tmp_path / "connect.py"
    script.write_text(
        "import json, os, socket\n"
        "cluster = json.load(open(os.environ['BENCH_DIRECTORY'] + '/cluster.json'))\n"
        "socket.create_connection(cluster['nodes'][0]['address'].split(':'), timeout=0.01)\n"
    )
    command = f"{EXECUTABLE} get bench/0 --timeout=60s | wc -c; {sys.executable} {script}"
    result = run_stripecache("bench", *NETWORK, option, "--run", command, expected_exit_code=3)
    assert int(result.stdout) == 256 * 1024
    assert "TimeoutError" in result.stderr
    assert "--run ended with exit code 1" in result.stderr


@requires_namespaces
def test_client_hosts_share_no_namespace_and_no_shared_memory(tmp_path):
    script = tmp_path / "inspect_hosts.py"
    script.write_text(
        "import json, os, subprocess\n"
        "parameters = json.loads(os.environ['BENCH_PARAMETERS'])\n"
        "open(f'/dev/shm/{os.path.basename(os.getcwd())}', 'w').close()\n"
        "command = 'ls /dev/shm | wc -l; cd /proc/self/ns; readlink net ipc mnt'\n"
        "names = 'host_namespaces', 'ipc_namespaces', 'mount_namespaces'\n"
        "for net, ipc, mount in zip(*map(parameters.get, names)):\n"
        "    options = [f'--net={net}', f'--ipc={ipc}', f'--mount={mount}']\n"
        "    subprocess.check_call(['nsenter', *options, 'sh', '-c', command])\n"
    )
    command = f"echo $STRIPECACHE_HOST_CACHE_SIZE; {sys.executable} {script.name}"
    output = subprocess.check_output(
        [EXECUTABLE, "bench", *NETWORK, "--sharing=none", "--run", command], cwd=tmp_path, text=True
    )
    host_cache_size, *lines = output.split()
    assert host_cache_size == "0"
    assert [lines[0], lines[4]] == ["1", "0"]
    own_namespaces = [os.readlink(f"/proc/self/ns/{name}") for name in ("net", "ipc", "mnt")]
    assert len({*lines[1:4], *lines[5:], *own_namespaces}) == 9
    assert not (Path("/dev/shm") / tmp_path.name).exists()


@requires_namespaces
def test_trace_sends_each_call_over_the_link_of_its_host(tmp_path):
    size = 500_000
    (tmp_path / "preload.csv").write_text(f"time_us,op,key,size\n0,set,a,{size}\n")
    rows = [f"0,get,a,{size},5,{process_index}" for process_index in range(3)]
    rows.append(f"0,set,b,{size},9,0")
    (tmp_path / "trace.csv").write_text(
        "\n".join(["time_us,op,key,size,host_index,process_index", *rows])
    )
    arguments = ["--trace", tmp_path, "--nodes=8", "--memory=200MB", "--timeout=60s", "--threads=6"]
    report = run_bench(*arguments, "--profile=network", "--sharing=none")
    assert_every_call_succeeded(report)
    assert report["parameters"]["client_processes"] == 6
    assert report["parameters"]["sharing"] == "none"
    reader, writer = report["hosts"]
    assert [reader["host_index"], writer["host_index"]] == [5, 9]
    assert reader["link_received_bytes"] > 3 * size > size > reader["link_sent_bytes"]
    assert writer["link_sent_bytes"] > size > writer["link_received_bytes"]

    report = run_bench(*arguments)
    assert_every_call_succeeded(report)
    assert report["parameters"]["sharing"] == "cache"
    assert [host["pss_bytes"] > 0 for host in report["hosts"]] == [True, True]
    assert report["hosts"][0]["peak_host_cache_bytes"] > reader["peak_host_cache_bytes"] == 0


@requires_namespaces
@pytest.mark.release_only
@pytest.mark.parametrize(
    "backend", ["stripecache", pytest.param("memcached", marks=requires_memcached)]
)
def test_python_load_runs_on_every_client_host(backend):
    script = BENCHMARKS / "network_python_load.py"
    load = ["--processes=4", "--threads=8", "--max-size=16KiB", "--link-load=0.2", "--skip-preload"]
    network = [argument for argument in NETWORK if not argument.startswith("--max-size")]
    report = run_bench(
        *network, *load, f"--backend={backend}", f"--run={sys.executable} {script} load"
    )
    assert report["get"]["count"] > 0
    assert [report["get"][name] for name in ("wrong", "misses", "errors")] == [0, 0, 0]
    assert report["set"]["errors"] == 0


@requires_namespaces
@pytest.mark.release_only
def test_python_workload_survives_paused_and_killed_nodes_and_clients():
    load = ["--processes=4", "--threads=4", "--min-size=8MiB", "--max-size=8MiB", "--skip-preload"]
    load += ["--link-rate=1Gbit", "--link-load=0.3", "--warm-up=0s", "--duration=1s"]
    command = f"--run={sys.executable} {BENCHMARKS}/host_cache_load.py fan-out --faults=all"
    report = run_bench("--profile=network", "--nodes=16", "--client-hosts=2", *load, command)
    assert report["get"]["count"] == 8
    assert [report["get"][name] for name in ("wrong", "misses", "errors")] == [0, 0, 0]


@pytest.mark.parametrize(
    ("workload", "reusable_fraction"),
    [
        ("read-once", 0),
        ("overwritten", 0),
        ("reread", 0.47),  # Some sets fall between the two gets.
        ("fan-out", 7 / 8),
        ("mixed", 1 / 3),
        ("mixed-reread", 1 / 3),
    ],
)
def test_generated_trace_has_its_load_and_reusable_bytes(tmp_path, workload, reusable_fraction):
    command = [BENCHMARKS / "host_workloads.py", workload, tmp_path, "--duration-seconds=100"]
    subprocess.check_call([sys.executable, *command])
    hosts_by_key = defaultdict(set)
    total_bytes = reusable_bytes = 0
    for row in csv.DictReader((tmp_path / "trace.csv").read_text().splitlines()):
        hosts = hosts_by_key[row["key"]]
        if row["op"] == "set":
            hosts.clear()
            continue
        total_bytes += int(row["size"])
        reusable_bytes += int(row["size"]) * (row["host_index"] in hosts)
        hosts.add(row["host_index"])
    assert total_bytes == pytest.approx(4 * 100 * 0.4 * 10e9 / 8, rel=0.03)
    assert reusable_bytes / total_bytes == pytest.approx(reusable_fraction, abs=0.02)


def list_processes_with_variable(assignment):
    def has_variable(path):
        try:
            return assignment.encode() in path.read_bytes().split(b"\0")
        except OSError:
            return False

    return list(filter(has_variable, Path("/proc").glob("[0-9]*/environ")))


@requires_namespaces
def test_sigkill_leaves_no_process_or_file(tmp_path):
    command = [EXECUTABLE, "bench", *NETWORK, "--round-trip=1ms", "--run=echo started; sleep 600"]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"started\n"
            assert len(list_processes_with_variable(f"TMPDIR={tmp_path}")) > 12
        finally:
            process.send_signal(signal.SIGKILL)
    wait_until(lambda: not list_processes_with_variable(f"TMPDIR={tmp_path}"), "all processes end")
    assert list(tmp_path.iterdir()) == []


def test_files_are_stored_unchanged_in_a_running_cluster(shared_cluster, value_directory):
    arguments = ["--address", shared_cluster.address, "--key-prefix=files/", "--rate=50"]
    arguments += ["--value-directory", value_directory, *SMALL_LOAD]
    assert_every_call_succeeded(run_bench(*arguments))
    assert shared_cluster.get_value("files/0")[:-16] == (value_directory / "2.csv").read_bytes()
    result = run_stripecache("bench", *arguments, "--kill=1", expected_exit_code=2)
    assert "cannot inject faults" in result.stderr


@requires_memcached
@pytest.mark.parametrize("codec", ["lz4", "zstd"])
def test_client_of_a_running_peer_compresses_values(value_directory, codec):
    command = (
        f"{EXECUTABLE} bench --json --backend=memcached --address=$PEER_ADDRESS --rate=50 "
        f"--peer-compression={codec} --value-directory={value_directory} {' '.join(SMALL_LOAD)}"
    )
    servers = ["--backend=memcached", "--nodes=2", *SMALL_LOAD]
    report = json.loads(run_stripecache("bench", *servers, "--run", command).stdout)
    assert_every_call_succeeded(report)
    assert report["get"]["received_over_value_bytes"] < 0.1
