# A temporarily lost value was reported as replaced

**Found by** an independent tester (a model), history.

**Symptom.** With more than m holders paused, `get_range(..., version=v)` raised `VersionChangedError` for the current version.

**Cause.** `GetRangesAsync` turned every miss into `kConflict`.

**Fix.** A `lost` miss stays a miss. Two callers had relied on never seeing one: a column read would have decoded an unfilled
buffer, and now returns the default; an open file raises `DataLostError`.

**Cost.** None.

**Test.** `test_range_of_a_temporarily_lost_version_is_a_miss`.
