"""Tokens on a cluster of real nodes and a controller."""

import functools
import json
import secrets
import struct

import pytest
import wire_client as wire
from secured_cluster import INIT, ROLE_OPTIONS, SecuredCluster

from harness import fetch_http, is_listening, wait_until

LIST = 27
UNAUTHENTICATED = 6
DRAIN, DECLARE_DEAD, FORM_CLUSTER, HEARTBEAT, CONFIGURE, DROP = 65, 66, 67, 80, 82, 115


@pytest.fixture
def cluster(tmp_path, start_daemon, reserve_address):
    cluster = SecuredCluster(tmp_path, start_daemon, reserve_address)
    yield cluster
    logs = "".join(daemon.read_log() for daemon in cluster.daemons.values())
    assert not [name for name, token in cluster.tokens.items() if token.decode() in logs]


def test_node_and_controller_reject_missing_wrong_and_insufficient_tokens(cluster):
    node, controller = cluster.node_addresses[0], cluster.address
    for address, token_name, message_type, expected_error in [
        (node, None, wire.GET_MAP, "presented none"),
        (node, "wrong", wire.GET_MAP, "does not accept"),
        (node, "read", wire.RESERVE, "requires a write token"),
        (node, "read", wire.UPLOAD, "requires a write token"),
        (node, "read", wire.COMMIT, "requires a write token"),
        (node, "admin", CONFIGURE, "requires the node secret"),
        (node, "admin", DROP, "requires the node secret"),
        (controller, None, wire.GET_MAP, "presented none"),
        (controller, "wrong", wire.GET_MAP, "does not accept"),
        (controller, "write", DRAIN, "requires an admin token"),
        (controller, "write", DECLARE_DEAD, "requires an admin token"),
        (controller, "write", FORM_CLUSTER, "requires an admin token"),
        (controller, "admin", HEARTBEAT, "requires the node secret"),
    ]:
        with pytest.raises(wire.WireError, match=expected_error) as error:
            wire.call_server(address, message_type, token=cluster.tokens.get(token_name))
        assert error.value.code == UNAUTHENTICATED


@pytest.mark.parametrize(
    "flags", [b"\1", b"\0\0\1\1"], ids=["invalidates_leases", "removes_losses"]
)
def test_listing_of_a_prefix_delete_requires_a_write_token(cluster, monkeypatch, flags):
    call_server = functools.partial(wire.call_server, token=cluster.tokens["read"])
    monkeypatch.setattr(wire, "call_server", call_server)

    def is_rejected():
        """A member first checks the header, which it can reject until it has the configuration."""
        cluster_id, _, (group, *_) = wire.fetch_map(cluster.address)
        member = group.members[0]
        header = struct.pack("<QQI", cluster_id, member.incarnation, group.index) + group.epoch
        with pytest.raises(wire.WireError) as error:
            call_server(member.address, LIST, header + wire.encode_string(b"") * 2 + flags)
        return "requires a write token" in str(error.value)

    wait_until(is_rejected, "the member rejects the token")


def test_commands_name_the_missing_permission_and_change_nothing(cluster):
    for token_name, arguments, expected_error in [
        (None, ["get", "key"], "presented none"),
        (None, ["status"], "presented none"),
        ("wrong", ["get", "key"], "does not accept"),
        ("read", ["set", "key"], "requires a write token"),
        ("read", ["delete", "key"], "requires a write token"),
        ("write", ["drain", cluster.node_addresses[0]], "requires an admin token"),
        ("admin", INIT, "already exists"),
    ]:
        result = cluster.run_command(token_name, *arguments, input=b"new")
        assert result.returncode not in (0, 1)
        assert expected_error in result.stderr
        assert result.stdout == b""
    assert cluster.run_command("read", "get", "key").stdout == b"old"
    assert cluster.run_command("read", "status").returncode == 0
    result = cluster.run_command("admin", "drain", "--cancel", cluster.node_addresses[0])
    assert result.returncode == 0


def test_node_without_the_node_secret_cannot_join(cluster):
    for options, expected_error in [
        ([], "presented none"),
        ([f"--node-secret-file={cluster.directory / 'wrong'}"], "does not accept"),
        ([f"--node-secret-file={cluster.directory / 'admin'}"], "requires the node secret"),
    ]:
        node = cluster.daemons[cluster.start_node(*options)]
        wait_until(lambda n=node, e=expected_error: e in n.read_log(), "the node logs the cause")
    assert len(json.loads(cluster.run_command("read", "status", "--json").stdout)["nodes"]) == 3


def test_rotation_of_all_tokens_fails_no_call(cluster):
    def set_and_count_accepting_daemons(token):
        result = cluster.set_value("client", b"rotated")
        assert result.returncode == 0, result.stderr
        return cluster.count_accepting_daemons(token)

    new_tokens = {role: secrets.token_hex(16).encode() for role in ROLE_OPTIONS}
    cluster.write_tokens("client", cluster.tokens["write"])
    for role, token in new_tokens.items():
        cluster.write_tokens(role, cluster.tokens[role], token)
    wait_until(lambda: set_and_count_accepting_daemons(new_tokens["node"]) == 4, "tokens load")
    cluster.write_tokens("client", new_tokens["write"])
    for role, token in new_tokens.items():
        cluster.write_tokens(role, token)
    wait_until(lambda: set_and_count_accepting_daemons(cluster.tokens["node"]) == 0, "tokens end")

    cluster.start_node(*cluster.token_options)
    wait_until(
        lambda: cluster.run_command("read", "status", "--json").stdout.count(b'"up"') == 4,
        "all nodes are up with the new secret",
    )
    assert cluster.run_command("read", "get", "key").stdout == b"rotated"


def test_quotes_and_comments_are_not_part_of_a_token(cluster):
    token = cluster.tokens["read"]
    for line in [b"%s # analysts", b'"%s"', b"'%s'\t# until 'May'"]:
        cluster.write_tokens("client", line % token)
        assert cluster.run_command("client", "get", "key").stdout == b"old"


def test_invalid_token_file_is_reported_and_does_not_delay_other_revocations(cluster):
    metrics_address = cluster.reserve_address()
    cluster.start_node(f"--metrics-listen={metrics_address}", *cluster.token_options)
    wait_until(lambda: is_listening(metrics_address), "the node serves metrics")
    assert cluster.list_token_warnings() == []

    cluster.write_tokens("read", b"# revoked")
    cluster.write_tokens("write", cluster.tokens["wrong"])
    wait_until(lambda: cluster.count_accepting_daemons(cluster.tokens["write"]) == 0, "it ends")
    [warning] = wait_until(cluster.list_token_warnings, "status warns")
    assert f"{cluster.directory / 'read'} has 0 tokens" in warning
    assert "\nstripecache_token_file_invalid 1\n" in fetch_http(metrics_address, "/metrics")[1]

    cluster.write_tokens("read", secrets.token_hex(16).encode())
    wait_until(lambda: cluster.count_accepting_daemons(cluster.tokens["read"]) == 0, "it ends")
    assert cluster.list_token_warnings() == []


def test_status_warns_while_the_token_file_of_a_gateway_is_invalid(cluster):
    address, path = cluster.reserve_address(), cluster.directory / "gateway"
    cluster.write_tokens("gateway", cluster.tokens["read"])
    gateway = cluster.start_daemon(
        "gateway",
        f"--listen={address}",
        f"--address={cluster.address}",
        f"--token-file={path}",
        f"--read-token-file={path}",
    )
    wait_until(lambda: "is listening" in gateway.read_log(), "the gateway has started")
    cluster.write_tokens("gateway", b"# revoked")
    [warning] = wait_until(cluster.list_token_warnings, "status warns")
    assert f"gateway '{address} on " in warning and f"{path} has 0 tokens" in warning

    cluster.write_tokens("gateway", cluster.tokens["read"])
    wait_until(lambda: not cluster.list_token_warnings(), "the warning ends")
