"""Named tokens and namespaces on a cluster of real nodes and a controller."""

import json
import signal
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from secured_cluster import PAYROLL, TeamCluster
from supervised_cluster import wait_for_log

from harness import is_listening, wait_until


def test_token_commands(teams):
    token = teams.create_token("operator", "--admin")
    teams.create_token("odd", "--read", "[a,b]", "--read", "", "--write", "line\n")
    listing = json.loads(teams.run_admin("token", "list", "--json"))
    assert [entry["name"] for entry in listing] == ["finance", "odd", "operator", "sales"]
    assert (listing[1]["read"], listing[1]["write"]) == (["[a,b]", ""], ["line\\x0a"])
    assert teams.run_command("operator", "token", "revoke", "odd").returncode == 0
    assert "token 'operator' requests the revocation of the token 'odd'" in teams.read_logs()
    for arguments, expected_message in [
        (["create", "sales", "--read", "a"], "already exists"),
        (["create", "a b"], "without a space"),
        (["create", "long", "--read", "p" * 1025], "exceeds the limit of 1024"),
        (["create", "many", *[f"--read={index}" for index in range(65)]], "limit of 64"),
        (["revoke", "odd"], "there is no token 'odd'"),
    ]:
        result = teams.run_command("admin", "token", *arguments)
        assert (result.returncode, result.stdout) == (2, b"")
        assert expected_message in result.stderr
    state_paths = [teams.directory / "state", *teams.directory.glob("*.access")]
    assert {stat.S_IMODE(path.stat().st_mode) for path in state_paths} == {0o600}
    client_key = token.removeprefix("stripecache_")[:64]
    assert client_key not in teams.read_logs() + teams.run_admin("token", "list")
    assert not any(bytes.fromhex(client_key) in path.read_bytes() for path in state_paths)


def test_namespace_commands(teams):
    teams.run_admin("namespace", "create", "sales/", "--quota=2GB", "--reserve=1GB")
    teams.run_admin("namespace", "create", "finance/")
    teams.run_admin("namespace", "update", "sales/", "--quota=3GB")
    teams.run_admin("namespace", "delete", "finance/")
    for arguments, expected_message in [
        (["create", "sales/"], "already exists"),
        (["create", ""], "empty"),
        (["update", "sales/"], "needs --quota or --reserve"),
        (["update", "sales/", "--reserve=4GB"], "exceeds the quota"),
        (["update", "finance/", "--quota=1GB"], "there is no namespace"),
        (["delete", "finance/"], "there is no namespace"),
    ]:
        result = teams.run_command("admin", "namespace", *arguments)
        assert result.returncode == 2
        assert expected_message in result.stderr
    [entry] = json.loads(teams.run_admin("namespace", "list", "--json"))
    expected = {"prefix": "sales/", "quota_bytes": 3 * 10**9, "reserve_bytes": 10**9}
    assert {name: entry[name] for name in expected} == expected
    assert teams.run_command("finance", "get", "finance/payroll").stdout == PAYROLL


def test_concurrent_creations_work_at_once(teams):
    def create_and_use(name):
        teams.create_token(name, f"--write={name}/")
        return teams.run_command(name, "set", f"{name}/key", input=b"").returncode

    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(create_and_use, [f"team-{index}" for index in range(32)])) == {0}


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGKILL])
def test_nodes_keep_the_tokens_without_a_controller_and_correct_its_store(teams, signal_number):
    def run_get(name, key):
        seeds = ",".join(teams.node_addresses)
        return teams.run_command(name, "get", key, f"--address={seeds}", "--timeout=120s")

    state_path = teams.directory / "state"
    wait_until(lambda: b"sales/" in state_path.read_bytes(), "the store has the tokens")
    old_state = state_path.read_bytes()
    teams.run_admin("token", "revoke", "sales")
    teams.create_token("audit", "--read=finance/")
    teams.kill_daemon(teams.address)
    for address in teams.node_addresses:
        node = teams.daemons[address]
        if signal_number == signal.SIGHUP:
            node.send_signal(signal_number)
        else:
            path = teams.directory / f"stripecache-node-{address}.membership.access"
            wait_until(lambda path=path: b"audit" in path.read_bytes(), "the node has saved them")
            teams.kill_daemon(address)
            node = teams.restart_daemon(address)
        wait_for_log(node.log_path, "has moved")
    assert run_get("audit", "finance/payroll").stdout == PAYROLL
    assert "may not read" in run_get("audit", "sales/key").stderr
    assert "revoked" in run_get("sales", "sales/key").stderr
    for state in old_state, b"":
        state_path.write_bytes(state)
        teams.restart_daemon(teams.address)
        wait_until(lambda: teams.run_command("admin", "status").returncode == 0, "it leads")
        assert teams.list_names() == ["audit", "finance"]
        assert "revoked" in run_get("sales", "sales/key").stderr
        teams.kill_daemon(teams.address)


def test_gateway_enforces_named_tokens(teams, start_daemon, reserve_address):
    address = reserve_address()
    options = f"--address={teams.address}", f"--token-file={teams.directory / 'write'}"
    start_daemon("gateway", f"--listen={address}", "--require-token", *options)
    wait_until(lambda: is_listening(address), "the gateway listens")
    token = (teams.directory / "sales").read_text().strip()
    sales = redis.Redis.from_url(f"redis://:{token}@{address}")
    sales.set("sales/key", b"own")
    teams.run_command("write", "set", "shared/rates", input=b"1")
    assert sales.mget("sales/key", "shared/rates") == [b"own", b"1"]
    assert sorted(sales.keys()) == sorted(sales.scan_iter()) == [b"sales/key", b"shared/rates"]
    assert sales.keys("f*") == sales.keys("*payroll") == []
    commands = [
        "GET",
        "STRLEN",
        "TYPE",
        "TTL",
        "PTTL",
        "GETRANGE {} 0 1",
        "SET {} x",
        "SETEX {} 9 x",
    ]
    commands += [
        "PSETEX {} 9 x",
        *(f"{name} sales/key" for name in ["MGET", "EXISTS", "DEL", "UNLINK"]),
    ]
    for command in commands:
        words = (command if "{}" in command else command + " {}").format("finance/payroll").split()
        with pytest.raises(redis.exceptions.NoPermissionError, match="'sales' may not"):
            sales.execute_command(*words)
    assert sales.get("sales/key") == b"own"

    def is_locked_out(client):
        try:
            client.get("sales/key")
        except redis.exceptions.AuthenticationError:
            return True
        return False

    assert is_locked_out(redis.Redis.from_url(f"redis://{address}"))
    teams.run_admin("token", "revoke", "sales")
    wait_until(lambda: is_locked_out(sales), "the open connection has lost its token")
    with pytest.raises(redis.RedisError, match="WRONGPASS|not one of"):
        redis.Redis.from_url(f"redis://:{token}@{address}").ping()


def test_standby_controller_loads_the_tokens_from_etcd(
    tmp_path, start_daemon, reserve_address, start_etcd
):
    etcd, standby_address = start_etcd(), reserve_address()
    teams = TeamCluster(tmp_path, start_daemon, reserve_address, f"--etcd={etcd.url}")
    teams.create_token("finance", "--write=finance/")
    teams.create_token("sales", "--write=sales/")
    teams.run_admin("token", "revoke", "sales")
    arguments = f"--listen={standby_address}", f"--etcd={etcd.url}", *teams.token_options
    start_daemon("controller", *arguments)

    def is_accepted(name):
        arguments = f"--address={standby_address}", f"--token-file={tmp_path / name}"
        return teams.run_command(None, "get", f"{name}/key", *arguments).returncode == 1

    wait_until(
        lambda: is_accepted("finance") and not is_accepted("sales"), "it has loaded the state"
    )
