# A business calendar came back as Monday to Friday

- **Found by:** independent tester (a model), clients
- **Symptom:** After a round trip, `shift` gave other dates.
- **Cause:** pandas ignores the `calendar` argument when it compares offsets.
- **Fix:** A frequency whose calendar has holidays or another week mask is refused.
- **Cost:** Such frames need `allow_pickle` or an index without `freq`.
- **Test:** `test_frequency_with_a_custom_calendar_is_refused`
