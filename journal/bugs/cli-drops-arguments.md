# The command line drops `++` and `[]` (open)

Found by an independent tester (a model), operator. `list ++` prints every key, and `reload []` reloads every node.
The probable cause is the syntax of CLI11. It has no attempted fix and no test.
