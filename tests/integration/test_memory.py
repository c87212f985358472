"""Small runs of the scenarios of benchmarks/memory.py."""

import importlib
import os

import pytest

from harness import SOURCE_DIRECTORY, wait_until

pytestmark = pytest.mark.release_only


class MemoryOverheadError(Exception):
    """Pss exceeds the coded bytes by more than the 10% of promise P5."""


@pytest.fixture
def memory(monkeypatch):
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "benchmarks")
    return importlib.import_module("memory")


@pytest.fixture
def start_measured_cluster(start_cluster, memory):
    def start(memory_limit, scale_divisor):
        cluster = start_cluster(nodes=7, memory=memory_limit, scale_divisor=scale_divisor)
        return memory.MeasuredCluster(cluster.directory, scale_divisor)

    return start


EXCEEDS_OVERHEAD_BOUND = pytest.mark.xfail(
    strict=True, raises=MemoryOverheadError, reason="the process does not shrink with the node"
)


@pytest.mark.parametrize(
    ("memory_limit", "scale_divisor"),
    [("256MB", 8), pytest.param("64MB", 64, marks=EXCEEDS_OVERHEAD_BOUND)],
)
def test_churn_stays_under_limit_and_deletion_returns_memory(
    memory, start_measured_cluster, memory_limit, scale_divisor
):
    cluster = start_measured_cluster(memory_limit, scale_divisor)
    # At these sizes the process and one partly used huge page are a large share of a node.
    fixed_bytes = cluster.measure_memory()["pss_bytes"] + len(cluster.pids) * 4 * memory.MIB
    figures = memory.measure_churn(cluster)
    assert figures["failed_sets"] == 0
    assert figures["after_churn"]["resident_share_of_limit"] > 0.75
    status = cluster.get_status()
    assert [cause for cause, count in status["evictions_by_cause"].items() if count] == ["writes"]
    for node in status["nodes"]:
        assert 0.7 * node["memory_bytes"] < node["capacity_bytes"] < node["memory_bytes"]
    phases = [figures["after_churn"], figures["after_deleting_half"]]
    for phase in phases:
        assert phase["highest_peak_share_of_limit"] <= 1
        assert phase["surplus_chunk_bytes"] == 0
        assert phase["pss_bytes"] <= 1.03 * phase["coded_bytes"] + fixed_bytes
    ratios = [phase["pss_per_coded_byte"] for phase in phases]
    if max(ratios) > 1.1:
        raise MemoryOverheadError(f"Pss per coded byte: {ratios}")


def test_killed_uploads_and_stalled_readers_stay_under_limit(memory, start_measured_cluster):
    cluster = start_measured_cluster("128MB", 4)
    figures = memory.measure_pressure(cluster, upload_count=40, reader_count=100)
    assert figures["failed_sets"] == 0
    assert figures["after"]["highest_peak_share_of_limit"] <= 1
    assert figures["after"]["surplus_chunk_bytes"] == 0
    assert figures["after"]["object_count"] >= 0.7 * figures["before"]["object_count"]


# Only nodes of at least 128 MiB use huge pages.
@pytest.mark.parametrize("memory_limit", ["64MB", "135MB"])
def test_physical_pages_stay_under_limit_with_readers_that_exit(
    memory, start_measured_cluster, memory_limit
):
    # Without CAP_SYS_ADMIN, every page has frame number 0.
    if (
        not os.access("/proc/kpageflags", os.R_OK)
        or memory.read_physical_bytes(os.getpid()) < memory.MIB
    ):
        pytest.skip("page frames are visible only to root")
    figures = memory.measure_single_gets(start_measured_cluster(memory_limit, 1))
    assert 0.5 < figures["highest_physical_share_of_limit"] <= 1


def test_expired_object_is_freed_without_read(memory, start_cluster):
    cluster = start_cluster(nodes=7, memory="64MB")
    measured = memory.MeasuredCluster(cluster.directory)
    initial_bytes = measured.measure_memory()["pss_bytes"]
    cluster.set_value("key", os.urandom(64 * memory.MIB), "--ttl=1s")
    wait_until(
        lambda: measured.measure_memory()["pss_bytes"] < initial_bytes + 16 * memory.MIB,
        "the memory is returned",
    )
    assert cluster.get_status()["object_count"] == 0


def test_value_that_can_never_fit_is_rejected_and_evicts_nothing(start_cluster):
    cluster = start_cluster(nodes=7, memory="32MB")
    cluster.set_value("key", b"old")
    result = cluster.run_command("set", "key", input=os.urandom(128_000_000), expected_exit_code=2)
    assert "too large for this cluster" in result.stderr
    assert cluster.get_value("key") == b"old"
