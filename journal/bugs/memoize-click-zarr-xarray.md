# memoize omitted the context of click, and options of Zarr and xarray

- **Found by:** independent tester (a model), Python.
- **Symptom:** Runs of a command with different parameters shared a result that read `click.get_current_context()` or used `pass_obj`.
  So did processes with another `array.order` in Zarr, or `use_new_combine_kwarg_defaults` or `display_max_rows` in xarray.
- **Cause:** click parses the command line before the call. Zarr was not read, and xarray only for two listed options.
- **Fix:** The key has the contexts' values, and every option that differs from the library's own default, except those for resources.
- **Cost:** A call that reads a context is not stored if that has a file or a connection, or with an `AsyncClient`, whose key can be computed on another thread.
- **Test:** `click_*`, `zarr_option` and `xarray_*option` in `test_python_memoize_inputs.py`.
