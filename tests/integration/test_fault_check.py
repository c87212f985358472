"""Promises P1 to P4 on real processes, under load and continuous faults."""

import re
import subprocess

from harness import BUILD_DIRECTORY, assert_no_crash_report


def test_history_under_faults_is_linearizable_and_has_no_failed_call(start_cluster):
    cluster = start_cluster(nodes=20, scale_divisor=256, groups=32)
    command = [BUILD_DIRECTORY / "bin" / "fault_check", "local", "--directory", cluster.directory]
    options = ["--keys=300", "--threads=4", "--calls=3000", "--duration=15s", "--timeout=60s"]

    result = subprocess.run(command + options, capture_output=True, text=True, timeout=600)

    assert_no_crash_report(result.stderr, "fault_check")
    assert result.returncode == 0, result.stdout + result.stderr
    assert "linearizable keys: 300" in result.stdout
    assert re.search(r"^kill: [1-9]", result.stdout, re.MULTILINE)
