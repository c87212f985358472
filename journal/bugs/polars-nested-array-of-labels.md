# Polars 1.17 cannot read some nested Arrays of labels (open)

- **Found by:** the table fuzzer of an independent tester (a model), clients
- **Symptom:** A column that nests an `Array` of `Enum` or `Categorical` in another type, written with Polars 1.44,
  can raise `DecodeError` with Polars 1.17. The fuzzer had 15 errors in 3,970 tables, and no wrong value.
- **Cause:** Polars 1.17 lacks the casts. It cannot build a nested `Array` of `Categorical` from Python lists either.
- **Failed attempt:** Casting the Arrow dictionaries to strings before the import fixed none, and broke other columns.
  Refusing the types would break programs that use only later versions.
- **Test:** `test_nested_polars_array_of_categorical_from_a_later_version_is_readable`, expected to fail with 1.17
