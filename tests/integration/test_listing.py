"""The start key, limit and delimiter of each interface, and the number of listings of a call."""

import asyncio
import json
import uuid

import pandas as pd
import pytest

import stripecache

from harness import wait_until

NAMES = ["a", "b/", "b/1", "b/2/x", "b0", "c//d", "é/1"]


@pytest.fixture
def client(shared_cluster):
    with stripecache.Client(shared_cluster.address, timeout=120) as client:
        yield client


@pytest.fixture
def prefix(client):
    prefix = f"{uuid.uuid4().hex}/"
    client.set_many({prefix + name: name.encode() for name in [*NAMES, "deleted/1"]})
    client.delete(f"{prefix}deleted/1")
    return prefix


@pytest.fixture
def filesystem(shared_cluster, monkeypatch):
    monkeypatch.setenv("STRIPECACHE_ADDRESS", shared_cluster.address)
    return pytest.importorskip("fsspec").filesystem("stripecache")


@pytest.mark.parametrize(
    ("start_after", "limit", "delimiter", "expected"),
    [
        ("", None, "", NAMES),
        ("b/1", 2, "", ["b/2/x", "b0"]),
        ("", None, "/", ["a", "b/", "b0", "c/", "é/"]),
        ("b", 2, "/", ["b/", "b0"]),
        ("b/1", None, "/", ["b0", "c/", "é/"]),
        ("b0", None, "//", ["c//", "é/1"]),
        ("ê", 1, "", []),
    ],
)
def test_interfaces_agree(shared_cluster, client, prefix, start_after, limit, delimiter, expected):
    expected = [prefix + name for name in expected]
    options = {"start_after": prefix + start_after, "limit": limit, "delimiter": delimiter}
    assert client.list_keys(prefix, **options) == expected
    assert client.list_keys(prefix.encode(), **options) == [key.encode() for key in expected]

    async def list_asynchronously():
        async with stripecache.AsyncClient(shared_cluster.address) as async_client:
            return await async_client.list_keys(prefix, **options)

    assert asyncio.run(list_asynchronously()) == expected
    arguments = ["--start-after", prefix + start_after, "--delimiter", delimiter]
    arguments += ["--limit", str(limit)] if limit else []
    output = shared_cluster.run_command("list", prefix, *arguments).stdout
    assert output.decode().splitlines() == expected


@pytest.mark.parametrize("limit", [1, 2, 5, 2**70])
def test_pages_continue_where_the_previous_one_ended(client, prefix, limit):
    pages = [client.list_page(prefix, limit=limit, delimiter="/")]
    while start_after := pages[-1].next_start_after:
        pages.append(client.list_page(prefix, start_after=start_after, limit=limit, delimiter="/"))
    assert len(pages) == -(-5 // limit)
    common_prefixes = [name for page in pages for name in page.common_prefixes]
    assert common_prefixes == [prefix + name for name in ("b/", "c/", "é/")]
    infos = {prefix + name: client.stat(prefix + name) for name in ("a", "b0")}
    assert [listed for page in pages for listed in page.objects] == [
        stripecache.ListedObject(key, info.size, info.version, info.creation_time)
        for key, info in infos.items()
    ]


def test_expired_value_is_neither_an_object_nor_a_common_prefix(client, prefix):
    client.set_many({f"{prefix}x": b"", f"{prefix}x/1": b""}, ttl=1e-6)
    assert client.list_page(f"{prefix}x", delimiter="/") == stripecache.ListPage([], [], None)


@pytest.mark.parametrize(
    ("name", "value", "error"),
    [
        ("limit", 0, ValueError),
        ("limit", -1, ValueError),
        ("limit", 1.5, TypeError),
        ("limit", True, TypeError),
        ("start_after", None, TypeError),
        ("start_after", "x" * 1025, ValueError),
        ("delimiter", 47, TypeError),
        ("delimiter", "x" * 1025, ValueError),
    ],
)
def test_invalid_option_is_named(client, name, value, error):
    with pytest.raises(error, match=name):
        client.list_keys("prefix", **{name: value})


def test_long_output_has_the_metadata(shared_cluster, client, prefix):
    arguments = ["list", prefix, "--long", "--delimiter=/", "--limit=2"]
    info = client.stat(f"{prefix}a")
    time = f"{info.creation_time:%Y-%m-%dT%H:%M:%SZ}"
    lines = shared_cluster.run_command(*arguments).stdout.decode().splitlines()
    assert [x.split() for x in lines] == [[time, "1", f"{prefix}a"], ["-", "-", f"{prefix}b/"]]
    assert json.loads(shared_cluster.run_command(*arguments, "--json").stdout) == [
        {"key": f"{prefix}a", "size": 1, "version": info.version, "creation_time": time},
        {"common_prefix": f"{prefix}b/"},
    ]
    assert "--limit" in shared_cluster.run_command("list", "--limit=0", expected_exit_code=2).stderr


@pytest.mark.parametrize("name", ["exists", "info", "isdir", "ls", "find", "read_parquet"])
def test_call_on_a_directory_makes_one_listing(filesystem, name):
    pytest.importorskip("pyarrow")
    directory = uuid.uuid4().hex
    frame = pd.DataFrame({"day": [1, 2, 3], "value": [4, 5, 6]})
    frame.to_parquet(f"stripecache://{directory}", partition_cols=["day"])
    filesystem.pipe(f"{directory}/day=0/deleted", b"")
    filesystem.rm(f"{directory}/day=0/deleted")
    call = pd.read_parquet if name == "read_parquet" else getattr(filesystem, name)

    def count_listings():
        counters = filesystem.client._get_native().get_counters
        count = counters().get("list.listing", 0)
        call(f"stripecache://{directory}")
        return counters()["list.listing"] - count

    # A listing that takes 2 s, on a loaded machine, is repeated.
    wait_until(lambda: count_listings() == 1, "the call makes one listing", timeout=30)


def test_second_read_of_a_directory_sees_a_new_file(filesystem):
    parquet = pytest.importorskip("pyarrow.parquet")
    directory = uuid.uuid4().hex
    for count in (1, 2, 3):
        pd.DataFrame({"value": [count]}).to_parquet(f"stripecache://{directory}/{count}.parquet")
        assert len(parquet.read_table(directory, filesystem=filesystem)) == count


def test_ls_has_a_subdirectory_whose_first_key_is_no_path(filesystem):
    directory = uuid.uuid4().hex
    filesystem.client.set_many({f"{directory}/{x}": b"" for x in ("a/", "a/b", "c/", "d//e")})
    assert filesystem.ls(directory, detail=False) == [f"{directory}/a"]
