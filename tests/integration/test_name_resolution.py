"""Running nodes and clients follow a host name whose addresses change."""

import contextlib
import subprocess
import sys

import pytest

from harness import BUILD_DIRECTORY, EXECUTABLE, is_listening, wait_until

CLIENT_PROGRAM = """
import sys, time
sys.path.insert(0, sys.argv[1])
import stripecache
client = stripecache.Client(sys.argv[2])
print("resolved", flush=True)
while True:
    try:
        client.set("key", b"value")
        break
    except stripecache.Error:
        time.sleep(0.1)
"""


@pytest.fixture
def start_with_hosts_file(tmp_path):
    """Starts commands in private mount namespaces, in which tmp_path/hosts is /etc/hosts."""
    (tmp_path / "hosts").touch()
    script = 'mount --bind hosts /etc/hosts && RESOLV_MULTI=on exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    if subprocess.run([*prefix, "true"], cwd=tmp_path).returncode != 0:
        pytest.skip("requires mount namespaces")
    with contextlib.ExitStack() as stack:

        def start_process(*command):
            process = subprocess.Popen([*prefix, *command], cwd=tmp_path, stdout=subprocess.PIPE)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start_process


@pytest.mark.release_only
def test_nodes_and_clients_find_the_second_new_address_of_a_name(
    start_with_hosts_file, start_daemon, reserve_address, tmp_path
):
    address = reserve_address()
    name = address.replace("127.0.0.1", "controller.test")
    (tmp_path / "hosts").write_text("127.0.0.2 controller.test\n")
    for node_address in [reserve_address() for _ in range(3)]:
        start_with_hosts_file(EXECUTABLE, "node", "--listen", node_address, "--controllers", name)
        wait_until(lambda address=node_address: is_listening(address), "the node listens")
    client = start_with_hosts_file(
        sys.executable, "-c", CLIENT_PROGRAM, BUILD_DIRECTORY / "python", name
    )
    assert client.stdout.readline() == b"resolved\n"

    options = ["--initial-nodes=3", "--parity=1", "--groups=4", f"--state-file={tmp_path}/state"]
    start_daemon("controller", "--listen", address.replace("127.0.0.1", "127.0.0.4"), *options)
    (tmp_path / "hosts").write_text("127.0.0.3 controller.test\n127.0.0.4 controller.test\n")
    assert client.wait(timeout=120) == 0
