# A pytz time at the end of year 9999 raised OverflowError

- **Found by:** independent tester (a model), clients, as a lead
- **Symptom:** `set_object` did not raise `TypeError`, so `allow_pickle` had no effect.
- **Cause:** The check for a normalized time converts it to UTC, where it is in year 10000.
- **Fix:** The overflow becomes a `TypeError`.
- **Cost:** None.
- **Test:** `test_pytz_time_outside_the_range_of_utc_is_refused`
