# `init` ignored the controller's `parity`, `groups` and `scale-divisor`

- **Found by:** an independent tester (a model), operations. Release 0.3.0 has it too.
- **Symptom:** With `parity = 5` in `controller.conf`, `init --nodes 16` formed a cluster with m = 3. Five failed nodes then cost 5 and 9 of 100 objects.
- **Cause:** The controller used these options only with `--initial-nodes`, and `init` sends its own defaults.
- **Fix:** The controller refuses an `init` that differs from one of its values, unless that value is the default. It cannot apply its own instead, because
  the request does not tell a default from an explicit value. There was no failed attempt.
- **Cost:** Such an `init` must repeat the options.
- **Test:** `test_init_must_repeat_the_cluster_parameters_of_the_controller`.
