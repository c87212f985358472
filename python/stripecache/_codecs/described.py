"""The layout of pandas values and of values without a standard format.

It is the size of a description (8 bytes), the description in tagged JSON, padding, and the aligned
regions that the description refers to by offset and size.
"""

import struct
from typing import Any

from stripecache._codecs.parts import AlignedParts, get_padding_size
from stripecache._codecs.tagged_json import decode_json, encode_json

DESCRIPTION_SIZE = struct.Struct("<Q")


def prepend_description(description: object, regions: AlignedParts) -> list[memoryview]:
    text = encode_json(description)
    header = AlignedParts()
    header.append_region(DESCRIPTION_SIZE.pack(len(text)) + text)
    return header.parts + regions.parts


def get_regions_offset(data: memoryview) -> int:
    description_end: int = DESCRIPTION_SIZE.size + DESCRIPTION_SIZE.unpack_from(data)[0]
    return description_end + get_padding_size(description_end)


def split_description(data: memoryview) -> tuple[Any, memoryview]:
    """Returns the description and the regions."""
    text = data[DESCRIPTION_SIZE.size :][: DESCRIPTION_SIZE.unpack_from(data)[0]]
    return decode_json(text), data[get_regions_offset(data) :]
