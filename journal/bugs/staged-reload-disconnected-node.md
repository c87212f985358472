# A staged reload continued with a wrong node secret or controller address

**Found by:** an independent tester (a model), reload.

**Symptom:** A wrong secret disconnected seven nodes before the command stopped, naming none. With a wrong
`controllers`, it reloaded all nodes and exited with 0.

**Cause:** A node counted as healthy because it answered the command, which uses neither setting.

**Fix:** A reloaded node reports whether half of a sample of its peers, and a leading controller that knows
it, have answered. The controller's diagnoses were not used: they take 8 s to appear, and their absence proves
nothing.

**Cost:** `NodeProcessState` gains two appended fields. A node that reaches the controller only through a
relay stops the command.

**Test:** `test_setting_that_disconnects_a_node_stops_the_reload`.
