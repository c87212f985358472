"""A controller whose state file can be read, but not written."""

import resource
import subprocess

from harness import EXECUTABLE, wait_until


def test_controller_leads_on_a_full_disk(manual_cluster, tmp_path):
    manual_cluster.complete_formation()
    state_path = tmp_path / "state"
    wait_until(lambda: b"127.0.0.1" in state_path.read_bytes(), "the state has the nodes")
    manual_cluster.controller.kill()
    manual_cluster.controller.wait()
    state = state_path.read_bytes()

    # With this limit, each write to a file fails. The log goes to a pipe.
    with subprocess.Popen(
        [EXECUTABLE, "controller", "--config", tmp_path / "controller.conf"],
        stderr=subprocess.PIPE,
        restore_signals=False,  # SIGXFSZ stays ignored.
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)),
    ) as controller:
        try:
            assert any(b"the state store failed" in line for line in controller.stderr)
            manual_cluster.run_command("status", "--wait")
        finally:
            controller.kill()
    assert state_path.read_bytes() == state
