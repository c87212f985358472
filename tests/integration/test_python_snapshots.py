"""A snapshot reads complete or raises, through each library and after each fault."""

import asyncio
import os
import pickle
import random
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest

from stripecache import AsyncClient, Client, DataLostError, Error

from harness import Cluster, wait_until
from s3_harness import DUMMY_KEYS, send_request

fsspec = pytest.importorskip("fsspec")
dask_dataframe = pytest.importorskip("dask.dataframe")
duckdb = pytest.importorskip("duckdb")
polars = pytest.importorskip("polars")
arrow_datasets = pytest.importorskip("pyarrow.dataset")
arrow_filesystems = pytest.importorskip("pyarrow.fs")
parquet = pytest.importorskip("pyarrow.parquet")

TIMEOUT = 120
DAY_COUNT, ROW_COUNT = 4, 2000
# Starts a snapshot, writes one of its files, and publishes it at the end of its input.
PARTIAL_WRITER = """
import sys, stripecache
cache = stripecache.Client(sys.argv[1], timeout=120)
with cache.write_snapshot(sys.argv[2]) as url:
    cache.set(f"{url.path}/day=0/0.parquet", b"partial")
    print(url.path, flush=True)
    sys.stdin.read()
"""


def make_frame(number):
    """Each value tells the `number` of its snapshot."""
    values = number * ROW_COUNT + np.arange(ROW_COUNT)
    return pd.DataFrame({"value": values, "day": values % DAY_COUNT})


class Libraries:
    """Each writer takes a frame and a URL. Each reader takes a snapshot, and returns the values."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.polars_options = {
            "endpoint_url": f"http://{cluster.s3_address}",
            "aws_access_key_id": DUMMY_KEYS[0],
            "aws_secret_access_key": DUMMY_KEYS[1],
        }
        self.writers = {
            "pandas": lambda frame, url: frame.to_parquet(url, partition_cols=["day"]),
            "pyarrow s3": lambda frame, url: frame.to_parquet(
                url.path, partition_cols=["day"], filesystem=self.create_s3_filesystem()
            ),
            "polars s3": self.write_with_polars,
            "duckdb": lambda frame, url: self.query_duckdb(
                f"copy frame to '{url}' (format parquet, partition_by day)", frame
            ),
            "dask": lambda frame, url: dask_dataframe.from_pandas(frame, 2).to_parquet(
                url, partition_on=["day"], write_index=False
            ),
        }
        self.readers = {
            "pandas": lambda x: pd.read_parquet(x.url)["value"],
            "pandas filesystem": lambda x: pd.read_parquet(x.url, filesystem=x)["value"],
            "pyarrow": lambda x: arrow_datasets.dataset("/", filesystem=x).to_table()["value"],
            "pyarrow s3": lambda x: parquet.read_table(
                x.url.path, filesystem=self.create_s3_filesystem()
            )["value"],
            "polars s3": lambda x: polars.read_parquet(
                f"{x.s3_url}/**/*.parquet", storage_options=self.polars_options
            )["value"],
            "duckdb": lambda x: self.query_duckdb(f"from '{x.url}/*/*.parquet'")["value"],
            "duckdb filesystem": lambda x: self.query_duckdb(
                f"from '{x.url}/**/*.parquet'", filesystem=x
            )["value"],
            "dask": lambda x: dask_dataframe.read_parquet(x.url)["value"].compute(),
            "dask filesystem": lambda x: dask_dataframe.read_parquet(x.url.path, filesystem=x)[
                "value"
            ].compute(),
        }

    def write_with_polars(self, frame, url):
        """`partition_by` would keep the column in the files, which pandas cannot read."""
        for (day,), part in polars.from_pandas(frame).group_by("day"):
            target = f"{url.s3_url}/day={day}/0.parquet"
            part.drop("day").write_parquet(target, storage_options=self.polars_options)

    def create_s3_filesystem(self):
        return arrow_filesystems.S3FileSystem(
            access_key=DUMMY_KEYS[0],
            secret_key=DUMMY_KEYS[1],
            region="us-east-1",
            endpoint_override=f"http://{self.cluster.s3_address}",
            request_timeout=TIMEOUT,
        )

    def query_duckdb(self, query, frame=None, filesystem=None):
        with duckdb.connect(config={"threads": 2}) as connection:
            options = {"address": self.cluster.address, "timeout": TIMEOUT}
            connection.register_filesystem(
                filesystem or fsspec.filesystem("stripecache", **options)
            )
            if frame is not None:
                connection.register("frame", frame)
            return connection.execute(query).fetchnumpy()

    def read_numbers(self, snapshot):
        """Returns the set of the readers' results: a snapshot's number, or None for a loss."""
        return {self.read_number(name, snapshot) for name in self.readers}

    def read_number(self, name, snapshot):
        try:
            values = np.sort(np.asarray(self.readers[name](snapshot)))
        except Exception as error:
            message = f"{type(error).__name__} {error}"
            assert re.search(r"DataLost|\b410\b", message), f"{name}: {message}"
            return None
        number = int(values[0]) // ROW_COUNT
        assert np.array_equal(values, make_frame(number)["value"]), name
        return number


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("snapshots") / "cluster", nodes=7, s3=True) as cluster:
        yield cluster


@pytest.fixture
def cache(cluster):
    return Client(cluster.address, TIMEOUT)


@pytest.fixture
def name(request):
    return "team/" + "".join(x if x.isalnum() else "-" for x in request.node.name)


def write_files(cache, name, files, **options):
    with cache.write_snapshot(name, **options) as url:
        cache.set_many({url.path + suffix: value for suffix, value in files.items()})
    return url


def list_roots(cache, name):
    return {x.rstrip("/") for x in cache.list_keys(f"{name}.snapshots/files-", delimiter="/")}


def start_partial_writer(exit_stack, cluster, name):
    command = [sys.executable, "-c", PARTIAL_WRITER, cluster.address, name]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    # A stopped process would get SIGHUP if this session's process group became orphaned.
    process = subprocess.Popen(command, text=True, start_new_session=True, **pipes)
    exit_stack.enter_context(process)
    exit_stack.callback(process.kill)
    root = process.stdout.readline().strip()
    assert root, process.stderr.read()
    return process, root


def test_each_library_reads_what_each_one_writes(cluster, cache, name):
    libraries = Libraries(cluster)
    for number, write_frame in enumerate(libraries.writers.values()):
        with cache.write_snapshot(name) as url:
            write_frame(make_frame(number), url)
        assert libraries.read_numbers(cache.open_snapshot(name)) == {number}


def test_url_can_be_the_only_file(cache, name):
    with cache.write_snapshot(name) as url:
        make_frame(1).to_parquet(url)
    snapshot = cache.open_snapshot(name)
    assert pd.read_parquet(snapshot.url).equals(make_frame(1))
    assert pd.read_parquet("", filesystem=snapshot).equals(make_frame(1))


def test_zarr_tells_an_unwritten_chunk_from_a_deleted_one(cache, name):
    zarr = pytest.importorskip("zarr")
    with cache.write_snapshot(name) as url:
        zarr.create_array(url, shape=(4,), chunks=(2,), dtype="i4")[:2] = 7
    array = zarr.open_array(cache.open_snapshot(name).url, mode="r")
    assert list(array[:]) == [7, 7, 0, 0]
    cache.delete(f"{url.path}/c/0")
    with pytest.raises(DataLostError):
        array[:]


def test_file_system_has_the_files_of_the_manifest_and_is_read_only(cluster, cache, name):
    url = write_files(cache, name, {"/a": b"first", "/b/c": b"", "/b/d/e": b"third"})
    cache.set(f"{url.path}/late", b"")
    snapshot = pickle.loads(pickle.dumps(cache.open_snapshot(f"stripecache://{name}/")))
    assert snapshot.find("") == snapshot.glob("**/[ace]") == ["a", "b/c", "b/d/e"]
    assert snapshot.ls(f"{url}/b", detail=False) == [f"{url.path}/b/c", f"{url.path}/b/d"]
    assert snapshot.cat(["a", "b/c"]) == {"a": b"first", "b/c": b""}
    assert snapshot.cat_file("/b/d/e", -3) == b"ird"
    assert snapshot.isdir("b/d") and not snapshot.exists("late")
    for change in snapshot.rm, snapshot.touch, lambda path: snapshot.open(path, "wb"):
        with pytest.raises(PermissionError, match="read-only"):
            change("a")

    filesystem = fsspec.filesystem("stripecache", address=cluster.address, timeout=TIMEOUT)
    assert filesystem.find(url) == snapshot.find(url.path)
    with pytest.raises(FileNotFoundError):
        filesystem.cat_file(f"{url}/late")
    with pytest.raises(ValueError, match="immutable"):
        filesystem.pipe_file(f"{url}/a", b"other")
    assert send_request(cluster.s3_address, "PUT", f"/{url.path}/a", body=b"other")[0] == 400

    cache.set(f"{url.path}/a", b"other")
    assert send_request(cluster.s3_address, "GET", f"/{url.path}/a")[0] == 410
    for read in snapshot.cat_file, filesystem.cat_file, lambda _: cache.open_snapshot(name):
        with pytest.raises(DataLostError, match="overwritten"):
            read(f"{url}/a")


@pytest.mark.parametrize(
    ("files", "message"),
    [({}, "no file"), ({"a": b""}, "one slash"), ({"//a": b""}, "one slash")]
    + [({"": b"", "/a": b""}, "both")],
)
def test_unreadable_layout_is_not_published(cache, name, files, message):
    with pytest.raises(ValueError, match=message):
        write_files(cache, name, files)
    assert not cache.list_keys(name)


@pytest.mark.parametrize("bad_name", ["", "/a", "a/../b", "a*", "day=1", "a.snapshots", "a" * 513])
def test_name_that_a_url_cannot_have_is_rejected(cache, bad_name):
    with pytest.raises(ValueError, match="snapshot name"):
        write_files(cache, bad_name, {"/a": b""})


def test_failed_block_or_lost_file_keeps_the_published_snapshot(cache, name):
    first_url = write_files(cache, name, {"/a": b"first"})
    with pytest.raises(ZeroDivisionError), cache.write_snapshot(name) as url:
        cache.set(f"{url.path}/a", b"second")
        raise ZeroDivisionError
    with pytest.raises(DataLostError, match="expired"), cache.write_snapshot(name) as url:
        cache.set(f"{url.path}/a", b"third")
        cache.set(f"{url.path}/b", b"", ttl=1e-9)
    assert cache.open_snapshot(name).cat("a") == b"first"
    assert list_roots(cache, name) == {first_url.path}


def test_replaced_snapshot_stays_until_the_next_publication(cache, name):
    with pytest.raises(FileNotFoundError):
        cache.open_snapshot(name)
    write_files(cache, name, {"/a": b"first"})
    first = cache.open_snapshot(name)
    urls = [write_files(cache, name, {"/a": b"second"})]
    assert first.cat("a") == b"first"
    urls.append(write_files(cache, name, {"/a": b"third"}))
    assert list_roots(cache, name) == {url.path for url in urls}
    with pytest.raises(DataLostError, match="freed"):
        first.cat("a")
    last_url = write_files(cache, name, {"/a": b""}, keep_previous=False, ttl=1e-9)
    assert list_roots(cache, name) <= {last_url.path}
    with pytest.raises(DataLostError, match="expired"):
        cache.open_snapshot(name)
    cache.delete_snapshot(name)
    assert not cache.list_keys(name)


def test_files_of_a_stopped_writer_are_freed_and_it_cannot_publish(
    cluster, cache, name, exit_stack
):
    writer, root = start_partial_writer(exit_stack, cluster, name)
    writer.send_signal(signal.SIGSTOP)

    def is_freed():
        write_files(cache, name, {"/a": b"complete"})
        return root not in list_roots(cache, name)

    wait_until(is_freed, "a later writer frees the files")
    writer.send_signal(signal.SIGCONT)
    cache.set(f"{root}/day=1/0.parquet", b"written after the others were freed")
    assert "DataLostError" in writer.communicate()[1], writer.returncode
    assert cache.open_snapshot(name).cat("a") == b"complete"


def test_async_client_writes_and_opens_a_snapshot(cluster, name):
    async def write_and_read():
        async with AsyncClient(cluster.address, TIMEOUT) as cache:
            async with cache.write_snapshot(name) as url:
                await cache.set(f"{url.path}/a", b"value")
            value = (await cache.open_snapshot(name)).cat("a")
            await cache.delete_snapshot(name)
            return value, await cache.list_keys(name)

    assert asyncio.run(write_and_read()) == (b"value", [])


def test_memoized_reader_follows_each_publication(cache, name):
    @cache.memoize
    def read_file():
        return cache.open_snapshot(name).cat("a"), os.urandom(8)

    for value in b"first", b"second":
        write_files(cache, name, {"/a": value})
        result = read_file()
        assert result[0] == value and read_file() == result


def test_concurrent_writers_publish_whole_snapshots(cache, name):
    def write_and_read(number):
        write_files(cache, name, {f"/{index}": b"%d" % number for index in range(5)})
        try:
            values = list(cache.open_snapshot(name).cat("*").values())
        except DataLostError as error:
            assert "freed" in str(error)
        else:
            assert values == values[:1] * 5

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_and_read, range(16)))
    assert len(set(cache.open_snapshot(name).cat("*").values())) == 1


class FaultSchedule:
    """Each `run_` method returns the results that are then allowed: numbers, or None for a loss."""

    def __init__(self, cluster, seed, exit_stack):
        self.cluster, self.random, self.exit_stack = cluster, random.Random(seed), exit_stack
        self.cache, self.libraries = Client(cluster.address, TIMEOUT), Libraries(cluster)
        self.number = 0

    def write_frame(self, number, url):
        frame = make_frame(number)
        # Eviction spares small values for a long time.
        frame["padding"] = [self.random.randbytes(500).hex() for _ in range(ROW_COUNT)]
        self.random.choice(list(self.libraries.writers.values()))(frame, url)

    def publish_frame(self):
        self.number += 1
        with self.cache.write_snapshot("team/sales") as url:
            self.write_frame(self.number, url)
        return self.cache.open_snapshot("team/sales")

    def restart_nodes(self):
        for action in "kill", "restart":
            for index in range(7):
                self.cluster.inject_fault(action, index)

        def has_reset_groups():
            try:
                return self.cache.list_keys("team/") == []
            except Error:
                return False

        wait_until(has_reset_groups, "every group is reset")

    def run_killed_writer(self, snapshot):
        start_partial_writer(self.exit_stack, self.cluster, "team/sales")[0].kill()
        return {self.number}

    def run_concurrent_writers(self, snapshot):
        with self.cache.write_snapshot("team/sales") as url:
            self.write_frame(1000, url)
            self.publish_frame()
        return {1000}

    def run_expiry(self, snapshot):
        self.cache.set(self.random.choice(snapshot.find(snapshot.url.path)), b"", ttl=1e-9)
        return {None}

    def run_traceless_loss(self, snapshot):
        self.cache.delete(self.random.choice(snapshot.find(snapshot.url.path)))
        return {None}

    def run_eviction(self, snapshot):
        keys, value = snapshot.find(snapshot.url.path), self.random.randbytes(2_000_000)
        options = {"recompute_cost": 1e7, "compression": "none"}
        for index in range(10_000):
            if not all(map(self.cache.stat, keys)):
                break
            self.cache.set(f"team/other/{index}", value, **options)
        self.cache.delete_prefix("team/other/")
        return {None}

    def run_reset_during_write(self, snapshot):
        with pytest.raises(DataLostError), self.cache.write_snapshot("team/sales") as url:
            self.write_frame(1000, url)
            self.restart_nodes()
            self.cache.set(f"{url.path}/day=9/0.parquet", b"written after the reset")
        return {None}


@pytest.mark.parametrize("seed", range(int(os.environ.get("STRIPECACHE_TEST_SEED_COUNT", "1"))))
def test_snapshot_reads_complete_or_raises_after_faults(start_cluster, exit_stack, seed):
    schedule = FaultSchedule(start_cluster(nodes=7, memory="64MB", s3=True), seed, exit_stack)
    faults = [x for x in vars(FaultSchedule) if x.startswith("run_")]
    for fault in schedule.random.sample(faults, len(faults)):
        snapshot, number = schedule.publish_frame(), schedule.number
        expected = getattr(schedule, fault)(snapshot)
        # A reader that had opened the snapshot before the fault keeps its own version.
        numbers = schedule.libraries.read_numbers(snapshot)
        assert numbers <= ({None} if expected == {None} else {number, None}), fault
        try:
            numbers = schedule.libraries.read_numbers(schedule.cache.open_snapshot("team/sales"))
        except (DataLostError, FileNotFoundError):
            numbers = {None}
        assert numbers == expected, fault
