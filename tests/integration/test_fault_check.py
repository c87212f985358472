"""The promises on real processes, under load and faults, in caches that are 85% or 100% full."""

import re
import subprocess

import pytest

from harness import BUILD_DIRECTORY, assert_no_crash_report, run_stripecache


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


def test_history_under_faults_is_linearizable_and_has_no_failed_call(run_fault_check):
    # At the standard repair rate, 24 nodes need several minutes to rebuild a killed one.
    output = run_fault_check("local", "--copy-time=4s", "--calls=3000", "--duration=15s")

    assert re.search(r"^kill: [1-9]", output, re.MULTILINE)


# Sanitizers disable the limit on the process.
@pytest.mark.release_only
def test_writes_during_faults_evict_about_their_own_size_from_a_full_cache(run_fault_check):
    output = run_fault_check("local", "--fill=100", "--copy-time=4s", "--duration=40s")

    assert re.search(r"^kill: [1-9]", output, re.MULTILINE)
    assert re.search(r"^added bytes: [1-9]", output, re.MULTILINE)


def test_objects_return_with_racks_that_were_cut_off(run_fault_check):
    output = run_fault_check("outage", "--calls=0", "--rate=100", "--duration=15s")

    assert re.search(r"^objects with more than m chunks on them: [1-9]", output, re.MULTILINE)


@pytest.mark.parametrize(
    "arguments",
    [
        ("outage", "--duration=20s"),
        ("controller", "--duration=3s"),
        ("restart", "--duration=3s", "--drain-timeout=2s"),
        ("reload", "--duration=3s"),
        ("reload", "--duration=3s", "--signal"),
    ],
    ids=" ".join,
)
def test_fault_that_heals_costs_a_full_cache_no_object(run_fault_check, arguments):
    output = run_fault_check(*arguments, "--read-only", "--calls=0", "--rate=100", "--fill=100")

    assert "missing objects: 0\n" in output
