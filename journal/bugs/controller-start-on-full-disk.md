# The controller could not start on a full disk

- **Found by:** independent tester (a model), membership.
- **Symptom:** It exited with 2 at every start, so restarted nodes got no map.
- **Cause:** It rewrote its state file to check the path.
- **Fix:** It does so only if there is no state yet. Later write errors are logged and counted, as for a running controller.
- **Cost:** An unwritable directory with an existing state is reported by the log and the alert, not by the exit code.
- **Test:** `test_controller_state_file.py`.
