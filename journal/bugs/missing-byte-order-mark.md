# A UTF-16 file had no byte order mark

- **Found by:** independent tester (a model), Python.
- **Symptom:** `read_csv` raised for the file that `to_csv(encoding="utf-16")` had written. UTF-32 lacked its mark too.
- **Cause:** `io.TextIOWrapper` writes the mark only to a seekable file.
- **Fix:** A file that is being written is seekable for that constructor. Other callers still get `False`, because they would seek.
- **Cost:** The text wrapper's own `seekable` is true, although its `seek` raises.
- **Test:** `test_text_file_has_its_byte_order_mark`.
