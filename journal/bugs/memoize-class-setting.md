# The key omitted a scalar that was assigned to a library's class

- **Found by:** a trial of the leads of an independent tester (a model), memoize.
- **Symptom:** Processes with different values of `json.JSONEncoder.key_separator` shared the result of `json.dumps`.
- **Cause:** No initial value was known, and hashing all attributes would make the key depend on which submodules are loaded.
- **Fix:** The module's loader supplies the bytecode of the class body. A public scalar that differs from its literal there counts as
  a library option, unless that module assigns it too, as it would a counter. [Other values](memoize-unobserved-state.md) remain open.
  In a process with 20 libraries, no attribute counted without an assignment by the program.
- **Cost:** With the [search of submodules](memoize-submodule-patch.md), the first search of pandas took 317 ms instead of 177 (one run, loaded machine).
- **Test:** `class_attribute`, `test_class_attribute_counts_only_while_it_differs_from_its_literal` and
  `test_state_that_a_library_assigns_is_no_class_setting` in `test_python_memoize_inputs.py`.
