# A command reported no effect if it could not print

- **Found by:** independent tester (a model), operator's tools.
- **Symptom:** With a full output device, `delete --prefix` deleted every key and exited with 3, which means that the write had no effect.
- **Cause:** It returned the error of its output. So did `init`, `drain`, `shutdown` and `upgrade finalize`.
- **Fix:** They exit with 4, and say that the command has had an effect.
- **Cost:** None.
- **Test:** `test_full_output_device_is_not_reported_as_a_delete_without_effect`.
