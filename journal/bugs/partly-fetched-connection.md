# A partly fetched DuckDB connection loses rows

- **Found by:** independent tester (a model), clients
- **Symptom:** After `fetchone` or `fetchmany`, the stored table lacks up to 2,047 of the other rows.
- **Cause:** DuckDB 1.5.1 keeps the rest of that chunk where only those methods read it. Its Arrow exports skip it.
- **Failed attempts:**
  - Detecting the chunk. `description` and `rowcount` do not change. After each Arrow export, `fetchone` returns
    `None` or raises, with or without such a chunk. Before the export, it would itself load a chunk.
  - `fetchmany`, `to_arrow_table`, `to_arrow_reader` and `fetch_df_chunk` with size 0. Each returns or raises the same with and without such a chunk.
  - `fetch_df_chunk` leaves the chunk detectable, but consumes the other rows as pandas types.
  - `fetchnumpy`, `df` and `pl` skip the chunk too: each returned 2,952 of 4,999 rows.
  - Building the table from `fetchall`. That drops nanoseconds and union tags, and turns a month into 30 days
    and an infinite date into 9999-12-31. 5 million rows of two columns took 2.0 s instead of 0.24 s (one run).
- **Fix:** Every connection raises `TypeError`, which names `connection.sql(query, params=...)`. That was first rejected because it breaks a documented
  call, but the break is loud and takes one edit, and the loss was silent.
- **Rejected:** Returning the connection from `get_or_compute` with a warning. Its caller expects a table, and on an event loop another task's query can replace the rows.
- **Test:** `test_connection_is_refused_and_keeps_its_rows`
