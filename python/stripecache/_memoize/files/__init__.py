"""The files that a memoized call reads, as a condition of its result."""
