# memoize shared results of outside DuckDB objects

- **Found by:** independent tester (a model), Python objects.
- **Symptom:** A result that depended on a table or macro of the default connection was stored if the function
  also created something of that name, or the name had a space or was a keyword.
- **Cause:** Regular expressions guessed which objects the SQL used and which it created.
- **Fix:** The catalog is read before the call, and any object of the user prevents storing. The objects'
  names are also in the key, because one can hide the variable or built-in function that a stored result came
  from.
- **Rejected:** Allowing objects that the call replaced: it may have read them first.
- **Cost:** A function that leaves objects in the default connection is stored only while that is empty. Each
  call that uses this connection reads its catalog, a hit too.
- **Test:** `UNSTORED_CASES` and `test_duckdb_object_that_hides_an_input_prevents_a_hit` in
  `test_python_memoize_inputs.py`.
