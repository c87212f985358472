"""Daemons and clients keep working when the host denies them threads, memory or a log reader."""

import contextlib
import fcntl
import os
import re
import resource
import shutil
import socket
import subprocess
import sys

import pytest

from harness import EXECUTABLE, fetch_http, is_listening, run_stripecache, wait_until


def deny_threads():
    """No stack of this size can be mapped. Unlike RLIMIT_NPROC, that also applies to root."""
    resource.setrlimit(resource.RLIMIT_STACK, (1 << 60, 1 << 60))


@pytest.fixture
def start_process(tmp_path, exit_stack):
    def start(*arguments, **options):
        process = subprocess.Popen([EXECUTABLE, *arguments], cwd=tmp_path, **options)
        exit_stack.enter_context(process)
        exit_stack.callback(process.kill)
        return process

    return start


@pytest.fixture
def full_pipe(exit_stack):
    """The two ends of a pipe whose blocking write end has no space."""
    reader, writer = os.pipe()
    exit_stack.callback(os.close, reader)
    exit_stack.callback(os.close, writer)
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    os.set_blocking(reader, False)
    return reader, writer


def start_small_cluster(start_process, reserve_address, **options):
    address = reserve_address()
    formation = ["--initial-nodes=3", "--parity=1", "--groups=4", "--state-file=state"]
    start_process("controller", "--listen", address, *formation, **options)
    for _ in range(3):
        arguments = ["--listen", reserve_address(), "--controllers", address]
        start_process("node", *arguments, "--crash-retention=0s", **options)
    wait_until(lambda: is_listening(address), "the controller listens")
    run_stripecache("status", "--wait", "--address", address, timeout=120)
    return address


@pytest.mark.release_only
def test_daemons_and_clients_work_without_threads(start_process, reserve_address):
    address = start_small_cluster(start_process, reserve_address, preexec_fn=deny_threads)
    program = """if True:
        import os, sys, threading
        import numpy, pytest, stripecache
        with pytest.raises(RuntimeError):
            threading.Thread().start()
        client = stripecache.Client(sys.argv[1].replace("127.0.0.1", "localhost"))
        value = os.urandom(8_000_000)
        client.set("key", value)
        assert client.get("key") == value
        assert client.memoize()(lambda array: b"result")(numpy.ones(20_000_000)) == b"result"
    """

    subprocess.run(
        [sys.executable, "-c", program, address],
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        preexec_fn=deny_threads,
        check=True,
        timeout=120,
    )


@pytest.mark.release_only
def test_metrics_server_without_a_thread_is_an_error_and_no_crash(reserve_address, tmp_path):
    arguments = ["--listen", reserve_address(), "--metrics-listen", reserve_address()]

    result = run_stripecache(
        "controller", *arguments, expected_exit_code=None, cwd=tmp_path, preexec_fn=deny_threads
    )

    assert result.returncode > 0 and "cannot start a thread" in result.stderr


@pytest.mark.release_only
def test_async_client_converts_values_after_the_thread_limit_is_reached(shared_cluster):
    program = """if True:
        import asyncio, sys, threading
        import numpy, stripecache
        async def store_and_load(client, array):
            threading.stack_size(1 << 60)
            await client.set_object("array", array)
            assert numpy.array_equal(await client.get_object("array"), array)
        array = numpy.arange(4_000_000)[::2]
        asyncio.run(store_and_load(stripecache.AsyncClient(sys.argv[1]), array))
    """

    subprocess.run([sys.executable, "-c", program, shared_cluster.address], check=True, timeout=120)


def test_daemons_serve_while_their_log_pipe_is_full(full_pipe, start_process, reserve_address):
    address = start_small_cluster(start_process, reserve_address, stderr=full_pipe[1])

    run_stripecache("set", "key", "--address", address, input=b"value")

    assert run_stripecache("get", "key", "--address", address).stdout == b"value"


def test_daemon_exits_on_an_error_while_its_log_pipe_is_full(full_pipe, start_process):
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.getsockname()[1]}"

        assert start_process("controller", "--listen", address, stderr=full_pipe[1]).wait(120) > 0


@pytest.mark.release_only
def test_dropped_log_lines_are_counted_and_reported(full_pipe, start_process, reserve_address):
    """Without a thread there is no queue, so the first line is dropped."""
    reader, writer = full_pipe
    address = reserve_address()
    daemon = start_process(
        "controller", "--listen", address, stderr=writer, preexec_fn=deny_threads
    )
    wait_until(
        lambda: (
            "has not formed"
            in run_stripecache("status", "--address", address, expected_exit_code=None).stderr
        ),
        "the controller leads",
    )
    os.read(reader, 1 << 20)

    daemon.terminate()
    daemon.wait(120)

    assert re.search(rb"dropped [1-9]\d* log lines.*stopping", os.read(reader, 1 << 20), re.DOTALL)


def test_queued_log_lines_are_written_when_the_pipe_is_read(
    full_pipe, start_process, reserve_address
):
    reader, writer = full_pipe
    metrics_address = reserve_address()
    address = reserve_address()
    start_process(
        "controller", "--listen", address, "--metrics-listen", metrics_address, stderr=writer
    )
    wait_until(lambda: is_listening(metrics_address), "the controller serves metrics")
    log = bytearray()

    def has_first_line():
        with contextlib.suppress(BlockingIOError):
            log.extend(os.read(reader, 1 << 20))
        return address.encode() in log

    wait_until(has_first_line, "the log names the controller's address")
    assert "\nstripecache_dropped_log_lines_total 0\n" in fetch_http(metrics_address, "/metrics")[1]


@pytest.mark.release_only
@pytest.mark.parametrize("size_bytes", [0, 5, 1 << 20, 30_000_001])
def test_set_from_a_stream_needs_little_address_space(shared_cluster, size_bytes):
    value = os.urandom(size_bytes)
    arguments = [f"stream-{size_bytes}", "--address", shared_cluster.address]

    run_stripecache(
        "set",
        *arguments,
        input=value,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (10**9, 10**9)),
    )

    assert run_stripecache("get", *arguments).stdout == value


@pytest.mark.release_only
@pytest.mark.skipif(not shutil.which("strace"), reason="requires strace")
@pytest.mark.parametrize("call", ["splice", "vmsplice"])
def test_set_copies_if_a_sandbox_denies_a_zero_copy_call(shared_cluster, call, tmp_path):
    value = os.urandom(30_000_000)
    arguments = [call, "--address", shared_cluster.address]
    strace = ["strace", "-fo", tmp_path / "trace", "-e", call, "-e", f"inject={call}:error=EPERM"]

    subprocess.run([*strace, EXECUTABLE, "set", *arguments], input=value, check=True, timeout=120)

    assert "INJECTED" in (tmp_path / "trace").read_text()
    assert run_stripecache("get", *arguments).stdout == value
