# Polars 1.17 returned a frame that panicked when it was read

- **Found by:** independent tester (a model), clients
- **Symptom:** `List(Struct(Array(Enum)))` had the right schema, so it counted as a hit, but `to_list` panicked.
- **Cause:** Polars 1.17 casts and imports some nested Arrays of labels to invalid columns, without an error.
- **Fix:** With a Polars that has no `Categories`, the decoder reads such a column once, and a panic is a `DecodeError`.
- **Failed attempt:** Validating with `to_arrow` also refused frames that release 0.3.0 returned with the right rows.
- **Cost:** A conversion of each such column to Python objects, with those versions only.
- **Test:** `test_polars_reader_returns_no_frame_that_panics`, with Polars 1.17
