"""Faults that heal, in a full cache. In a separate module, these long tests run concurrently."""

import pytest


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
