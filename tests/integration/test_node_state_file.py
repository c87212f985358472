"""What a node does with a state file that is damaged, or is not its own."""

import random
import signal

import pytest
from supervised_cluster import wait_for_log

from harness import run_stripecache, wait_until

SIGNATURE = b"stripecache node state\n"


@pytest.fixture
def path(tmp_path):
    return tmp_path / "state"


@pytest.fixture
def arguments(path, reserve_address):
    address = reserve_address()
    return ["node", f"--listen={address}", f"--controllers={address}", f"--state-file={path}"]


def wait_for_state(path, node):
    def has_state():
        assert node.poll() is None, "the node has exited"
        return path.exists() and path.read_bytes().startswith(SIGNATURE)

    wait_until(has_state, "the node has written its state file")


@pytest.mark.parametrize(
    "damage",
    [
        lambda contents: bytes(len(contents)),
        lambda contents: bytes(32) + contents[32:],
        lambda contents: b"r" + contents[1:],
    ],
    ids=["zeros", "zeroed_block", "flipped_bit"],
)
def test_node_replaces_a_file_whose_signature_is_damaged(path, arguments, start_daemon, damage):
    node = start_daemon(*arguments)
    wait_for_state(path, node)
    node.send_signal(signal.SIGINT)
    node.wait(timeout=120)
    path.write_bytes(damage(path.read_bytes()))
    node = start_daemon(*arguments)
    wait_for_state(path, node)
    assert "ignoring the state file" in node.read_log()


def test_node_runs_without_overwriting_unrecognized_bytes(path, arguments, start_daemon):
    contents = random.Random(1).randbytes(4096)
    path.write_bytes(contents)
    node = start_daemon(*arguments)
    wait_for_log(node.log_path, "is not the state file of a node")
    assert path.read_bytes() == contents
    path.unlink()
    wait_for_state(path, node)


@pytest.mark.parametrize("contents", [b"notes\n", b"stripecache state\n\x01\x00\x00\x00" * 9])
def test_node_refuses_the_file_of_another_program(path, arguments, contents):
    path.write_bytes(contents)
    result = run_stripecache(*arguments, expected_exit_code=2)
    assert "is not the state file of a node" in result.stderr
    assert path.read_bytes() == contents
