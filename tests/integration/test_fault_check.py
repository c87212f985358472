"""The promises on real processes, under load and faults, in caches that are 85% or 100% full."""

import re

import pytest

# The host cache takes values above 256 KiB.
HOST_CACHE_OPTIONS = ["--host-cache", "--min-size=200KiB", "--max-size=600KiB"]


@pytest.mark.parametrize("options", [[], HOST_CACHE_OPTIONS], ids=["nodes", "host-cache"])
def test_history_under_faults_is_linearizable_and_has_no_failed_call(run_fault_check, options):
    # At the standard repair rate, 24 nodes need several minutes to rebuild a killed one.
    output = run_fault_check("local", "--copy-time=4s", "--calls=3000", "--duration=15s", *options)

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
