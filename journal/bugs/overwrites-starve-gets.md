# Overwrites starved gets when holders could not keep every chunk

**Found by** an independent tester (a model), client, as a lead.

**Symptom.** On nodes of 375 MB, two of three gets of 64 MB at 100 Mbit/s were still running after 45 s and 35 restarts.

**Cause.** Overwritten chunks may take 1/64 of a node's memory, and went to whichever key was overwritten first. Each holder
chose differently, so no get kept k chunks. Repeated reads also carried no reader id, so their chunks stayed for 10 s after the get.

**Fix.** A reader id rises with the get's start time. At the limit, a holder unpins the chunks of younger gets. All holders see
the same order, so the oldest get finishes. Clock skew between clients only changes who waits.

**Failed attempt.** With age alone, the script still starved: a get's own abandoned version kept the room on some holders. Among
the chunks of one get, the one that it requested last now wins. A get that waited for its buffer also took a new id.

**Cost.** At the limit, an overwrite scans up to 8,192 entries. Clients of earlier releases count as the youngest.

**Test.** `LinkSchedulerTest.OverwritesStarveNoGetWhenHoldersCannotKeepEveryChunk`.
