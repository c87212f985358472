#!/usr/bin/env python3
"""Fetches public data sets, and writes them as values for `stripecache bench --value-directory`.

The files are DIRECTORY/{tuning,held-out}/{tables,arrays,files}/NAME-INDEX.FORMAT. Each is one range
of consecutive rows, from 1 to 64 MiB. No row repeats within a file. Choose codecs and filters with
the tuning set only. Needs apt-get, npm, NumPy, pandas, PyArrow and SciPy.
"""

import argparse
import gzip
import io
import math
import random
import re
import sqlite3
import subprocess
import tempfile
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from scipy.io import netcdf_file

MIN_VALUE_BYTES = 2**20
MAX_VALUE_BYTES = 2**26
# A table's last value is its largest. The others are spread evenly over the logarithm of the size.
VALUE_COUNT = 10
MAX_RATING_ROW_COUNT = 12_000_000

# An Arrow table or a NumPy array: both have a length and can be sliced.
Rows = Any


class Packages:
    """Downloads and unpacks packages without installing them."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def fetch_debian_package(self, name: str) -> Path:
        """Returns the package's usr directory."""
        return self.fetch_package(name, ["apt-get", "-qq", "download"], "dpkg-deb -x {} .") / "usr"

    def fetch_npm_package(self, name: str) -> Path:
        return self.fetch_package(name, ["npm", "pack", "--silent"], "tar -xf {}") / "package"

    def fetch_package(self, name: str, download_command: list[str], unpack_command: str) -> Path:
        directory = self.directory / name
        if not directory.exists():
            directory.mkdir()
            subprocess.check_output([*download_command, name], cwd=directory)
            (archive,) = directory.iterdir()
            command = [word.format(archive) for word in unpack_command.split()]
            subprocess.check_call(command, cwd=directory)
        return directory


def load_flights(packages: Packages) -> Rows:
    """Three million US flights, from the Bureau of Transportation Statistics."""
    directory = packages.fetch_npm_package("vega-datasets@3.3.1")
    return pyarrow.parquet.read_table(directory / "data/flights-3m.parquet")


def query_database(directory: Path, query: str) -> Rows:
    with closing(sqlite3.connect(next(directory.rglob("*.sqlite")))) as connection:
        return pa.Table.from_pandas(pd.read_sql(query, connection))


def load_gene_annotations(packages: Packages) -> Rows:
    """Human genes and their biological processes, from NCBI through Bioconductor."""
    return query_database(
        packages.fetch_debian_package("r-bioc-org.hs.eg.db"),
        "SELECT CAST(gene_id AS INTEGER) AS gene_id, symbol, go_id, evidence "
        "FROM go_bp_all JOIN genes USING (_id) JOIN gene_info USING (_id) ORDER BY go_bp_all.rowid",
    )


def load_ontology_terms(packages: Packages) -> Rows:
    """The descendants of each biological process, from the Gene Ontology Consortium."""
    return query_database(
        packages.fetch_debian_package("r-bioc-go.db"),
        "SELECT edge._id AS ancestor, go_id, term FROM go_bp_offspring AS edge "
        "JOIN go_term ON go_term._id = edge._offspring_id ORDER BY edge.rowid",
    )


def load_ip_ranges(packages: Packages) -> Rows:
    """The country of each IPv6 range, from the IPFire Location database."""
    path = packages.fetch_debian_package("tor-geoipdb") / "share/tor/geoip6"
    names = ["first", "last", "country"]
    return pa.Table.from_pandas(pd.read_csv(path, comment="#", names=names, na_filter=False))


def load_chess_ratings(packages: Packages) -> Rows:
    """Each player's rating in each period, from FIDE's lists through Scid."""
    path = packages.fetch_debian_package("scid-rating-data") / "share/scid/data/spelling.ssp"
    player: tuple[str, ...] = ("", "")
    years = []
    row_count = 0
    with path.open(encoding="latin-1") as lines:
        for line in lines:
            if match := re.match(r"(\S.*?) #\S+ +(\S+)", line):
                player = match.groups()
            elif match := re.match(r" +%Elo (\d+):([\d?,]+)$", line):
                ratings = [int(text) if text.isdigit() else None for text in match[2].split(",")]
                years.append((*player, int(match[1]), range(len(ratings)), ratings))
                row_count += len(ratings)
            if row_count >= MAX_RATING_ROW_COUNT:
                break
    frame = pd.DataFrame(years, columns=["name", "federation", "year", "period", "rating"])
    frame = frame.explode(["period", "rating"], ignore_index=True)
    return pa.Table.from_pandas(frame.astype({"period": "int64", "rating": "float64"}))


def read_grids(packages: Packages, file_name: str) -> Any:
    """Returns the variables of one of NOAA's sample files for Ferret."""
    directory = packages.fetch_debian_package("ferret-datasets") / "share/ferret-vis/data"
    with netcdf_file(directory / file_name, mmap=False) as file:
        return dict(file.variables)


def convert_byte_order(array: Rows) -> Rows:
    return array.astype(array.dtype.newbyteorder("="))


def flatten_grids(variables: Any, names: list[str]) -> Rows:
    """Returns a row for each grid point that has a value, with its coordinates."""
    first = variables[names[0]]
    axes = np.meshgrid(*(variables[name].data for name in first.dimensions), indexing="ij")
    columns = dict(zip(first.dimensions, axes, strict=True))
    columns |= {name: variables[name].data for name in names}
    is_present = first.data != first.missing_value
    return pa.table({name: convert_byte_order(grid[is_present]) for name, grid in columns.items()})


def load_winds(packages: Packages) -> Rows:
    """Monthly surface winds, from the US Navy's Fleet Numerical Oceanography Center."""
    return flatten_grids(read_grids(packages, "monthly_navy_winds.cdf"), ["UWND", "VWND"])


def load_ocean_climate(packages: Packages) -> Rows:
    """Temperature and salinity by depth, from Levitus's climatology."""
    return flatten_grids(read_grids(packages, "levitus_climatology.cdf"), ["TEMP", "SALT"])


def load_elevations(packages: Packages) -> Rows:
    """NOAA's ETOPO5 relief grid, as float32."""
    return convert_byte_order(read_grids(packages, "etopo5.cdf")["ROSE"].data)


def load_ocean_temperatures(packages: Packages) -> Rows:
    """Monthly grids of NOAA's World Ocean Atlas, as float32."""
    grids = convert_byte_order(read_grids(packages, "ocean_atlas_subset.nc")["TEMP"].data)
    return grids.reshape(-1, *grids.shape[2:])


def load_geoid(packages: Packages) -> Rows:
    """The EGM96 geoid heights of NGA and NASA, as float32."""
    path = packages.fetch_debian_package("proj-data") / "share/proj/egm96_15.gtx"
    return convert_byte_order(np.fromfile(path, ">f4", offset=40).reshape(721, 1440))


def load_fashion_images(packages: Packages) -> Rows:
    """Zalando's Fashion-MNIST, scaled to float32 from 0 to 1 as a model's input is."""
    directory = packages.fetch_debian_package("dataset-fashion-mnist")
    contents = gzip.decompress(next(directory.rglob("train-images-*.gz")).read_bytes())
    return np.frombuffer(contents, np.uint8, offset=16).reshape(-1, 28, 28) / np.float32(255)


def load_dictionary(packages: Packages) -> Rows:
    """The nouns of Princeton's WordNet, as text."""
    path = packages.fetch_debian_package("wordnet-base") / "share/wordnet/data.noun"
    return np.fromfile(path, np.uint8)


def write_arrow(table: Rows, file: io.BytesIO) -> None:
    # `take` drops the buffers that a slice shares with the other rows.
    with pa.ipc.new_file(file, table.schema) as writer:
        writer.write_table(table.take(np.arange(len(table))).combine_chunks())


WRITERS: dict[str, Callable[[Rows, io.BytesIO], object]] = {
    "arrow": write_arrow,
    "npy": lambda array, file: np.save(file, array),
    "csv": pyarrow.csv.write_csv,
    "parquet": pyarrow.parquet.write_table,
    "jsonl": lambda table, file: table.to_pandas().to_json(file, orient="records", lines=True),
    "txt": lambda array, file: file.write(array.tobytes()),
}


@dataclass
class DataSet:
    name: str
    load_rows: Callable[[Packages], Rows]
    formats: list[str]


DATA_SETS = {
    "tuning": [
        DataSet("flights", load_flights, ["arrow", "csv", "parquet"]),
        DataSet("gene-annotations", load_gene_annotations, ["arrow"]),
        DataSet("winds", load_winds, ["arrow"]),
        DataSet("fashion-images", load_fashion_images, ["npy"]),
        DataSet("elevations", load_elevations, ["npy"]),
        DataSet("dictionary", load_dictionary, ["txt"]),
    ],
    "held-out": [
        DataSet("chess-ratings", load_chess_ratings, ["arrow", "parquet"]),
        DataSet("ontology-terms", load_ontology_terms, ["arrow", "jsonl"]),
        DataSet("ocean-climate", load_ocean_climate, ["arrow"]),
        DataSet("ip-ranges", load_ip_ranges, ["csv"]),
        DataSet("ocean-temperatures", load_ocean_temperatures, ["npy"]),
        DataSet("geoid", load_geoid, ["npy"]),
    ],
}


def encode_range(rows: Rows, file_format: str, position: float, max_size_bytes: float) -> bytes:
    """Returns about the longest range that fits, or all rows. `position` is from 0 to 1."""
    row_count = max(len(rows) // 1000, 1)
    attempt_count = 0
    while True:
        start = int(position * (len(rows) - row_count))
        file = io.BytesIO()
        WRITERS[file_format](rows[start : start + row_count], file)
        value = file.getvalue()
        attempt_count += 1
        ratio = max_size_bytes / len(value)
        if ratio >= 1 and (ratio < 1.01 or attempt_count >= 4 or row_count == len(rows)):
            return value
        row_count = min(math.floor(row_count * ratio * 0.999), len(rows))


def write_values(name: str, rows: Rows, file_format: str, output_directory: Path) -> None:
    directory = output_directory / {"arrow": "tables", "npy": "arrays"}.get(file_format, "files")
    directory.mkdir(parents=True, exist_ok=True)
    generator = random.Random(name)
    for index in range(VALUE_COUNT):
        exponent = min((index + generator.uniform(0.2, 0.8)) / (VALUE_COUNT - 1), 1)
        size_bytes = MIN_VALUE_BYTES * (MAX_VALUE_BYTES / MIN_VALUE_BYTES) ** exponent
        value = encode_range(rows, file_format, generator.random(), size_bytes)
        (directory / f"{name}-{index}.{file_format}").write_bytes(value)
        if len(value) < 0.9 * size_bytes:
            break
    print(f"{directory}: {index + 1} values of {name}, up to {len(value) / 2**20:.1f} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    output_directory = parser.parse_args().directory
    with tempfile.TemporaryDirectory(prefix="stripecache-data-") as download_directory:
        packages = Packages(Path(download_directory))
        for purpose, data_sets in DATA_SETS.items():
            for data_set in data_sets:
                rows = data_set.load_rows(packages)
                for file_format in data_set.formats:
                    write_values(data_set.name, rows, file_format, output_directory / purpose)


if __name__ == "__main__":
    main()
