"""The behavior that DuckDB, PyArrow, Dask and Zarr expect beyond the interface of fsspec."""
