# A masked array came back with another fill value

- **Found by:** independent tester (a model), as a lead
- **Symptom:** The default 999999 of an `int8` array became 63.
- **Cause:** NumPy casts an explicit fill value to the dtype, but not its default.
- **Fix:** The decoder omits a fill value that is the uncast default.
- **Cost:** None.
- **Test:** `test_masked_array_keeps_its_fill_value`
