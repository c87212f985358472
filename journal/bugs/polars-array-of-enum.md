# A Polars Array of Enum was stored but unreadable

- **Found by:** independent tester (a model), clients
- **Symptom:** The get raised `DecodeError` if the writer or the reader had Polars 1.17.
- **Cause:** The decoder cast `Array(Categorical)` to `Array(Enum)`, which Polars rejects.
- **Fix:** It casts through strings.
- **Cost:** One more copy of such a column.
- **Test:** `test_polars_array_of_enum_round_trips`, with Polars 1.17
