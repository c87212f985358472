"""Lays out the buffers of one value at aligned offsets, without copying them."""

from typing import Any

ALIGNMENT_BYTES = 64


def get_padding_size(offset: int) -> int:
    return -offset % ALIGNMENT_BYTES


class AlignedParts:
    def __init__(self) -> None:
        self.parts: list[memoryview] = []
        self.size = 0

    def append_region(self, *buffers: Any) -> int:
        """Appends `buffers`, then padding up to the next aligned offset. Returns their offset."""
        offset = self.size
        views = [memoryview(buffer) for buffer in buffers]
        end = offset + sum(view.nbytes for view in views)
        padding = memoryview(bytes(get_padding_size(end)))
        self.parts += [view for view in (*views, padding) if view.nbytes]
        self.size = end + padding.nbytes
        return offset

    def add_region(self, *buffers: Any) -> list[int]:
        """Like append_region, but returns a location for get_region: the offset and the size."""
        return [self.append_region(*buffers), sum(memoryview(buffer).nbytes for buffer in buffers)]


def get_region(regions: memoryview, location: list[int]) -> memoryview:
    offset, size = location
    if offset + size > len(regions):
        raise ValueError(f"the region at {offset} of {size} bytes ends after the value")
    return regions[offset : offset + size]
