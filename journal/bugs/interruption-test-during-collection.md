# The test of interruptions failed if the garbage collector ran

- **Found by:** a developer (a model), in a run after the tests of `memoize`.
- **Symptom:** `test_interruption_at_any_step_leaves_the_key_usable` reported a `KeyboardInterrupt` that the call had not raised.
- **Cause:** The test raised it inside the callback of a weak reference to earlier garbage, where Python discards exceptions.
- **Fix:** The test disables the collector during each call. Its assertions are unchanged.
