# Without a controller, a shutdown could not stop a restarted node

**Found by:** an independent tester (a model), operator.

**Symptom:** A node that had restarted after SIGKILL rejected the request and kept running.

**Cause:** The request named the incarnation in the map, and the node also required a map of its own.

**Fix:** The command asks each node for its incarnation, and a node without a map accepts the request.

**Cost:** A node without a map cannot check the cluster id, so it trusts the admin token alone.

**Test:** `test_node_that_restarted_without_a_controller_is_stopped`.
