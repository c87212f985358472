"""Promises P1 to P4 on real processes, under load and faults."""

import re
import subprocess

from harness import BUILD_DIRECTORY, assert_no_crash_report


def run_fault_check(name, cluster, *options):
    command = [BUILD_DIRECTORY / "bin" / "fault_check", name, "--directory", cluster.directory]
    command += ["--keys=300", "--threads=4", "--timeout=60s", *options]

    result = subprocess.run(command, capture_output=True, text=True, timeout=600)

    assert_no_crash_report(result.stderr, "fault_check")
    assert result.returncode == 0, result.stdout + result.stderr
    assert "linearizable keys: 300" in result.stdout
    return result.stdout


def test_history_under_faults_is_linearizable_and_has_no_failed_call(start_cluster):
    cluster = start_cluster(nodes=20, scale_divisor=256, groups=32)

    output = run_fault_check("local", cluster, "--calls=3000", "--duration=15s")

    assert re.search(r"^kill: [1-9]", output, re.MULTILINE)


def test_objects_return_with_racks_that_were_cut_off(start_cluster):
    cluster = start_cluster(nodes=24, racks=6, scale_divisor=256, groups=32)

    output = run_fault_check("outage", cluster, "--calls=0", "--rate=100", "--duration=15s")

    assert re.search(r"^objects with more than m chunks on them: [1-9]", output, re.MULTILINE)
