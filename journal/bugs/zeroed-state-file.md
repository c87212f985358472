# A zero-filled state file stopped the node

**Found by** an independent tester (a model), membership. The node exited with 2 at every start.

**Cause.** Any file without the exact signature counted as that of another program.

**Fix.** A signature that is zeroed or has up to two wrong bytes counts as damage, and the file is replaced. Other binary
contents may be either, so the node runs without the file, leaves it untouched, and reports it. Only text is still refused.

**Cost.** None.

**Test.** `test_node_state_file.py`.
