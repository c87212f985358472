"""Values in which each 8-byte word depends on its offset and on the id of its set."""

from pathlib import Path

import numpy
from numpy.typing import NDArray

MIN_SIZE, MAX_SIZE = 1_000_000, 64_000_000
BLOCK_SIZE = 2**18
# The lowest bit of an id selects the mask. The second makes a value compressible.
MASKS = (2**64 - 1, 2**16 - 1)
Bytes = NDArray[numpy.uint8]


def write_pattern(path: Path, seed: int) -> None:
    path.write_bytes(numpy.random.default_rng(seed).bytes(MAX_SIZE + 16))


class ValueGenerator:
    def __init__(self, pattern_path: Path) -> None:
        self.pattern = numpy.asarray(numpy.memmap(pattern_path, numpy.uint64, mode="r"))

    def generate_bytes(self, value_id: int, offset: int, length: int) -> Bytes:
        pattern = self.pattern[offset // 8 : (offset + length + 7) // 8]
        words = pattern & numpy.uint64(MASKS[value_id % 2])
        words ^= numpy.uint64(value_id)
        return words.view(numpy.uint8)[offset % 8 :][:length]

    def identify_value(self, data: Bytes, offset: int) -> tuple[int | None, bool]:
        """Returns the id in the first whole word, and whether all of `data` has that id."""
        if len(data) < 32:
            return None, True
        word = int.from_bytes(data[-offset % 8 :][:8].tobytes(), "little")
        for mask in MASKS:
            value_id = word ^ (int(self.pattern[(offset + 7) // 8]) & mask)
            if self._matches_value(data, offset, value_id):
                return value_id, True
        return None, False

    def _matches_value(self, data: Bytes, offset: int, value_id: int) -> bool:
        for start in range(0, len(data), BLOCK_SIZE):
            block = data[start : start + BLOCK_SIZE]
            expected = self.generate_bytes(value_id, offset + start, len(block))
            if not numpy.array_equal(block, expected):
                return False
        return True
