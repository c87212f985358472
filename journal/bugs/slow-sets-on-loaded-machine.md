# Two checks were too slow on a loaded machine (not reproduced)

**Found by** review of the documents.

**A cache full of small keys.** A script fills seven nodes of 256 MB with 440,000 values of 100 B to 10 kB, and requires every set to take
under 2 s. On a machine with a load average of about 70 on 32 cores, it passed: no set failed, and the slowest, of 64 MiB, took 1.6 s. That time is
the eviction of about 26,000 small objects for each set, and a compaction. It grows with the load, so a fixed limit can be exceeded without a stall.

**A link of 10 Gbit/s and 30 ms.** The benchmark's own limit of 120 s ended the run. It had completed 878 sets, and no call had failed or
reached its timeout. It was not repeated.

Neither shows a call that fails while it makes progress, so nothing was changed.
