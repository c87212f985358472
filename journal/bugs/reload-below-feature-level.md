# A reload to a release below the feature level passed its trial

**Found by** an independent tester (a model), operator's tools. After `upgrade finalize`, a node reloaded to 0.2.0 and served, while
the controller rejected it.

**Cause.** The trial builds an empty node, which knows no cluster.

**Fix.** A trial prints its highest level, and the running node compares that with its map. Releases 0.3.0 and 0.2 print
none, and are told apart by the result that only the first writes.

**Cost.** None.

**Test.** `test_reload_to_a_program_below_the_feature_level_fails`.
