"""The Python package with a team's own token."""

import asyncio

import pytest
from secured_cluster import PAYROLL

import stripecache


def test_team_accesses_only_its_prefixes(teams):
    assert teams.run_command("write", "set", "shared/rates", input=b"1").returncode == 0
    sales = stripecache.Client(**teams.get_client_options("sales"))
    sales.set("sales/report", PAYROLL)
    assert sales.get("sales/report") == PAYROLL
    assert sales.get("shared/rates") == b"1"
    assert list(sales.list_keys("sales/")) == ["sales/report"]
    for call in [
        lambda: sales.get("finance/payroll"),
        lambda: sales.get_range("finance/payroll", 0, 1),
        lambda: sales.stat("finance/payroll"),
        lambda: sales.set("finance/payroll", b""),
        lambda: sales.set("shared/rates", b""),
        lambda: sales.delete("finance/payroll"),
        lambda: sales.get_or_compute("finance/new", bytes),
        lambda: list(sales.list_keys("finance/")),
        lambda: sales.delete_prefix("f"),
        lambda: sales.delete_prefix("s"),
        lambda: sales.delete_prefix("shared/"),
    ]:
        with pytest.raises(stripecache.AuthenticationError, match=r"'sales' may not .* 'sales/'"):
            call()
    for command in ["token", "list"], ["token", "revoke", "finance"], ["namespace", "create", "a"]:
        assert "requires an admin token" in teams.run_command("sales", *command).stderr
    assert sales.delete_prefix("sales/") == 1
    assert teams.run_command("finance", "get", "finance/payroll").stdout == PAYROLL
    assert teams.run_command("read", "get", "finance/payroll").stdout == PAYROLL
    assert "token 'sales' requests the deletion of the prefix 'sales/'" in teams.read_logs()
    assert "refused: token 'sales' may not" in teams.read_logs()


def test_revocation_ends_open_connections_and_a_rotation_fails_no_call(teams):
    old_token = (teams.directory / "sales").read_text()
    teams.write_tokens(
        "sales", old_token.encode(), teams.create_token("next", "--write=sales/").encode()
    )
    client = stripecache.Client(**teams.get_client_options("sales"))
    client.set("sales/key", PAYROLL)
    teams.run_admin("token", "revoke", "sales")
    assert client.get("sales/key") == PAYROLL
    teams.run_admin("token", "revoke", "next")
    with pytest.raises(stripecache.AuthenticationError, match="revoked"):
        client.get("sales/key")


def memoize_square(client, calls, **options):
    @client.memoize(ignore=["calls"], **options)
    def compute_square(number):
        calls.append(number)
        return number**2

    return compute_square


def test_memoize_uses_the_prefix_of_a_teams_token(teams):
    teams.create_token("viewer", "--read=sales/")
    calls = []
    writer, reader, other, unlimited, file_reader = (
        memoize_square(stripecache.Client(**teams.get_client_options(name)), calls)
        for name in ["sales", "viewer", "finance", "write", "read"]
    )
    assert [writer(2), writer(2), reader(2), reader(3), reader(3), other(2)] == [4, 4, 4, 9, 9, 4]
    assert [unlimited(5), file_reader(5), file_reader(6), file_reader(6)] == [25, 25, 36, 36]
    assert calls == [2, 3, 3, 2, 5, 6, 6]
    assert reader.get_key(2) == writer.get_key(2) == "sales/" + unlimited.get_key(2)
    with pytest.raises(stripecache.AuthenticationError, match="refresh needs"):
        reader.refresh(2)
    assert "refused" not in teams.read_logs()
    with pytest.raises(stripecache.AuthenticationError, match="may not read"):
        memoize_square(
            stripecache.Client(**teams.get_client_options("sales")), calls, prefix="finance/"
        )(2)

    async def call_functions():
        async with stripecache.AsyncClient(**teams.get_client_options("viewer")) as client:
            return await asyncio.gather(*map(memoize_square(client, calls), [2, 7]))

    calls.clear()
    assert asyncio.run(call_functions()) == [4, 49]
    assert calls == [7]


def test_directory_of_a_teams_token_is_a_declared_input(teams, monkeypatch):
    monkeypatch.delenv("STRIPECACHE_ADDRESS", raising=False)
    client, calls = stripecache.Client(**teams.get_client_options("sales")), []
    function = memoize_square(client, calls, inputs="stripecache://shared/")
    for value in b"1", b"2":
        assert teams.run_command("write", "set", "shared/rates", input=value).returncode == 0
        assert [function(2), function(2)] == [4, 4]
    assert calls == [2, 2]


def test_memoize_with_a_token_computes_while_the_cluster_is_unavailable(teams, reserve_address):
    client = stripecache.Client(
        reserve_address(), timeout=0.1, token_file=teams.directory / "sales"
    )
    assert memoize_square(client, [])(3) == 9


def test_file_system_lists_the_directory_of_a_teams_token(teams):
    filesystem = pytest.importorskip("fsspec").filesystem(
        "stripecache", address=teams.address, timeout=120, token_file=teams.directory / "sales"
    )
    filesystem.pipe("sales/a.csv", b"1")
    assert filesystem.isdir("sales") and filesystem.exists("sales")
    assert filesystem.glob("sales/*.csv") == filesystem.find("sales") == ["sales/a.csv"]
    for path in "finance", "finance/payroll":
        with pytest.raises(stripecache.AuthenticationError):
            filesystem.exists(path)
    filesystem.rm("sales", recursive=True)
    assert not filesystem.exists("sales")
