"""Unmodified analytics tools write, list and read partitioned datasets through the S3 gateway."""

import io
import os
import shutil
import subprocess
import sys

import pytest

from harness import wait_until
from s3_harness import DUMMY_KEYS, create_s3_client, list_names, read_object

pyarrow = pytest.importorskip("pyarrow")
arrow_filesystems = pytest.importorskip("pyarrow.fs")
parquet = pytest.importorskip("pyarrow.parquet")
polars = pytest.importorskip("polars")
duckdb = pytest.importorskip("duckdb")
np = pytest.importorskip("numpy")

# Day 0 has enough rows for a multipart upload of several parts.
DAYS = np.concatenate([np.zeros(1_500_000, np.int32), np.arange(4, dtype=np.int32).repeat(1000)])
TABLE = pyarrow.table({"day": DAYS, "value": np.random.default_rng(0).random(len(DAYS))})
EXPECTED_VALUES = np.sort(TABLE["value"])


class Tool:
    """A `path` is BUCKET/DIRECTORY. `read_values` returns the column "value" in any order."""

    def __init__(self, address, directory):
        self.address = address
        self.directory = directory

    def run_program(self, *command):
        if not shutil.which(command[0]):
            pytest.skip(f"requires {command[0]}")
        environment = os.environ | {"HOME": str(self.directory)}
        result = subprocess.run(
            command, capture_output=True, text=True, env=environment, timeout=600
        )
        if result.returncode != 0:
            raise RuntimeError(result.stderr)

    def write_local_dataset(self):
        parquet.write_to_dataset(TABLE, self.directory / "written", partition_cols=["day"])
        return self.directory / "written"


class Boto3(Tool):
    def write_dataset(self, path):
        bucket, directory = path.split("/")
        source = self.write_local_dataset()
        s3 = create_s3_client(self.address, retries={"mode": "standard"})
        for file in source.rglob("*.parquet"):
            s3.upload_file(str(file), bucket, f"{directory}/{file.relative_to(source)}")

    def read_values(self, path):
        bucket, directory = path.split("/")
        s3 = create_s3_client(self.address)
        keys = [x for x in list_names(s3, bucket, Prefix=f"{directory}/") if not x.endswith("/")]
        files = [io.BytesIO(read_object(s3, bucket, key)) for key in keys]
        return np.concatenate([parquet.read_table(file)["value"] for file in files])


class PyArrow(Tool):
    def create_filesystem(self):
        return arrow_filesystems.S3FileSystem(
            access_key=DUMMY_KEYS[0],
            secret_key=DUMMY_KEYS[1],
            endpoint_override=f"http://{self.address}",
            request_timeout=120,
        )

    def write_dataset(self, path):
        parquet.write_to_dataset(
            TABLE, path, ["day"], self.create_filesystem(), existing_data_behavior="delete_matching"
        )

    def read_values(self, path):
        return parquet.read_table(path, filesystem=self.create_filesystem(), partitioning=None)[
            "value"
        ]


class Polars(Tool):
    def get_options(self):
        return {
            "endpoint_url": f"http://{self.address}",
            "aws_access_key_id": DUMMY_KEYS[0],
            "aws_secret_access_key": DUMMY_KEYS[1],
        }

    def write_dataset(self, path):
        polars.from_arrow(TABLE).write_parquet(
            f"s3://{path}/", partition_by="day", storage_options=self.get_options()
        )

    def read_values(self, path):
        return (
            polars.scan_parquet(f"s3://{path}/", storage_options=self.get_options())
            .select("value")
            .collect()["value"]
        )


class DuckDb(Tool):
    def connect(self):
        # conda-forge builds the extension itself, so it lacks DuckDB's signature.
        settings = {"allow_unsigned_extensions": True, "autoinstall_known_extensions": False}
        connection = duckdb.connect(config=settings | {"threads": 2})
        connection.sql(f"set extension_directory = '{sys.prefix}/duckdb/extensions'; load httpfs")
        connection.sql(
            f"create secret (type s3, key_id '{DUMMY_KEYS[0]}', secret '{DUMMY_KEYS[1]}', "
            f"endpoint '{self.address}', url_style 'path', use_ssl false)"
        )
        connection.register("source", TABLE)
        return connection

    def write_dataset(self, path):
        with self.connect() as connection:
            connection.sql(f"copy source to 's3://{path}' (format parquet, partition_by day)")

    def read_values(self, path):
        with self.connect() as connection:
            return connection.sql(f"select value from 's3://{path}/*/*.parquet'").fetchnumpy()[
                "value"
            ]


class RArrow(Tool):
    def run_statement(self, statement, *arguments):
        script = (
            "library(arrow); paths <- commandArgs(TRUE); s3 <- S3FileSystem$create("
            f"access_key='{DUMMY_KEYS[0]}', secret_key='{DUMMY_KEYS[1]}', request_timeout=120, "
            f"endpoint_override='http://{self.address}'); {statement}"
        )
        self.run_program("Rscript", "-e", script, *arguments)

    def write_dataset(self, path):
        statement = "write_dataset(open_dataset(paths[1]), s3$path(paths[2]), partitioning='day')"
        self.run_statement(statement, self.write_local_dataset(), path)

    def read_values(self, path):
        statement = "write_parquet(as_arrow_table(open_dataset(s3$path(paths[1]))), paths[2])"
        self.run_statement(statement, path, self.directory / "read.parquet")
        return parquet.read_table(self.directory / "read.parquet")["value"]


class Rclone(Tool):
    def synchronize_directory(self, source, target):
        self.run_program(
            *("rclone", "sync", source, target, "--retries=1", "--s3-provider=Other"),
            f"--s3-endpoint=http://{self.address}",
            f"--s3-access-key-id={DUMMY_KEYS[0]}",
            f"--s3-secret-access-key={DUMMY_KEYS[1]}",
            "--s3-upload-cutoff=5M",
        )

    def write_dataset(self, path):
        self.synchronize_directory(self.write_local_dataset(), f":s3:{path}")

    def read_values(self, path):
        self.synchronize_directory(f":s3:{path}", self.directory / "read")
        return parquet.read_table(self.directory / "read")["value"]


@pytest.fixture(params=[Boto3, PyArrow, Polars, DuckDb, RArrow, Rclone], ids=lambda x: x.__name__)
def tool_class(request):
    return request.param


def test_dataset_is_complete_while_nodes_fail(start_cluster, tool_class, tmp_path):
    cluster = start_cluster(s3=True, groups=64)
    tool = tool_class(cluster.s3_address, tmp_path)
    cluster.inject_fault("pause", 1)
    tool.write_dataset("datasets/sales")
    cluster.inject_fault("kill", 2)
    cluster.inject_fault("kill", 3)

    assert np.array_equal(np.sort(tool.read_values("datasets/sales")), EXPECTED_VALUES)
    other_tool = (Polars if tool_class is PyArrow else PyArrow)(cluster.s3_address, tmp_path)
    assert np.array_equal(np.sort(other_tool.read_values("datasets/sales")), EXPECTED_VALUES)


@pytest.mark.parametrize("day", [0, 2])
def test_lost_file_fails_the_read(s3_gateway, s3, shared_cluster, tool_class, tmp_path, day):
    directory = f"{tool_class.__name__}-{day}"
    PyArrow(s3_gateway.address, tmp_path).write_dataset(f"losses/{directory}")
    key = "losses/" + list_names(s3, "losses", Prefix=f"{directory}/day={day}/")[-1]
    shared_cluster.set_value(key, shared_cluster.get_value(key), "--ttl=1ms")
    wait_until(lambda: shared_cluster.get_value(key) is None, "the file expires")

    with pytest.raises(Exception, match="no longer has the file|410"):
        tool_class(s3_gateway.address, tmp_path).read_values(f"losses/{directory}")
