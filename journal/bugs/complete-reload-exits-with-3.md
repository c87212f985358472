# A complete `reload` exited with 3 if it could not print its last line

- **Found by:** an independent tester (a model), as a lead.
- **Cause:** The line was written as progress, whose failure means that the reload has stopped.
- **Fix:** It is a confirmation, as in the other commands, so the exit code is 4.
- **Test:** `test_complete_reload_that_cannot_print_its_last_line_has_exit_code_4`.
