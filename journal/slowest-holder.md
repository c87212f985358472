# Waiting for the slowest holder

## Question

On [separate machines](where-the-time-goes.md), a typical get takes 3.4 times its limit while its host is 70% idle. Does it wait for its slowest holder, for the window, or for TCP? One machine cannot
answer that, because its nodes share their cores and have no round trip. The smallest cluster with the same load on each machine has 20 nodes and 24 hosts.
