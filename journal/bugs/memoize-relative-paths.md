# memoize shared the results of relative paths between directories

- **Found by:** independent tester (a model), Python.
- **Symptom:** `polars.read_csv("rates.csv")` returned the rows of another directory's file. So did PyArrow, DuckDB, fsspec, `glob` and `os.listdir`.
- **Cause:** Only Python's `open` of a relative path made the working directory a condition.
- **Fix:** Listings are observed too. Native reads have no audit event, so the directory also counts if the code can access files,
  and a string or a Polars plan in its key can name an entry of that directory.
- **Rejected:** Counting the directory for every reader. Processes in different directories would replace each other's results for absolute paths and URLs.
- **Regression:** A tester found that `f"{ROOT}/{day}.csv"`, patterns and templates matched local files. A suffix or a leading wildcard
  now counts only if the key has no absolute path or URL.
- **Later finds:** The path `.`, paths in query files, and the readers of an ignored connection count too. So does a quoted `*.parquet` beside an absolute path.
- **Second regression:** Every quoted string of an opened data file was matched as a path, which took 30 to 43 s for 300 to 400 JSON files. Only files that can be SQL with a path count now.
  The first test for that missed a comma join and a comment after `from`, which the next tester found.
- **Observation:** Strings cannot tell `f"{day}.csv"` from `os.path.join(ROOT, f"{day}.csv")`, so inotify now reports the files that are opened below the directory.
  For entries that it cannot watch, a suffix counts again. The user's `exists` and `stat` calls, subprocesses, readers of other packages and the directories of workers count too.
- **Next tester:** Files that Python had opened were disregarded, but fsspec makes a relative path absolute first. They count now, also behind a link, and so does `os.path.join(ROOT, name)` in `ROOT` itself. Absolute paths in a plan, after `~` or `file://`,
  or joined from two strings added the condition, and no longer do.
- **Rejected:** Redirecting `open` in the relocation tables of all loaded libraries would be exact, but an error there crashes the user's process. It was not built.
- **Open:** Native code, `os.stat` or `os.access` that finds no file causes no event. Neither does a file behind a link, a mount or the first 256 directories, which is missed if the key has no part of its first component.
  Counting every such directory would stop all sharing between two checkouts with a virtual environment.
- **Cost:** A column name that equals an entry also adds the condition, and so does `name.split(".")` beside a reader: exempting it could share the result of a directory scan. A computation that can access files lists the working directory.
  The watch took 10 ms in this repository and 108 ms in a conda prefix (one run each, loaded machine). Another process's read below the directory also adds the condition:
  inotify does not name the process, which can be a worker of the call.
- **Test:** `test_relative_path_is_shared_only_in_one_directory`, `test_call_without_a_relative_path_is_shared_between_directories`, `test_strings_in_data_files_are_not_relative_paths`.
  `test_composed_relative_path_beside_a_url_is_shared_only_in_one_directory`, whose `unwatched_without_a_literal` is expected to fail,
  as are `test_missing_file_at_a_relative_path_is_shared_only_in_one_directory` and `test_read_of_another_process_does_not_prevent_sharing_between_directories`.
- **Closed:** The watch and the string rules are deleted. [Each file is now a condition](../memoize-file-inputs.md), and those three tests pass.
