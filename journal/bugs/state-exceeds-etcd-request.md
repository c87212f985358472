# The controller's state could exceed etcd's request limit

**Found by** a developer (a model), from a tester's lead. etcd refuses requests above 1.5 MiB by default. Every save would then fail, and with it `declare-dead`.
These are the encoded sizes, in MiB, of synthetic states with 1,000 nodes and 40-byte ids. The second figure has every group joint, with six chunk sources.
The distinct join epochs accumulate with terms and replacements.

| groups | 1 join epoch | 1,000 | up to 10,000 | about one for each slot |
| --- | --- | --- | --- | --- |
| 1,024 | 0.27, 0.33 | 0.30, 0.38 | 0.44, 0.51 | 0.60, 0.67 |
| 4,096 | 0.44, 0.67 | 0.52, 0.80 | 0.69, 0.99 | 1.76, 2.10 |
| 8,192 | 0.66, 1.12 | 0.80, 1.37 | 0.98, 1.57 | 3.25, 3.94 |
| 16,384 | 1.11, 2.03 | 1.36, 2.50 | 1.56, 2.73 | 6.01, 7.42 |

**Fix.** A larger state goes to several keys under its checksum. One transaction then puts that checksum in the state key, and deletes all other parts.
A reader fetches the parts at the revision of the state key. Smaller states are stored as before.

**Cost.** Release 0.3.0 cannot read a split state. Delete the key before a rollback, and it recovers the map from the nodes.

**Test.** `test_state_above_the_request_limit_is_saved_and_loaded`, on a real etcd.
