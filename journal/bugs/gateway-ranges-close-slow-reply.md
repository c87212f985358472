# Ranges closed other clients' replies on a healthy cluster

**Found by:** an independent tester (a model), gateway.

**Symptom:** With `--memory 218MiB` and eight clients that read ranges of 2 MiB, 17 of 18 slow `GET`s of an overwritten key were closed.

**Cause:** Each range reserved up to a quarter of the value memory for a decoding that did not happen. Later ranges waited, so
every slow reply freed its buffer, and could not read its version again.

**Fix:** A range reserves the memory for decoding only once it has to decode. The first fix, a second budget, could exceed `--memory`.

**Cost:** See [gateway-above-memory-limit.md](gateway-above-memory-limit.md).

**Test:** `test_ranges_of_a_healthy_value_do_not_end_a_slow_reply`.
