# An option without a value took the next argument

**Found by:** an independent tester (a model), clients.

**Symptom:** `delete --prefix= --timeout=5s` used `--timeout=5s` as the prefix and exited with 0.

**Cause:** CLI11 treats `--name=` like `--name`, for every option.

**Fix:** The program rejects such an argument before it parses.

**Cost:** None.

**Test:** the `--prefix=` case of the usage errors in `test_cli.py`.
