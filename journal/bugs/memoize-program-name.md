# memoize returned the name of another program

- **Found by:** independent tester (a model), Python.
- **Symptom:** `argparse.ArgumentParser().prog` was that of the process that had stored the result.
- **Cause:** A library's read of `sys.argv[0]` was not recorded, because it usually serves a message.
- **Fix:** If `argparse` or `optparse` reads it, its base name is a condition of the result.
- **Cost:** Programs with different names do not share the results of calls that create a parser.
- **Test:** `program_name` in `test_python_memoize_inputs.py`.
