# Objects with an incomplete pickled state shared keys

- **Found by:** independent tester (a model), Python.
- **Symptom:** Each filter of a PyArrow union dataset got the result of the first. So did business offsets with another `calendar`, and Arrow times that differ in nanoseconds.
  The `fold` of a `Timestamp`, `keys_sorted` of a map type and the dtype metadata of an array were omitted too.
- **Cause:** Their `__reduce__` omits those parts.
- **Fix:** Each has its own description.
- **Cost:** None known.
- **Test:** `filtered_union_dataset`, `fold_of_a_timestamp`, `sorted_keys_of_a_map_type`, `metadata_of_an_array`, `weekmask_of_a_calendar` and `nanoseconds_of_an_arrow_scalar` in `test_python_memoize_inputs.py`.
