# The documented repetition of a killed copy nested the dataset

- **Found by:** independent tester (a model), Python.
- **Symptom:** `mv("staging", "sales")` was killed and repeated. That wrote `sales/staging/`, and `sales` still raised. So did `cp` and `put`.
- **Cause:** The manual said to repeat the operation. By fsspec's rule, as on disk, a directory goes inside a target that exists.
  Release 0.3.0 broke that rule for a top-level source, which was [another bug](move-semantics.md).
- **Fix:** The manual says to end the source with `/`. The code is unchanged, because the repetition is the same call as a deliberate move into that directory.
- **Failed attempt:** The first advice kept the target. If that had existed, the files belonged in `sales/staging/`, and the repetition overwrote those of `sales`.
  The manual now says to name the directory that got the files.
- **Tests:** `test_partial_copy_raises_until_it_is_repeated` and `test_partial_copy_into_a_directory_is_repeated_with_the_full_target`.
