# A Polars frame with invalid category indices was stored

- **Found by:** the table fuzzer of an independent tester (a model), clients
- **Symptom:** With Polars 1.17, nulls in a nested list of `Categorical` came back as labels.
- **Cause:** Polars exported indices beyond the dictionary, and the codec validated only the buffer sizes.
- **Fix:** Columns with labels are fully validated, and refused if they are invalid.
- **Cost:** One scan of each such column on set.
- **Test:** `test_polars_export_with_an_invalid_category_index_is_refused`
