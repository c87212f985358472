"""The commands that explain a slow get, a miss and the use of memory."""

import base64
import concurrent.futures
import itertools
import json
import random
import re

import pytest

from harness import wait_until

MIB = 1 << 20


def parse_tables(text):
    """Returns each table of `text` as a list of dictionaries by column name."""
    tables = [[re.split(r"  +", line) for line in part.splitlines()] for part in text.split("\n\n")]
    return [[dict(zip(rows[0], row, strict=False)) for row in rows[1:]] for rows in tables]


def test_trace_lists_every_byte_and_no_reply_of_a_paused_holder(start_cluster):
    cluster = start_cluster(nodes=7)
    value = random.Random(1).randbytes(16 * MIB)
    cluster.set_value("key", value)
    index = cluster.get_holder_indexes("key")[0]
    paused_id = cluster.read_description()["nodes"][index]["id"]
    cluster.inject_fault("pause", index)

    result = cluster.run_command("get", "key", "--trace")

    assert result.stdout == value
    requests, nodes, phases, _ = parse_tables(result.stderr)
    assert sum(int(node["BYTES"]) for node in nodes) >= len(value)
    assert {row["FIRST_BYTE_MS"] for row in requests if row["NODE"] == paused_id} <= {"-"}
    assert "payload" in [phase["PHASE"] for phase in phases]
    assert re.search(r"^slowest phase: \w+, .*\nslowest node: ", result.stderr, re.MULTILINE)


def test_trace_of_a_miss_escapes_the_key(shared_cluster):
    result = shared_cluster.run_command("get", b"a\x1b\xff", "--trace", expected_exit_code=1)
    assert r"read of 'a\x1b\xff': miss in" in result.stderr


def test_inspect_and_get_give_the_reason_after_the_tombstone_is_gone(start_cluster):
    cluster = start_cluster(nodes=3, parity=1, groups=4)
    cluster.set_value("deleted", b"value")
    cluster.run_command("delete", "deleted")
    cluster.set_value("expired", b"value", "--ttl=1ms")
    cluster.run_command("namespace", "create", "team/", "--quota=1MB")
    keys = [f"team/{index}" for index in range(6)]
    for key in keys:
        cluster.set_value(key, random.Random(1).randbytes(400_000))
    evicted_key = wait_until(
        lambda: next((key for key in keys if "size" not in cluster.inspect_key(key)), None),
        "the quota evicts a key",
    )

    for key, reason, cause in [
        ("deleted", "deleted", None),
        ("expired", "expired", None),
        (evicted_key, "evicted", "quota"),
    ]:
        expected = {"miss_reason": reason, "eviction_cause": cause, "has_tombstone": False}
        wait_until(
            lambda key=key, expected=expected: expected.items() <= cluster.inspect_key(key).items(),
            f"inspect gives {expected}",
        )
        wait_until(
            lambda key=key, reason=reason: cluster.run_command(
                "get", key, expected_exit_code=1
            ).stderr.endswith(f": {reason}\n"),
            f"get gives {reason}",
        )
    assert b"no longer known" in cluster.run_command("inspect", "new", expected_exit_code=1).stdout


def test_usage_sums_directories_and_keeps_keys_as_text(shared_cluster):
    sizes = {b"u/a/1": 100, b"u/a/x/2": 200, b"u/\xff\n/3": 400_000, b"u/4": 0, b"uv": 7}
    for key, size in sizes.items():
        shared_cluster.set_value(key, random.Random(1).randbytes(size))

    def read_usage(*arguments):
        usage = json.loads(shared_cluster.run_command("usage", "--json", *arguments).stdout)
        return [(row["prefix"], row["logical_bytes"]) for row in usage["prefixes"]]

    # One member counts each group, and it may get a commit after the others.
    expected = [
        ({"base64": base64.b64encode(b"u/\xff\n/").decode()}, 400_000),
        ("u/a/", 300),
        ("u/", 0),
    ]
    wait_until(lambda: read_usage("u/") == expected, "usage has every set")
    assert dict(read_usage("u/a/", "--depth=5")) == {"u/a/": 100, "u/a/x/": 200}
    assert read_usage("u/", "--depth=0") == [("u/", 400_300)]
    rows = parse_tables(shared_cluster.run_command("usage", "u/", "--limit=1").stdout.decode())[0]
    assert [(row["PREFIX"], row["OBJECTS"]) for row in rows] == [
        (r"'u/\xff\x0a/'", "1"),
        ("total", "4"),
    ]


def test_dry_run_lists_the_keys_and_deletes_nothing(shared_cluster):
    for key in b"dry/a", b"dry/\x1b", b"dryer":
        shared_cluster.set_value(key, b"12345")
    result = shared_cluster.run_command("delete", "--prefix", "dry/", "--dry-run")
    assert result.stdout == b"dry/\\x1b\ndry/a\nwould delete 2 keys with 10 B\n"
    result = shared_cluster.run_command("delete", "dryer", "--dry-run")
    assert result.stdout == b"dryer\nwould delete 1 key with 5 B\n"
    assert len(shared_cluster.run_command("list", "dry").stdout.splitlines()) == 3


def test_team_token_sees_only_its_own_keys(teams):
    assert teams.run_command("sales", "set", "sales/report", input=b"123").returncode == 0

    def run_json_command(token_name, *arguments):
        result = teams.run_command(token_name, *arguments, "--json")
        assert result.returncode == 0, result.stderr
        assert token_name == "admin" or b"finance" not in result.stdout
        return json.loads(result.stdout)

    def list_prefixes(token_name):
        return [row["prefix"] for row in run_json_command(token_name, "usage")["prefixes"]]

    wait_until(lambda: list_prefixes("sales") == ["sales/"], "usage has the team's set")
    wait_until(lambda: "finance/" in list_prefixes("admin"), "usage has the other team's set")

    def repeat_get(top, token_name, key):
        while not top.done():
            teams.run_command(token_name, "get", key)

    # A command can take longer than the first interval, as under the thread sanitizer.
    intervals = (f"--interval={min(2**index, 30)}s" for index in itertools.count())

    def read_hot_keys():
        with concurrent.futures.ThreadPoolExecutor() as executor:
            top = executor.submit(run_json_command, "sales", "top", next(intervals))
            other_team = executor.submit(repeat_get, top, "finance", "finance/payroll")
            repeat_get(top, "sales", "sales/report")
            other_team.result()
        return [row["key"] for row in top.result()["keys"]]

    assert wait_until(read_hot_keys, "top has seen a get") == ["sales/report"]
    for arguments in (
        ["usage", "finance/"],
        ["top", "finance/"],
        ["delete", "--dry-run", "--prefix=finance/"],
        ["delete", "--dry-run", "--prefix=shared/"],
    ):
        result = teams.run_command("sales", *arguments)
        assert (result.returncode, result.stdout) == (3, b"")
        assert "may not" in result.stderr


@pytest.mark.parametrize(
    "arguments",
    [
        ["get", "key", "--deadline=0"],
        ["top", "--interval=2m"],
        ["top", "--interval=0"],
        ["usage", "--depth=-1"],
        ["usage", "x" * 1025],
        ["delete", "--dry-run", "--prefix", ""],
    ],
)
def test_invalid_arguments_exit_with_2(shared_cluster, arguments):
    shared_cluster.run_command(*arguments, expected_exit_code=2)
