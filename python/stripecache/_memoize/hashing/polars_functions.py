"""Finds the Python functions that a serialized Polars plan has pickled, mostly only by name."""

import io
import pickletools
import re
import sys

from stripecache._memoize.hashing.hash_descriptions import PICKLE_HEADER_PATTERN
from stripecache._memoize.hashing.packages import STANDARD_LIBRARY, identify_module

# MessagePack can store a pickle as an array of integers, with a prefix for each byte from 0x80.
ENCODED_HEADER_PATTERN = re.compile(rb"\xcc\x80[\x04\x05]\xcc\x95")
ENCODED_BYTE_PATTERN = re.compile(rb"\xcc([\x80-\xff])")


def is_other_module(name: object) -> bool:
    """Polars itself pickles functions of its own, of PyArrow and of the standard library."""
    if type(name) is not str or name not in sys.modules:
        return False
    is_standard = identify_module(name) == STANDARD_LIBRARY
    return not is_standard and name.partition(".")[0] not in ("polars", "pyarrow")


def has_encoded_function(state: bytes) -> bool:
    """Returns whether the plan with this `state` can call code that `state` does not identify."""
    if not (first_match := ENCODED_HEADER_PATTERN.search(state)):
        return False
    data = b"".join(ENCODED_BYTE_PATTERN.split(state[first_match.start() :]))
    stream = io.BytesIO(data)
    for match in PICKLE_HEADER_PATTERN.finditer(data):
        stream.seek(match.start())
        try:
            if any(is_other_module(argument) for _, argument, _ in pickletools.genops(stream)):
                return True
        except ValueError:
            return True
    return False
