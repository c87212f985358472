"""The object subcommands: values, keys, files, exit codes and invalid input."""

import base64
import json
import os
import random
import stat
import subprocess

import pytest

from harness import EXECUTABLE, run_stripecache, wait_until

MIB = 1 << 20
GIB = 1 << 30


def make_value(size):
    return random.Random(size).randbytes(size)


@pytest.mark.parametrize("size", [0, 1, 4097, MIB - 1, MIB + 13, 4 * MIB + 13, 64 * MIB])
def test_value_round_trips_through_pipes_and_files(shared_cluster, tmp_path, size):
    value = make_value(size)
    shared_cluster.set_value("piped", value)
    assert shared_cluster.get_value("piped") == value

    (tmp_path / "input").write_bytes(value)
    shared_cluster.run_command("set", "file", tmp_path / "input")
    shared_cluster.run_command("get", "file", "--output", tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == value
    assert sorted(os.listdir(tmp_path)) == ["input", "output"]


@pytest.mark.release_only
def test_value_at_the_limit_round_trips_and_a_longer_stream_is_rejected(shared_cluster):
    value = (make_value(MIB + 1) * 1024)[: GIB + 1]
    shared_cluster.set_value("limit", memoryview(value)[:GIB])
    result = shared_cluster.run_command("set", "limit", input=value, expected_exit_code=2)
    assert str(GIB) in result.stderr
    stored_value = shared_cluster.get_value("limit")
    is_identical = len(stored_value) == GIB and value.startswith(stored_value)
    assert is_identical
    shared_cluster.run_command("delete", "limit")


def test_standard_input_is_read_from_its_current_offset(shared_cluster, tmp_path):
    value = make_value(2 * MIB)
    (tmp_path / "input").write_bytes(value)
    with open(tmp_path / "input", "rb", buffering=0) as file:
        file.seek(100)
        shared_cluster.run_command("set", "offset", stdin=file)
    assert shared_cluster.get_value("offset") == value[100:]


@pytest.mark.parametrize(
    "key",
    ["status", "a b", "[a,b]", "--json", '"quoted"', "表", "k" * 1024, b"\xff\n"],
    ids=range(8),
)
def test_key_is_taken_literally(shared_cluster, key):
    shared_cluster.set_value(key, b"value")
    assert shared_cluster.get_value(key) == b"value"
    listed_key = key if isinstance(key, str) else {"base64": base64.b64encode(key).decode()}
    assert listed_key in json.loads(shared_cluster.run_command("list", "--json").stdout)


def test_key_may_be_the_name_of_a_subcommand(shared_cluster):
    shared_cluster.run_command("set", "node", input=b"value")
    assert shared_cluster.run_command("get", "node").stdout == b"value"


def test_list_escapes_keys_and_delete_removes_only_the_prefix(shared_cluster):
    for key in ("listed/b\n\x1b[2J", "listed/a", "listed-other"):
        shared_cluster.set_value(key, b"value")
    listing = shared_cluster.run_command("list", "listed/").stdout
    assert listing.splitlines() == [b"listed/a", rb"listed/b\x0a\x1b[2J"]
    assert shared_cluster.run_command("delete", "--prefix", "listed/").stdout == b"deleted 2 keys\n"
    assert shared_cluster.run_command("list", "listed").stdout == b"listed-other\n"


def test_inspect_lists_each_chunk_on_a_different_member(shared_cluster):
    shared_cluster.set_value("inspected", make_value(5 * MIB))
    stripe = shared_cluster.wait_for_exact_stripe("inspected")
    assert (stripe["size"], stripe["m"], len(stripe["members"])) == (5 * MIB, 3, 16)
    holders = {chunk["node_id"] for chunk in stripe["chunks"]}
    assert len(holders) == stripe["k"] + 3 and holders <= set(stripe["members"])
    assert stripe["version"].encode() in shared_cluster.run_command("inspect", "inspected").stdout


def test_miss_names_its_reason(shared_cluster):
    assert shared_cluster.inspect_key("never-set")["miss_reason"] == "no_record"
    shared_cluster.set_value("removed", b"value")
    shared_cluster.run_command("delete", "removed")
    assert "deleted" in shared_cluster.run_command("get", "removed", expected_exit_code=1).stderr
    shared_cluster.set_value("expiring", b"value", "--ttl", "100ms")
    wait_until(lambda: shared_cluster.get_value("expiring") is None, "the key expires")
    assert shared_cluster.inspect_key("expiring")["miss_reason"] == "expired"


def test_miss_neither_creates_nor_changes_the_output_file(shared_cluster, tmp_path):
    (tmp_path / "old").write_text("old contents")
    for name in ("old", "new"):
        shared_cluster.run_command(
            "get", "never-set", "--output", tmp_path / name, expected_exit_code=1
        )
    assert os.listdir(tmp_path) == ["old"]
    assert (tmp_path / "old").read_text() == "old contents"


def test_output_keeps_permissions_and_follows_links(shared_cluster, tmp_path):
    shared_cluster.set_value("output", b"value")
    (tmp_path / "target").touch(mode=0o600)
    (tmp_path / "link").symlink_to("target")
    shared_cluster.run_command("get", "output", "--output", "link", cwd=tmp_path)
    assert (tmp_path / "target").read_bytes() == b"value"
    assert stat.S_IMODE((tmp_path / "target").stat().st_mode) == 0o600
    assert shared_cluster.run_command("get", "output", "--output", "/dev/fd/1").stdout == b"value"


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["set", ""], "key"),
        (["set", "k" * 1025], "1025"),
        (["get", ""], "key"),
        (["set", "kept", "oversized"], str(GIB + 1)),
        (["set", "kept", "missing"], "'missing': No such file"),
        (["set", "kept", "."], "Is a directory"),
        (["set", "kept", ""], "No such file"),
        (["set", "kept", "--ttl", "10"], "'10' is not a duration"),
        (["set", "kept", "--ttl", "0s"], "positive"),
        (["set", "kept", "--address", "no-port"], "no-port"),
        (["set", "kept", "--token-file", "missing"], "missing"),
        (["get", "kept", "--output", "missing/output"], "No such file"),
        (["delete"], "KEY or --prefix"),
        (["delete", "--prefix", ""], "must not be empty"),
        (["delete", "--prefix=", "--timeout=5s"], "'--prefix=' has no value"),
        (["delete", "kept", "--prefix", "k"], "excludes"),
        (["delete", "kept", "extra"], "extra"),
        (["delete", "kept", "++"], "not expected: '++'"),
        (["delete", "kept", "--", "--version"], "not expected: '--version'"),
        (["get", "-hot"], "'-hot' is not an option"),
        (["drain", "no-such-node"], "no-such-node"),
        (["drain", "[a,b]"], "'[a,b]'"),
        (["reload", "[]"], "'[]'"),
        (["reload", "++"], "'++'"),
        (["reload", ""], "''"),
        (["declare-dead", "no-such-node"], "no-such-node"),
        (["frobnicate"], "frobnicate"),
        (["help", "get"], "must be a subcommand, not 'help'"),
        (["cluster"], "Subcommands"),
    ],
)
def test_invalid_input_names_the_cause_and_keeps_the_old_value(
    shared_cluster, tmp_path, arguments, expected_message
):
    with open(tmp_path / "oversized", "wb") as file:
        file.truncate(GIB + 1)
    shared_cluster.set_value("kept", b"old")
    result = shared_cluster.run_command(
        *arguments, input=b"new", cwd=tmp_path, expected_exit_code=2
    )
    assert expected_message in result.stderr
    assert shared_cluster.get_value("kept") == b"old"


def test_key_that_resembles_syntax_is_taken_literally(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster.set_value("another", b"")
    for key in ["++", "[]", "[a,b]", "{}", "%%", "--", "-5", "--json=", "-h", "list", "=x"]:
        arguments = ["--", key] if key.startswith("-") else [key]
        for prefix_arguments in ["--prefix", key], [f"--prefix={key}"]:
            cluster.run_command("set", *arguments, input=b"value")
            assert cluster.run_command("get", *arguments).stdout == b"value"
            assert cluster.run_command("list", *arguments).stdout.decode() == f"{key}\n"
            assert cluster.run_command("delete", *prefix_arguments).stdout == b"deleted 1 key\n"


def test_full_output_device_is_not_reported_as_an_unavailable_cluster(shared_cluster):
    shared_cluster.set_value("full", make_value(4 * MIB))
    with open("/dev/full", "wb") as device:
        result = shared_cluster.run_command("get", "full", stdout=device, expected_exit_code=2)
    assert "No space left" in result.stderr


def test_full_output_device_is_not_reported_as_a_delete_without_effect(shared_cluster):
    shared_cluster.set_value("confirmed/key", b"value")
    with open("/dev/full", "wb") as device:
        result = shared_cluster.run_command(
            "delete", "--prefix=confirmed/", stdout=device, expected_exit_code=4
        )
    assert "No space left" in result.stderr
    shared_cluster.run_command("get", "confirmed/key", expected_exit_code=1)


def test_full_error_device_does_not_change_the_exit_code():
    with open("/dev/full", "wb") as device:
        for arguments in [], ["get"], ["get", "--address=:", "key"]:
            assert subprocess.call([EXECUTABLE, *arguments], stderr=device) == 2


def test_missing_address_names_the_option_and_the_variable():
    message = run_stripecache("get", "key", expected_exit_code=2).stderr
    assert "--address" in message and "STRIPECACHE_ADDRESS" in message


@pytest.mark.parametrize(
    "arguments", [["get", "k"], ["set", "k"], ["list"], ["status"], ["drain", "n"]]
)
def test_unreachable_cluster_is_unavailable_and_not_a_miss(reserve_address, arguments):
    address = reserve_address()
    result = run_stripecache(
        *arguments, "--address", address, "--timeout", "300ms", input=b"", expected_exit_code=3
    )
    assert address in result.stderr


def test_get_reads_a_range(shared_cluster):
    value = os.urandom(3_000_000)
    shared_cluster.set_value("ranged", value)
    for options, expected in [
        (["--offset=1MB", "--length=1MiB"], value[1_000_000:][: 2**20]),
        (["--offset=2999999"], value[-1:]),
        (["--length=0"], b""),
        (["--offset=2GiB", "--length=5"], b""),
    ]:
        assert shared_cluster.run_command("get", "ranged", *options).stdout == expected
    shared_cluster.run_command("get", "never-set", "--length=5", expected_exit_code=1)
