# A pytz time came back with another date

- **Found by:** independent tester (a model), clients
- **Symptom:** A time that was not normalized came back as the same instant with another local time.
- **Cause:** The decoder derives the offset from the instant. pytz has no public way to build the original.
- **Fix:** Such a time is refused.
- **Cost:** Two zone conversions for each stored pytz scalar.
- **Test:** `test_pytz_time_is_refused_unless_it_is_normalized`
