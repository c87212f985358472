"""Reads and edits the metadata of Arrow IPC messages. Does not need PyArrow."""

import itertools
import struct
from collections.abc import Iterator

MESSAGE_PREFIX = struct.Struct("<ii")  # The continuation marker and the metadata size.
CONTINUATION_MARKER = -1
INTEGER_PAIR = struct.Struct("<qq")

# Field indexes and union tags of the FlatBuffers schema Message.fbs in the Arrow specification.
MESSAGE_HEADER_TYPE_FIELD = 1
MESSAGE_HEADER_FIELD = 2
MESSAGE_BODY_LENGTH_FIELD = 3
DICTIONARY_BATCH_ID_FIELD = 0
DICTIONARY_BATCH_DATA_FIELD = 1
RECORD_BATCH_LENGTH_FIELD = 0
RECORD_BATCH_BUFFERS_FIELD = 2
DICTIONARY_BATCH_TAG = 2
RECORD_BATCH_TAG = 3


class MessageMetadata:
    """The FlatBuffers table that precedes the body of a message."""

    def __init__(self, data: bytearray) -> None:
        self.data = data
        self.message = self.read_integer("I", 0)
        self.tag = self.read_field("B", self.message, MESSAGE_HEADER_TYPE_FIELD)
        self.header = self.batch = self.follow_field(self.message, MESSAGE_HEADER_FIELD)
        if self.tag == DICTIONARY_BATCH_TAG:
            self.batch = self.follow_field(self.header, DICTIONARY_BATCH_DATA_FIELD)

    def read_integer(self, code: str, position: int) -> int:
        return int(struct.unpack_from(f"<{code}", self.data, position)[0])

    def find_field(self, table: int, field_index: int) -> int:
        """Returns the position of a field of the table at `table`, or 0 if it is absent."""
        vtable = table - self.read_integer("i", table)
        entry = 4 + 2 * field_index
        if entry >= self.read_integer("H", vtable):
            return 0
        offset = self.read_integer("H", vtable + entry)
        return table + offset if offset else 0

    def read_field(self, code: str, table: int, field_index: int) -> int:
        position = self.find_field(table, field_index)
        return self.read_integer(code, position) if position else 0

    def follow_field(self, table: int, field_index: int) -> int:
        """Returns the position of the table or vector that a field refers to."""
        position = self.find_field(table, field_index)
        return position + self.read_integer("I", position)

    def get_row_count(self) -> int:
        return self.read_field("q", self.batch, RECORD_BATCH_LENGTH_FIELD)

    def get_dictionary_id(self) -> int:
        return self.read_field("q", self.header, DICTIONARY_BATCH_ID_FIELD)

    def get_body_size(self) -> int:
        return self.read_field("q", self.message, MESSAGE_BODY_LENGTH_FIELD)

    def set_body_size(self, size: int) -> None:
        # The field is absent if the body is empty, and an empty body gets no padding.
        if position := self.find_field(self.message, MESSAGE_BODY_LENGTH_FIELD):
            struct.pack_into("<q", self.data, position, size)

    def get_buffer_positions(self) -> range:
        """Returns the position of each buffer's INTEGER_PAIR: its offset in the body and size."""
        vector = self.follow_field(self.batch, RECORD_BATCH_BUFFERS_FIELD)
        size = self.read_integer("I", vector) * INTEGER_PAIR.size
        return range(vector + 4, vector + 4 + size, INTEGER_PAIR.size)


def read_record_batches(stream: memoryview) -> Iterator[tuple[int, list[memoryview]]]:
    """Yields the row count and the buffers of each record batch."""
    while metadata_size := MESSAGE_PREFIX.unpack_from(stream)[1]:
        metadata = MessageMetadata(bytearray(stream[MESSAGE_PREFIX.size :][:metadata_size]))
        body = stream[MESSAGE_PREFIX.size + metadata_size :]
        if metadata.tag == RECORD_BATCH_TAG:
            positions = metadata.get_buffer_positions()
            locations = [INTEGER_PAIR.unpack_from(metadata.data, index) for index in positions]
            yield metadata.get_row_count(), [body[offset:][:size] for offset, size in locations]
        stream = body[metadata.get_body_size() :]


def read_strings(stream: memoryview) -> Iterator[str | None]:
    """Yields the values of a stream whose only column has the type large_string."""
    for row_count, (validity, offsets, data) in read_record_batches(stream):
        bounds = itertools.pairwise(offsets.cast("q")[: row_count + 1])
        for index, (start, end) in enumerate(bounds):
            is_valid = not validity or validity[index >> 3] >> (index & 7) & 1
            yield str(data[start:end], "utf-8") if is_valid else None
