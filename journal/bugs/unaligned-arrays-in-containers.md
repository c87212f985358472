# Arrays in a list or an object column were unaligned

- **Found by:** independent tester (a model), as a lead
- **Symptom:** Their addresses were not multiples of 64.
- **Cause:** 64 or more vectors are stored without padding, and arrays in JSON cells were plain copies.
- **Fix:** The decoder copies them to aligned offsets. The format is unchanged.
- **Cost:** Decoding 100,000 vectors of 40 bytes took 69 instead of 19 ms, and each needs up to 63 more bytes.
- **Test:** `test_arrays_in_a_container_are_aligned_and_writable`
