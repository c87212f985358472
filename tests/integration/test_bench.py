"""`stripecache bench` against real servers."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import EXECUTABLE, run_stripecache, wait_until

OPERATION_HEADER = "time_us,op,key,size"
SMALL_LOAD = ["--logical-bytes=2MB", "--duration=2s", "--warm-up=200ms", "--timeout=60s"]


def run_bench(*arguments, **options):
    return json.loads(run_stripecache("bench", "--json", *arguments, **options).stdout)


def write_trace(directory, trace, preload=(), faults=()):
    (directory / "trace.csv").write_text("\n".join([OPERATION_HEADER, *trace]))
    (directory / "preload.csv").write_text("\n".join([OPERATION_HEADER, *preload]))
    (directory / "faults.csv").write_text(
        "\n".join(["time_us,action,node_index,duration_us", *faults])
    )
    return ["--trace", directory, "--timeout=60s"]


def assert_every_call_succeeded(report):
    assert report["get"]["hits"] == report["get"]["count"] > 0
    assert report["get"]["wrong"] == report["set"]["errors"] == report["set"]["refused"] == 0


def read_process_state(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return "X"


def test_profile_with_faults_reports_the_documented_fields(tmp_path):
    faults = ["--paused-fraction=0.05", "--kill=1"]
    environment = {"TMPDIR": str(tmp_path)}
    report = run_bench("--nodes=8", "--rate=50", *SMALL_LOAD, *faults, environment=environment)
    assert_every_call_succeeded(report)
    assert report["faults"] == {"kill": 1, "pause": 2}
    for calls in report["get"], report["set"]:
        assert 0.5 <= calls["p50_ms"] <= calls["p99_ms"] <= calls["p999_ms"] <= calls["max_ms"]
        assert calls["p50_ms"] <= calls["worst_window_p99_ms"] <= calls["max_ms"]
        assert calls["bytes_per_second"] > 0
    assert report["memory"]["node_pss_bytes"] > 2e6
    assert list(tmp_path.iterdir()) == []


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="needs cores for a second loop")
def test_threads_of_one_process_use_extra_loops_while_a_node_dies():
    load = ["--profile=full-size", "--processes=1", "--threads=16", "--max-size=2MiB"]
    times = ["--duration=2s", "--warm-up=0s", "--timeout=60s"]
    report = run_bench("--nodes=8", *load, *times, "--logical-bytes=20MB", "--kill=1")
    assert_every_call_succeeded(report)
    assert report["counters"]["client.loop_added"] > 0


@pytest.mark.parametrize("mode", [["--saturate"], ["--rate=50", "--clients=5", "--reconnect"]])
def test_profile_on_an_existing_cluster(shared_cluster, mode):
    report = run_bench("--directory", shared_cluster.directory, *SMALL_LOAD, *mode)
    assert_every_call_succeeded(report)
    assert report["get"]["received_over_value_bytes"] > 0.9
    if "--reconnect" in mode:
        assert (report["reconnect"]["count"], report["reconnect"]["errors"]) == (5, 0)


def test_trace_sets_a_key_after_a_miss_and_can_be_repeated(shared_cluster, tmp_path):
    sizes = [0, 1, 15, 16, 3_000_001]
    arguments = write_trace(
        tmp_path,
        preload=[f"0,set,size/{size},{size}" for size in sizes] + ["0,set,deleted,9"],
        trace=[f"10,get,size/{size},{size}" for size in sizes]
        + ["20,get,absent,777", "30,delete,deleted,0"],
    )
    for expected_miss_count in 1, 0:
        report = run_bench("--directory", shared_cluster.directory, *arguments)
        assert report["get"]["hits"] == 6 - expected_miss_count
        assert report["get"]["misses"] == report["set"]["count"] == expected_miss_count
    assert len(shared_cluster.get_value("absent")) == 777
    assert shared_cluster.get_value("deleted") is None


def test_one_changed_byte_is_a_wrong_answer(shared_cluster, tmp_path):
    arguments = ["--directory", shared_cluster.directory, *write_trace(tmp_path, ["0,get,k,99999"])]
    run_bench(*arguments)
    value = bytearray(shared_cluster.get_value("k"))
    value[70_000] ^= 1
    shared_cluster.set_value("k", bytes(value))
    assert run_bench(*arguments, expected_exit_code=3)["get"]["wrong"] == 1


def test_trace_applies_every_fault_and_resumes_paused_nodes(start_cluster, tmp_path):
    cluster = start_cluster(nodes=10, memory="64MB", groups=16)
    faults = ["0,pause,0,0", "0,isolate,1,300000", "1,kill,2,0", "2,restart,2,0", "900000,add,,"]
    trace = [f"{index * 20_000},get,key,5000" for index in range(50)]
    arguments = write_trace(tmp_path, trace, ["0,set,key,5000"], faults)
    report = run_bench("--directory", cluster.directory, *arguments)
    assert_every_call_succeeded(report)
    assert report["faults"] == dict.fromkeys(["pause", "isolate", "kill", "restart", "add"], 1)
    states = [read_process_state(node["pid"]) for node in cluster.read_description()["nodes"]]
    assert len(states) == 11
    assert set(states) <= {"R", "S", "D"}


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_a_signal_leaves_no_process_or_file(tmp_path, signal_number):
    command = [EXECUTABLE, "bench", "--nodes=3", "--logical-bytes=1MB", "--duration=10m"]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any(" calls, " in line for line in process.stderr)
            description = json.loads(next(tmp_path.glob("*/cluster.json")).read_text())
        finally:
            process.send_signal(signal_number)
    assert process.returncode == -signal_number
    wait_until(lambda: not any(tmp_path.iterdir()), "the temporary directory is removed")
    for daemon in description["nodes"] + description["controllers"]:
        assert read_process_state(daemon["pid"]) in "XZ"


@pytest.mark.parametrize(
    ("programs", "arguments"),
    [
        (["memcached"], ["--backend=memcached", "--hedge-delay=20ms"]),
        (["valkey-server", "redis-server"], ["--backend=valkey"]),
        # Asynchronous replication can lose an acknowledged set, so this run has none.
        (
            ["valkey-server", "redis-server"],
            ["--backend=valkey", "--valkey-cluster", "--ratio=1:0"],
        ),
    ],
)
def test_peer_with_three_copies_survives_a_pause_and_a_kill(programs, arguments):
    if not any(map(shutil.which, programs)):
        pytest.skip(f"requires {' or '.join(programs)}")
    faults = ["--paused-fraction=0.05", "--kill=1"]
    report = run_bench("--nodes=5", "--copies=3", "--rate=100", *SMALL_LOAD, *faults, *arguments)
    assert_every_call_succeeded(report)
    assert report["faults"] == {"kill": 1, "pause": 1}
    assert report["backend"].split()[0] in programs


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--profile=huge"], "huge"),
        (["--tuning=fastest=1"], "fastest"),
        (["--trace=absent"], "absent/trace.csv"),
        (["--trace=absent", "--profile=scaled"], "excludes"),
        (["--directory=absent"], "absent"),
        (["--plot=run.svg"], "require --profile combined-faults"),
        (["--profile=combined-faults", "--faults=rack,flood"], "'flood'"),
        (["--link-rate=1Gbit"], "require --profile network"),
        (["--profile=network", "--link-rate=10GB"], "--link-rate: '10GB' is not a rate"),
        (["--profile=network", "--link-load=0.5", "--saturate"], "--link-load excludes"),
        (["--value-directory=absent"], "absent"),
        (["--value-directory=."], "has no file"),
    ],
)
def test_invalid_usage_names_the_cause(tmp_path, arguments, message):
    result = run_stripecache("bench", *arguments, expected_exit_code=2, cwd=tmp_path)
    assert message in result.stderr
