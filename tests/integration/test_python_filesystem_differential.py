"""Seeded operations on the cache and on a local directory give the same rows, or an error."""

import contextlib
import itertools
import shutil
from pathlib import Path
from random import Random

import numpy as np
import pandas as pd
import pytest

from stripecache import DataLostError, RefusedError

fsspec = pytest.importorskip("fsspec")
dask_dataframe = pytest.importorskip("dask.dataframe")
duckdb = pytest.importorskip("duckdb")
pa = pytest.importorskip("pyarrow")
parquet = pytest.importorskip("pyarrow.parquet")
zarr = pytest.importorskip("zarr")

# As a pattern, each of the first three also matches the fourth.
NAMES = ["run[1]", "run?", "run*", "run1", "a b+c", "größe 100%", "x#y&z", "it's"]
STEP_COUNT = 30
DAY_COUNT = 3
ARRAY_OPTIONS = {"shape": (6,), "chunks": (2,), "dtype": "i8"}


def quote_text(text):
    return "'" + text.replace("'", "''") + "'"


class Storage:
    """`root` is a path of `filesystem`, and `url` is the same for the libraries that need one."""

    def __init__(self, filesystem, root, url, connection):
        self.filesystem, self.root, self.url, self.connection = filesystem, root, url, connection

    def write_with_pandas(self, name, rows, behavior):
        options = {"partition_cols": ["day"], "existing_data_behavior": behavior}
        rows.to_parquet(f"{self.url}/{name}", **options)

    def write_with_pyarrow(self, name, rows, behavior):
        parquet.write_to_dataset(
            pa.Table.from_pandas(rows, preserve_index=False),
            f"{self.root}/{name}",
            ["day"],
            filesystem=self.filesystem,
            existing_data_behavior=behavior,
        )

    def write_with_duckdb(self, name, rows, mode):
        self.connection.register("new_rows", rows)
        target = quote_text(f"{self.url}/{name}/")
        self.connection.execute(
            f"copy new_rows to {target} (format parquet, partition_by day, {mode})"
        )

    def write_with_dask(self, name, rows, overwrite):
        first_id = rows["id"].iloc[0]
        dask_dataframe.from_pandas(rows, npartitions=2).to_parquet(
            f"{self.url}/{name}",
            partition_on=["day"],
            write_index=False,
            overwrite=overwrite,
            name_function=lambda index: f"{first_id}-{index}.parquet",
            compute_kwargs={"scheduler": "sync"},
        )

    def write_text(self, name, rows, library):
        url = f"{self.url}/{name}/rows.csv.gz"
        self.filesystem.makedirs(f"{self.root}/{name}", exist_ok=True)
        if library == "pandas":
            rows.to_csv(url, index=False)
        else:
            self.connection.register("new_rows", rows)
            self.connection.execute(f"copy new_rows to {quote_text(url)} (compression gzip)")

    def write_array(self, name, start, values, mode):
        array = zarr.open_array(f"{self.url}/{name}", mode=mode, **ARRAY_OPTIONS)
        array[start : start + len(values)] = values

    def read_rows(self, name, reader):
        url = f"{self.url}/{name}"
        if reader == "zarr":
            return zarr.open_array(url, mode="r")[:].tolist()
        if reader == "pandas csv":
            frame = pd.read_csv(f"{url}/rows.csv.gz")
        elif reader == "pandas":
            frame = pd.read_parquet(url)
        elif reader == "pyarrow":
            frame = parquet.read_table(
                f"{self.root}/{name}", filesystem=self.filesystem
            ).to_pandas()
        elif reader == "dask":
            frame = dask_dataframe.read_parquet(url).compute(scheduler="sync")
        else:
            is_text = reader == "duckdb csv"
            pattern = "*.csv.gz" if is_text else "*/*.parquet"
            source = quote_text(f"{url.replace('*', '[*]')}/{pattern}")
            # DuckDB infers no compression for a path that has a question mark.
            source = f"read_csv({source}, compression = 'gzip')" if is_text else source
            frame = self.connection.execute(f"from {source}").df()
        return sorted(zip(frame["id"], frame["day"].astype(int), strict=True))


class LocalStorage(Storage):
    """Has no special characters in its names, for which the libraries would need escapes."""

    def delete_dataset(self, name):
        shutil.rmtree(Path(self.root, name), ignore_errors=True)

    def copy_dataset(self, source, target, method):
        function = shutil.move if method == "mv" else shutil.copytree
        function(Path(self.root, source), Path(self.root, target))


class CacheStorage(Storage):
    def delete_dataset(self, name):
        if self.filesystem.lexists(f"{self.root}/{name}"):
            self.filesystem.rm(f"{self.root}/{name}", recursive=True)

    def copy_dataset(self, source, target, method):
        paths = f"{self.root}/{source}", f"{self.root}/{target}"
        getattr(self.filesystem, method)(*paths, recursive=True)


READERS = {
    "table": ["pandas", "pyarrow", "duckdb", "dask"],
    "text": ["pandas csv", "duckdb csv"],
    "array": ["zarr"],
}
TABLE_WRITERS = [
    *itertools.product(
        ["write_with_pandas", "write_with_pyarrow"], ["overwrite_or_ignore", "delete_matching"]
    ),
    *itertools.product(["write_with_duckdb"], ["append", "overwrite"]),
    *itertools.product(["write_with_dask"], [False, True]),
]


class Scenario:
    def __init__(self, seed, cache, local):
        self.random, self.cache, self.local = Random(seed), cache, local
        self.names = self.random.sample(NAMES[:3], 2) + [NAMES[3], self.random.choice(NAMES[4:])]
        self.existing_paths, self.ids = set(), itertools.count(1)

    def get_local_path(self, path):
        kind, name = path.split("/")
        return f"{kind}/{NAMES.index(name)}"

    def apply_to_both(self, method, path, *arguments):
        getattr(self.cache, method)(path, *arguments)
        getattr(self.local, method)(self.get_local_path(path), *arguments)

    def make_rows(self, day_count):
        days = self.random.sample(range(DAY_COUNT), day_count) * 2
        return pd.DataFrame({"id": [next(self.ids) for _ in days], "day": days})

    def write_dataset(self, path):
        rows = self.make_rows(self.random.randint(1, DAY_COUNT))
        if path.startswith("table"):
            # Dask takes * for a placeholder of the partition's number.
            writers = [x for x in TABLE_WRITERS if "*" not in path or "dask" not in x[0]]
            method, mode = self.random.choice(writers)
            self.apply_to_both(method, path, rows, mode)
        elif path.startswith("text"):
            library = "duckdb" if "*" in path else self.random.choice(["pandas", "duckdb"])
            self.apply_to_both("write_text", path, rows, library)
        else:
            values = np.array([self.random.choice([0, next(self.ids)])] * 2)
            start, mode = self.random.randrange(5), self.random.choice("aaw")
            self.apply_to_both("write_array", path, start, values, mode)
        self.existing_paths.add(path)

    def delete_dataset(self, path):
        self.apply_to_both("delete_dataset", path)
        self.existing_paths.discard(path)

    def copy_dataset(self, source, target):
        self.delete_dataset(target)
        method = self.random.choice(["cp", "mv"])
        self.cache.copy_dataset(source, target, method)
        self.local.copy_dataset(*map(self.get_local_path, (source, target)), method)
        self.existing_paths.add(target)
        if method == "mv":
            self.existing_paths.remove(source)

    @contextlib.contextmanager
    def refuse_sets(self, accepted_count):
        filesystem_type, indexes = type(self.cache.filesystem), itertools.count()
        set_value = filesystem_type._set_value

        def set_or_refuse(*arguments):
            if next(indexes) >= accepted_count:
                raise RefusedError("injected failure")
            set_value(*arguments)

        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(filesystem_type, "_set_value", set_or_refuse)
            with pytest.raises((RefusedError, duckdb.Error), match="injected failure"):
                yield

    def fail_write(self, path):
        """The local directory keeps the old rows, which the cache must keep too."""
        rows = self.make_rows(1)
        with self.refuse_sets(0):
            if path.startswith("table"):
                self.cache.write_with_pyarrow(path, rows, "delete_matching")
            elif path.startswith("text"):
                self.cache.write_text(path, rows, "duckdb")
            else:
                self.cache.write_array(path, 0, np.array([-1]), "a")

    def fail_copy(self, source, target):
        """The target must raise, and the source must stay."""
        self.delete_dataset(target)
        file_count = len(self.cache.filesystem.find(f"{self.cache.root}/{source}"))
        with self.refuse_sets(self.random.randrange(file_count)):
            self.cache.copy_dataset(source, target, self.random.choice(["cp", "mv"]))
        if file_count > 1:
            self.check_loss(target)
        self.delete_dataset(target)

    def expire_file(self, path):
        key = self.random.choice(self.cache.filesystem.find(f"{self.cache.root}/{path}"))
        value = self.cache.filesystem.cat_file(key)
        self.cache.filesystem.pipe_file(key, value, ttl=1e-9)
        self.check_loss(path)
        self.cache.filesystem.pipe_file(key, value)

    def list_readers(self, path):
        # These two take * for a pattern, and have no escape for it.
        excluded_readers = ["dask", "pandas csv"] if "*" in path else []
        return [x for x in READERS[path.partition("/")[0]] if x not in excluded_readers]

    def check_loss(self, path):
        with pytest.raises((DataLostError, duckdb.Error), match="no longer has"):
            self.cache.read_rows(path, self.random.choice(self.list_readers(path)))

    def check_rows(self, path):
        reader = self.random.choice(self.list_readers(path))
        expected = self.local.read_rows(self.get_local_path(path), reader)
        assert self.cache.read_rows(path, reader) == expected, (path, reader)

    def run_step(self):
        kind = self.random.choice(["table", "table", "text", "array"])
        path, other_path = (f"{kind}/{name}" for name in self.random.sample(self.names, 2))
        actions = [
            lambda: self.copy_dataset(path, other_path),
            lambda: self.copy_dataset(path, other_path),
            lambda: self.fail_copy(path, other_path),
            lambda: self.fail_write(path),
            lambda: self.expire_file(path),
            lambda: self.delete_dataset(path),
        ]
        if path in self.existing_paths and self.random.random() < 0.6:
            self.random.choice(actions)()
        else:
            self.write_dataset(path)
        for name in self.names:
            if f"{kind}/{name}" in self.existing_paths:
                self.check_rows(f"{kind}/{name}")
            else:
                assert not self.cache.filesystem.lexists(f"{self.cache.root}/{kind}/{name}")


@pytest.mark.parametrize("seed", range(3))
def test_cache_has_the_rows_of_a_local_directory(shared_cluster, monkeypatch, tmp_path, seed):
    monkeypatch.setenv("STRIPECACHE_ADDRESS", shared_cluster.address)
    filesystem, root = fsspec.filesystem("stripecache"), f"seed{seed}"
    for kind in READERS:
        (tmp_path / kind).mkdir()
    with duckdb.connect(config={"threads": 2}) as connection:
        connection.register_filesystem(filesystem)
        cache = CacheStorage(filesystem, root, f"stripecache://{root}", connection)
        local = LocalStorage(fsspec.filesystem("file"), str(tmp_path), str(tmp_path), connection)
        scenario = Scenario(seed, cache, local)
        for _ in range(STEP_COUNT):
            scenario.run_step()
