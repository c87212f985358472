"""The commands that explain a slow get, a miss and the use of memory."""

import random
import re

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
