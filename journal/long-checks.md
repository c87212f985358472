# Results of the long checks

[Testing](../docs/internals/testing.md#long-checks) has the commands. CI does not run them.

The results are from 8-core VMs. The fault checks had 200 nodes at 85% unless stated. None returned stale or wrong bytes.

| check | at `a5c478a` |
| --- | --- |
| simulator, 100,000 seeds from 8,000,000 | All pass, with 75 million calls. |
| mutations | All 40 are detected, 39 of them by a scripted test. |
| models | All 42 configurations give the expected result. The largest has 100 million states. |
| `local`, six runs at 85% and two at 100% | Pass, with 10 million random calls and 13.8 million in all. At 85%, no object is missing. |
| `local`, 1 to 64 MiB on 24 half-full nodes, `--copy-time 12s` | Passes with 110,000 calls. |
| `outage`, two racks for 10 minutes, with writes | Passes with 682,000 calls. Full redundancy is verified 110 s after the heal. |
| `outage --read-only --pause`, two racks for 20 minutes | Passes with 1.0 million calls. |
| `outage --read-only`, three racks for 20 minutes | Passes with 1.0 million calls. In the first 30 s, 45 gets are `unavailable` in groups without a quorum. |
| `outage --read-only --fill 100`, two racks for 20 minutes | Passes with 1.3 million calls and no eviction. |
| `outage --fill 100`, one rack for 10 minutes, with writes | Passes. 13,163 objects are evicted, 1.08 times the 12,209 without the outage. |
| `outage --read-only --pause --fill 100`, 4 of 24 nodes of 48 MB for 25 minutes | Passes since a [later fix](bugs/first-spares-evict-for-heap.md): first spares evict 10.3 MB. |
| `controller` | Passes, also with `--fill 100`. On ten machines, a 5-minute partition between the controller and four of them also costs no object. |
| `restart` | Passes. All nodes exit within 129 s, or 142 s with `--fill 100`, and half of them within 70 s. |
| `reload` | All three variants pass. `stripecache reload` stops at the first node. |
| `stop` | Passes. The nodes exit within 184 s. |

These ran again on a shared 32-core machine:

| check | at `47f1d8b` |
| --- | --- |
| simulator, over 28,000 seeds from 50,000,000 | Two fail: one by [a defect of the checker](simulator-reset-acceptance.md), and one by [a slow rebalance](simulator-slow-rebalance.md). |
| mutations | Scripted tests detect 60 of 61, and [a later test](undetected-mutation.md) the other. |
| `outage` with writes, `controller --read-only`, `restart --read-only`, `reload --signal` and `stop` | Pass. |
