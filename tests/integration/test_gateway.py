"""The gateway, with unmodified Redis clients and with raw sockets."""

import concurrent.futures
import os
import re
import secrets
import select
import signal
import subprocess
import urllib.request

import pytest
import redis

from gateway_harness import MIB, Gateway, get_reply_codes
from harness import wait_until


@pytest.mark.parametrize("options", [{}, {"protocol": 3}], ids=["default", "resp3"])
def test_redis_py(gateway, shared_cluster, options):
    if options and redis.VERSION < (5,):
        pytest.skip("RESP3 requires redis-py 5")
    client = gateway.create_client(client_name="analyst", **options)
    value = os.urandom(5 * MIB + 1)
    assert client.set("large", value)
    assert client.set(b"\0\xff\r\n", b"", ex=1000)
    assert client.get("large") == value == shared_cluster.get_value("large")
    assert client.mget("large", "absent", b"\0\xff\r\n") == [value, None, b""]
    assert [client.strlen(key) for key in ("large", "absent")] == [len(value), 0]
    assert [client.ttl(key) for key in ("large", "absent")] == [-1, -2]
    assert [client.type(key) for key in ("large", "absent")] == [b"string", b"none"]
    assert 800 < client.ttl(b"\0\xff\r\n") <= 1000
    assert client.setex("expiring", 1000, "a")
    assert 800_000 < client.pttl("expiring") <= 1_000_000
    assert client.set("expiring", "b", px=50)
    wait_until(lambda: client.get("expiring") is None, "the value expires")
    assert client.exists("large", "absent", "large") == 2
    assert client.delete("large", "absent", "large") == 1
    assert client.get("large") is None
    assert client.ping()
    assert client.client_getname() in ("analyst", b"analyst")
    assert client.info()["keyspace_hits"] >= 3
    assert client.info("persistence") == {"loading": 0}


@pytest.mark.parametrize("is_compressible", [False, True])
def test_getrange(gateway, is_compressible):
    client = gateway.create_client()
    value = os.urandom(3 * MIB).hex().encode() if is_compressible else os.urandom(6 * MIB)
    client.set("ranged", value)
    for first, last in [(0, 0), (5, MIB), (0, -1), (-100, -3), (MIB, 2**62), (9, 3), (2**40, -1)]:
        assert client.getrange("ranged", first, last) == value[first : last + 1 or None]
    assert client.getrange("absent", 0, -1) == b""


def test_scan_returns_each_matching_key_once(gateway):
    client = gateway.create_client()
    keys = [b"scan/%03d" % index for index in range(100)]
    for key in keys:
        client.set(key, "")
    assert sorted(client.scan_iter("scan/*")) == keys
    assert sorted(client.scan_iter("*n/0[1-2]?", count=10000)) == keys[10:30]
    assert client.keys("scan/*7") == keys[7::10]


def test_redis_cli(gateway):
    value = os.urandom(MIB)
    assert gateway.run_tool("redis-cli", "-x", "SET", "cli", input=value) == b"OK\n"
    assert gateway.run_tool("redis-cli", "-3", "GET", "cli") == value + b"\n"
    assert gateway.run_tool("redis-cli", "--scan", "--pattern", "cl?") == b"cli\n"
    output = gateway.run_tool("redis-cli", "--pipe", input=b"SET cli 'a b'\r\nEXISTS cli\r\n")
    assert b"errors: 0, replies: 2" in output
    assert gateway.run_tool("redis-cli", input=b"GET cli\nDEL cli\n") == b"a b\n1\n"


def test_redis_benchmark(gateway):
    arguments = ["-t", "ping,set,get", "-n", "400", "-c", "10", "-P", "4", "-d", "20000", "--csv"]
    rows = gateway.run_tool("redis-benchmark", *arguments, text=True).splitlines()
    names = [row.split(",")[0].strip('"') for row in rows]
    assert names == ["test", "PING_INLINE", "PING_MBULK", "SET", "GET"]
    assert gateway.create_client().info()["keyspace_hits"] >= 400


def test_ruby_client(gateway):
    script = """
        client = Redis.new(host: ARGV[0], port: ARGV[1].to_i, timeout: 120)
        value = Random.bytes(3_000_000)
        client.set("ruby", value, ex: 1000)
        replies = client.pipelined { |pipeline| pipeline.get("ruby"); pipeline.del("ruby") }
        p [replies[0].b == value, replies[1], client.get("ruby")]
    """
    command = ["ruby", "-r", "redis", "-e", script, gateway.host, gateway.port]
    assert subprocess.check_output(command, timeout=300) == b"[true, 1, nil]\n"


def test_hello_switches_the_protocol(gateway):
    lines = gateway.exchange_bytes(
        "GET no\nHELLO 4\nHELLO 3\nGET no\nHELLO 2\nGET no\nQUIT\nPING\n"
    )
    significant = [line for line in lines if line in ("$-1", "_", "%7", "*14") or line[0] in "+-"]
    assert get_reply_codes(significant) == ["$-1", "-NOPROTO", "%7", "_", "*14", "$-1", "+OK"]


def test_rejected_command_has_no_effect(gateway):
    client = gateway.create_client()
    client.set("kept", "old")
    causes = {
        "SET kept new NX": "'NX' is not supported",
        "SET kept new EX 10 GET": "'GET' is not supported",
        "SET kept new EX 0": "invalid expire time",
        "SET kept new EX 9223372036854775807": "invalid expire time",
        "SET kept new EX 1 PX 1": "syntax error",
        "SETEX kept soon new": "invalid expire time",
        "SET kept": "wrong number of arguments",
        "MSET kept new": "unknown command 'MSET'",
        '"FLUSHALL\\r\\n+OK"': "unknown command",
        'DEL kept ""': "key",
        "SCAN first": "invalid cursor",
        "POST / HTTP/1.1\r\n\r\nSET kept new": "not HTTP",
        "*3\r\n$3\r\nSET\r\n$4\r\nkept\r\n$2\r\nnew": "Protocol error",
        "*3\r\n$3\r\nSET\r\n$4\r\nkept\r\n$-2": "Protocol error: bulk length",
    }
    for command, cause in causes.items():
        (reply,) = gateway.exchange_bytes(command + "\r\n")
        assert reply.startswith("-ERR") and cause in reply
    assert gateway.exchange_bytes("*3\r\n$3\r\nSET\r\n$4\r\nkept\r\n$9\r\nnew") == []
    assert (client.get("kept"), client.ttl("kept")) == (b"old", -1)


def test_commands_after_a_failed_select_repeat_its_error(gateway):
    lines = gateway.exchange_bytes("SELECT 1\nSET selected new\nPING\nSELECT 0\nEXISTS selected\n")
    assert lines == ["-ERR database '1' does not exist; only 0 does"] * 2 + ["+PONG", "+OK", ":0"]


@pytest.mark.release_only
def test_oversized_set_raises_its_cause_and_keeps_the_connection(gateway):
    client = gateway.create_client(single_connection_client=True)
    connection_id = client.client_id()
    with pytest.raises(redis.ResponseError, match="1073741825 bytes exceeds the limit"):
        client.set("oversized", bytes(2**30 + 1))
    assert client.client_id() == connection_id


def test_transaction_has_no_effect(gateway):
    client = gateway.create_client()
    client.set("transaction", "old")
    with pytest.raises(redis.ResponseError, match="MULTI is not supported"):
        client.pipeline().set("transaction", "new").delete("transaction").execute()
    assert client.get("transaction") == b"old"
    lines = gateway.exchange_bytes("MULTI\nDEL transaction\nDISCARD\nEXEC\nEXISTS transaction\n")
    assert get_reply_codes(lines) == ["-ERR", "-ERR", "+OK", "-ERR", ":1"]


def test_pipeline_larger_than_the_socket_buffers_runs_in_order(gateway):
    pipeline = gateway.create_client().pipeline(transaction=False)
    values = [os.urandom(4 * MIB) for _ in range(16)]
    for value in values:
        pipeline.set("pipelined", value).get("pipelined")
    assert pipeline.execute()[1::2] == values


def run_mixed_pipeline(gateway, value, pair_count):
    pipeline = gateway.create_client().pipeline(transaction=False)
    for _ in range(pair_count):
        pipeline.get("mixed/input").set("mixed/output", value)
    return pipeline.execute(raise_on_error=False)


def test_pipelines_that_together_exceed_the_memory_limit_complete(start_gateway):
    gateway = start_gateway("--memory", "176MiB")
    value = os.urandom(MIB)
    gateway.create_client().set("mixed/input", value)
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        for replies in pool.map(lambda _: run_mixed_pipeline(gateway, value, 30), range(12)):
            assert replies.count(value) == replies.count(True) == 30


def test_pipeline_beyond_its_limit_gets_an_error_for_each_skipped_command(start_gateway):
    gateway = start_gateway("--memory", "64MiB")
    value = os.urandom(MIB)
    gateway.create_client().set("mixed/input", value)
    replies = run_mixed_pipeline(gateway, value, 120)
    errors = [reply for reply in replies if reply not in (value, True)]
    assert replies[:4] == [value, True] * 2
    assert errors and all("its pipeline exceeds" in str(error) for error in errors)


@pytest.mark.parametrize("command", [b"SET abandoned older", b"DEL abandoned"])
def test_write_of_a_disconnected_client_never_overrides_a_later_one(
    gateway, shared_cluster, command
):
    client = gateway.create_client()
    with gateway.open_socket() as connection:
        connection.sendall(b"PING\r\n")
        assert connection.recv(100) == b"+PONG\r\n"
        gateway.pause_process()
        connection.sendall(command + b"\r\n")
    shared_cluster.set_value("abandoned", b"newer")
    gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: client.info()["connected_clients"] == 1, "the first connection has ended")
    assert client.get("abandoned") == b"newer"


@pytest.mark.release_only
@pytest.mark.parametrize(("limit_mib", "value_mib"), [(64, 4), (144, 12)])
def test_memory_limit_covers_the_buffers_of_the_client(start_gateway, limit_mib, value_mib):
    gateway = start_gateway("--memory", f"{limit_mib}MiB")
    idle_bytes = gateway.read_peak_memory()
    value = os.urandom(value_mib * MIB // 2).hex().encode()
    gateway.create_client().set("covered", value)

    def run_commands(index):
        client = gateway.create_client()
        offset = index * 30_000
        assert client.getrange("covered", offset, offset + 4095) == value[offset : offset + 4096]
        assert client.get("covered") == value if index % 4 else client.set("covered/2", value)

    with concurrent.futures.ThreadPoolExecutor(100) as pool:
        list(pool.map(run_commands, range(100)))
    # The stacks and small buffers of the 100 connections are outside the limit.
    assert gateway.read_peak_memory() - idle_bytes < (limit_mib + 16) * MIB


def test_mget_beyond_the_memory_limit_returns_every_value(start_gateway):
    client = start_gateway("--memory", "64MiB").create_client()
    value = os.urandom(3 * MIB)
    client.set("repeated", value)
    assert client.mget(["repeated", "absent"] * 10) == [value, None] * 10


def test_value_beyond_the_memory_limit_is_refused(start_gateway, shared_cluster):
    client = start_gateway("--memory", "64MiB").create_client(single_connection_client=True)
    shared_cluster.set_value("oversized", bytes(20 * MIB))
    # This value alone would fit, but not with its compressed bytes and parity.
    with pytest.raises(redis.ResponseError, match="--memory"):
        client.set("oversized", bytes(10 * MIB))
    with pytest.raises(redis.ResponseError, match="--memory"):
        client.get("oversized")
    assert client.strlen("oversized") == 20 * MIB


@pytest.mark.release_only
def test_stalled_readers_block_nobody_and_stay_within_the_limit(
    start_gateway, shared_cluster, exit_stack
):
    gateway = start_gateway("--memory", "80MiB")
    value = os.urandom(16 * MIB)
    shared_cluster.set_value("stalled", value)
    readers = [exit_stack.enter_context(gateway.open_socket()) for _ in range(30)]
    for reader in readers:
        reader.sendall(b"GET stalled\r\nQUIT\r\n")
    # Only one reply fits, so each of these requires that a stalled one has given up its buffer.
    wait_until(lambda: len(select.select(readers, [], [], 0)[0]) >= 3, "three replies start")

    expected = b"$%d\r\n%s\r\n+OK\r\n" % (len(value), value)
    with concurrent.futures.ThreadPoolExecutor(len(readers)) as pool:
        assert all(pool.map(lambda reader: reader.makefile("rb").read() == expected, readers))
    assert gateway.read_peak_memory() < 96 * MIB


def test_paused_reader_is_unaffected_by_reuse_of_its_buffer(gateway):
    client = gateway.create_client()
    first, second = os.urandom(4 * MIB + 5), os.urandom(4 * MIB + 5)
    client.set("first", first)
    expected = b"$%d\r\n%s\r\n" % (len(first), first)
    with gateway.open_socket() as reader, reader.makefile("rb") as replies:
        reader.sendall(b"GET first\r\n")
        head = replies.read(len(expected) - 50_000)
        wait_until(lambda: client.info()["used_memory"] == 0, "the gateway releases the buffer")
        client.set("second", second)
        assert head + replies.read(50_000) == expected


def test_connections_are_limited(start_gateway):
    gateway = start_gateway("--max-connections", "2")
    clients = [gateway.create_client(single_connection_client=True) for _ in range(2)]
    assert all(client.ping() for client in clients)
    with gateway.open_socket() as connection:
        assert b"max number of clients" in connection.recv(100)
    clients[0].connection.disconnect()
    wait_until(lambda: clients[1].info()["connected_clients"] == 1, "the connection is closed")
    assert gateway.create_client().ping()


def test_tokens_determine_the_role(start_gateway, tmp_path, exit_stack):
    read_token, write_token, new_token = (secrets.token_hex(16) for _ in range(3))
    read_path, write_path = tmp_path / "read", tmp_path / "write"
    read_path.write_text(read_token)
    write_path.write_text(write_token)
    gateway = start_gateway(
        "--read-token-file", read_path, "--write-token-file", write_path, "--max-connections", "20"
    )
    # Connections without a token must not keep the others out.
    for _ in range(30):
        exit_stack.enter_context(gateway.open_socket())
    writer = gateway.create_client(password=write_token)
    assert writer.set("guarded", "old")

    commands = "EXISTS guarded\nSET guarded new\nDEL guarded\n"
    expected_codes = {
        "HELLO 3\n": ["-NOAUTH"] * 4,
        "AUTH ''\n": ["-WRONGPASS"] + ["-NOAUTH"] * 3,
        f"HELLO 3 AUTH default {new_token}\n": ["-WRONGPASS"] + ["-NOAUTH"] * 3,
        f"AUTH default {read_token}\n": ["+OK", ":1", "-NOPERM", "-NOPERM"],
    }
    for login, expected in expected_codes.items():
        assert get_reply_codes(gateway.exchange_bytes(login + commands)) == expected
    assert gateway.exchange_bytes(f"HELLO 3 AUTH x {read_token}\nGET guarded\n")[-1] == "old"
    assert "before AUTH" in gateway.exchange_bytes("*1\r\n$1000000\r\n")[0]

    write_path.write_text(new_token)
    wait_until(lambda: gateway.exchange_bytes(f"AUTH {new_token}\n") == ["+OK"], "tokens reload")
    with pytest.raises(redis.RedisError, match="Authentication required|not one of"):
        writer.get("guarded")
    assert not re.search(f"{read_token}|{write_token}|{new_token}", gateway.process.read_log())


def test_unsafe_configuration_is_refused(shared_cluster, tmp_path):
    (tmp_path / "token").write_text(secrets.token_hex(16))
    for arguments, cause in [
        (["--listen", "0.0.0.0:0"], "loopback"),
        (["--listen", "127.0.0.1:0", "--memory", "63MiB"], "minimum of 64 MiB"),
        (["--listen", "127.0.0.1:0", "--token-file", tmp_path / "token"], "--read-token-file"),
    ]:
        result = shared_cluster.run_command("gateway", *arguments, expected_exit_code=2)
        assert cause in result.stderr


def test_metrics_and_clean_exit(start_gateway, reserve_address):
    metrics_address = reserve_address()
    gateway = start_gateway("--metrics-listen", metrics_address)
    client = gateway.create_client()
    assert client.get("absent") is None
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{metrics_address}/metrics") as response:
        assert b"\nstripecache_gateway_misses_total 1" in response.read()
    gateway.process.terminate()
    assert gateway.process.wait(120) == 0


def test_failed_nodes_cause_a_hit_or_an_error_but_no_miss(start_cluster):
    cluster = start_cluster(nodes=7, memory="64MB", gateway=True)
    gateway = Gateway(cluster.gateway_address, None)
    assert gateway.create_client().set("key", "value")
    holders = cluster.get_holder_indexes("key")
    for index in holders[:3]:
        cluster.inject_fault("kill", index)
    assert gateway.create_client().get("key") == b"value"
    cluster.inject_fault("pause", holders[3])
    lines = gateway.exchange_bytes("MGET key other\n")
    assert get_reply_codes(lines) == ["-UNAVAILABLE"]
