"""Counts the bytes that a Polars scan of 2 of 200 Parquet columns moves through the S3 gateway.

Run it with Polars, PyArrow and NumPy installed, in a network namespace of its own:

    sudo unshare --net sh -c 'ip link set lo up; python3 benchmarks/s3_column_scan.py'

The columns have random floats. A ratio is to the stored bytes of the two columns.
"""

import io
import re
import subprocess

import numpy as np
import polars as pl
import pyarrow.parquet
from runner import format_number, format_table, start_cluster

COLUMN_COUNT = 200
SELECTED_COLUMNS = ["17", "150"]


def count_gateway_bytes(address: str, pid: int) -> "np.ndarray[tuple[int], np.dtype[np.int64]]":
    """Returns what the gateway's open connections sent to clients, and received from nodes."""
    sockets = subprocess.check_output(
        ["ss", "--tcp", "--info", "--processes", "--oneline", "--numeric"], text=True
    )
    counts = np.zeros(2, np.int64)
    for line in sockets.splitlines():
        is_to_node = line.split()[3] != address
        match = re.search(r"bytes_received:(\d+)" if is_to_node else r"bytes_acked:(\d+)", line)
        if match and f"pid={pid}," in line:
            counts[int(is_to_node)] += int(match[1])
    return counts


def main() -> None:
    rows = []
    with start_cluster("--s3") as cluster:
        gateway = cluster.read_description()["s3_gateway"]
        options = {
            "endpoint": f"http://{gateway['address']}",
            "access_key_id": "a",
            "secret_access_key": "b",
        }
        for row_count in (10_000, 40_000, 160_000, 600_000):
            values = np.random.default_rng(row_count).random((row_count, COLUMN_COUNT))
            frame = pl.DataFrame(values, schema=list(map(str, range(COLUMN_COUNT))))
            file, url = io.BytesIO(), f"s3://benchmark/{row_count}.parquet"
            frame.write_parquet(file)
            frame.write_parquet(url, storage_options=options)
            metadata = pyarrow.parquet.read_metadata(file)
            column_bytes = sum(
                metadata.row_group(group).column(int(name)).total_compressed_size
                for group in range(metadata.num_row_groups)
                for name in SELECTED_COLUMNS
            )
            counts = count_gateway_bytes(gateway["address"], gateway["pid"])
            result = (
                pl.scan_parquet(url, storage_options=options).select(SELECTED_COLUMNS).collect()
            )
            counts = count_gateway_bytes(gateway["address"], gateway["pid"]) - counts
            assert result.equals(frame.select(SELECTED_COLUMNS))
            sizes = [len(file.getvalue()) / 1e6, column_bytes / 1e3, metadata.serialized_size / 1e3]
            rows.append(list(map(format_number, [*sizes, *counts / column_bytes])))
    print(
        format_table(["file, MB", "columns, kB", "footer, kB", "to Polars", "from the nodes"], rows)
    )


if __name__ == "__main__":
    main()
