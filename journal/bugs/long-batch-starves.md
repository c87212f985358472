# A batch starved behind shorter ones

**Found by** an independent tester (a model), client.

**Symptom.** A `get_many` of 12 values neither returned nor timed out while other threads repeated batches of 8.

**Cause.** `AdmissionQueue` ordered calls by their index in their batch, so new batches always passed the tail of a longer one.
Reading the queue showed a second case: 1,024 single calls that kept the capacity full starved every batch.

**Fix.** A call's position is its index plus the round of the latest admitted call, so batches take turns. When the capacity
is full, batches get up to three of its calls.

**Cost.** A new short batch now alternates with a running long one instead of preceding all of it.

**Tests.** `AdmissionQueueTest`.
