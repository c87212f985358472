# A command reported no effect if it could not print

- **Found by:** independent tester (a model), operator's tools.
- **Symptom:** With a full output device, `delete --prefix` deleted every key and exited with 3, which means that the write had no effect.
- **Cause:** It returned the error of its output. So did `init`, `drain`, `shutdown` and `upgrade finalize`.
- **Fix:** They exit with 4, and say that the command has had an effect.
  A second tester found that any command aborted if standard error was full too, because `fmt::print` throws. That failure is now ignored.
- **Cost:** None.
- **Test:** `test_full_output_device_is_not_reported_as_a_delete_without_effect` and `test_full_error_device_does_not_change_the_exit_code`.
