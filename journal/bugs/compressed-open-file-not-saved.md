# Closing a compressed fsspec.open(...).open() saved nothing

- **Found by:** independent tester (a model), Python, as a lead.
- **Symptom:** With gzip, bz2, lzma, xz or zip, `close` succeeded, the old value stayed, and only the logger warned.
  A compressed UTF-16 or UTF-32 file from the file system's `open` also lacked its byte order mark.
- **Cause:** fsspec returns the codec's stream, which leaves the file below it to the garbage collector. That counts as an interrupted write.
- **Fix:** Such an `open` replaces the codec in fsspec's registry with one whose stream closes the file. Any other file gets the codec's own stream.
- **Rejected:** Saving a complete stream from the finalizer, which cannot raise a refusal.
- **Cost:** The result is a `BufferedIOBase`, and no longer a `GzipFile`.
- **Test:** `test_close_of_a_compressed_open_file_saves_it_or_raises` and `test_text_file_has_its_byte_order_mark`.
