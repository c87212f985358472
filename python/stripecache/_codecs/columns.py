"""Selection of a table's columns, and the buffer that receives only their bytes."""

import mmap
from collections.abc import Hashable, Iterable, Sequence

Columns = list[Hashable]
ByteRanges = Sequence[Sequence[int]]  # The start and the end of each range.


class ColumnError(ValueError):
    """The value does not have the requested columns."""


def find_columns(labels: Iterable[Hashable], columns: Columns) -> list[int]:
    """Returns the indexes in `labels` of each of `columns`. A label may occur more than once."""
    indexes: dict[Hashable, list[int]] = {column: [] for column in columns}
    for index, label in enumerate(labels):
        if label in indexes:
            indexes[label].append(index)
    if missing := [column for column in columns if not indexes[column]]:
        raise ColumnError(f"the stored table has no columns {missing!r}")
    return [index for column in columns for index in indexes[column]]


class SparseBuffer:
    """Has the size of a whole value, but occupies memory only for the ranges that are written."""

    def __init__(self, size: int, prefix: memoryview) -> None:
        self.data = memoryview(mmap.mmap(-1, max(size, 1), mmap.MAP_PRIVATE))[:size]
        self.data[: len(prefix)] = prefix
        self.prefix_size = len(prefix)

    def prepare_ranges(self, ranges: ByteRanges) -> list[tuple[int, memoryview]]:
        """Returns the offset and the destination of each part that the caller must now read."""
        merged: list[list[int]] = [[0, self.prefix_size]]
        for start, end in sorted(map(tuple, ranges)):
            if start <= merged[-1][1]:
                merged[-1][1] = max(merged[-1][1], end)
            else:
                merged.append([start, end])
        merged[0][0], self.prefix_size = self.prefix_size, merged[0][1]
        return [(start, view) for start, end in merged if (view := self.data[start:end])]
