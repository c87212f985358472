"""The timeout after which the memory of a crashed node returns to its host."""

import signal

import pytest
from supervised_cluster import SupervisedCluster


class DiscardedValueError(Exception):
    pass


@pytest.mark.xfail(
    strict=True, raises=DiscardedValueError, reason="unclaimed memory must return to the host"
)
def test_restart_after_the_retention_keeps_the_values(tmp_path, start_daemon, reserve_address):
    cluster = SupervisedCluster(tmp_path, start_daemon, reserve_address)
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes(retention="100ms")
    cluster.wait_until_healthy()
    cluster.set_value("key", b"value")
    cluster.stop_nodes(signal.SIGKILL)
    cluster.wait_for_keeper_count(0)
    cluster.start_nodes()
    cluster.wait_until_healthy()

    result = cluster.run_command("get", "key", expected_exit_code=None)

    if result.returncode == 1:
        raise DiscardedValueError(result.stderr)
    assert result.stdout == b"value"
