# A method of a frame beside a DuckDB query put every global frame in the key

- **Found by:** independent tester (a model), Python. A regression since 0.3.0.
- **Symptom:** With `.apply`, `.values` or `max()` after a literal query, a script with another global frame computed each result again.
- **Cause:** Each name of a relation's method counted as SQL of unknown text, whatever its receiver.
- **Fix:** Built-in functions never count. The methods count only if the code references a relation, or does more with a new one than fetch or discard it.
- **Cost:** Code that keeps a relation in a variable still gets all global tables for such a method.
- **Test:** `test_global_that_no_query_reads_does_not_prevent_sharing`, `test_unknown_text_in_a_method_of_any_relation_counts_all_tables`.
