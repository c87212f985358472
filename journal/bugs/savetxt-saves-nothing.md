# numpy.savetxt saved nothing

- **Found by:** independent tester (a model), Python.
- **Symptom:** `savetxt` to a file of mode `wb` returned normally, and the old value stayed.
- **Cause:** It writes a `str`, catches the `TypeError`, and continues with bytes. Any failed `write` discarded the value.
- **Fix:** A rejected `str` discards the value only if it is the last write. It adds no byte, so the other writes give the same file as on disk.
- **Cost:** None.
- **Test:** `test_writer_that_repeats_a_rejected_string_as_bytes_saves_the_file`.
