"""Arrow tables as an IPC stream whose buffers are aligned to 64 bytes.

PyArrow aligns the buffers of a stream to 8 bytes and has no option for more. The format allows any
padding, so encode_value changes the offsets in each message's metadata and pads accordingly.
"""

import struct
from collections import deque

import pyarrow as pa

from stripecache._parts import AlignedParts, get_padding_size

MESSAGE_PREFIX = struct.Struct("<ii")  # The continuation marker and the metadata size.
BUFFER_LOCATION = struct.Struct("<qq")  # The offset in the message body, and the size.

# Field indexes and union tags of the FlatBuffers schema Message.fbs in the Arrow specification.
MESSAGE_HEADER_TYPE_FIELD = 1
MESSAGE_HEADER_FIELD = 2
MESSAGE_BODY_LENGTH_FIELD = 3
DICTIONARY_BATCH_DATA_FIELD = 1
RECORD_BATCH_BUFFERS_FIELD = 2
DICTIONARY_BATCH_TAG = 2


class BufferQueue:
    """A file object that keeps references to the buffers written to it."""

    closed = False

    def __init__(self) -> None:
        self.views: deque[memoryview] = deque()

    def write(self, buffer: bytes) -> None:
        if len(buffer) > 0:
            self.views.append(memoryview(buffer))

    def take_views(self, size: int) -> list[memoryview]:
        """Removes and returns the first `size` bytes."""
        taken = []
        while size > 0:
            view = self.views.popleft()
            if len(view) > size:
                self.views.appendleft(view[size:])
            taken.append(view[:size])
            size -= len(view)
        return taken


def read_integer(metadata: bytearray, code: str, position: int) -> int:
    return int(struct.unpack_from(f"<{code}", metadata, position)[0])


def find_field(metadata: bytearray, table: int, field_index: int) -> int:
    """Returns the position of a field of the FlatBuffers table at `table`, or 0 if it is absent."""
    vtable = table - read_integer(metadata, "i", table)
    entry = 4 + 2 * field_index
    if entry >= read_integer(metadata, "H", vtable):
        return 0
    offset = read_integer(metadata, "H", vtable + entry)
    return table + offset if offset else 0


def follow_field(metadata: bytearray, table: int, field_index: int) -> int:
    """Returns the position of the table or vector that a field refers to."""
    position = find_field(metadata, table, field_index)
    return position + read_integer(metadata, "I", position)


def align_body(metadata: bytearray, stream: BufferQueue) -> list[memoryview]:
    """Takes a message's body from `stream`, returns it with padding, and updates `metadata`."""
    message = read_integer(metadata, "I", 0)
    body_size_position = find_field(metadata, message, MESSAGE_BODY_LENGTH_FIELD)
    body_size = read_integer(metadata, "q", body_size_position) if body_size_position else 0
    if body_size == 0:
        return []
    batch = follow_field(metadata, message, MESSAGE_HEADER_FIELD)
    if metadata[find_field(metadata, message, MESSAGE_HEADER_TYPE_FIELD)] == DICTIONARY_BATCH_TAG:
        batch = follow_field(metadata, batch, DICTIONARY_BATCH_DATA_FIELD)
    vector = follow_field(metadata, batch, RECORD_BATCH_BUFFERS_FIELD)

    body = AlignedParts()
    consumed_size = 0
    for index in range(read_integer(metadata, "I", vector)):
        position = vector + 4 + index * BUFFER_LOCATION.size
        offset, size = BUFFER_LOCATION.unpack_from(metadata, position)
        stream.take_views(offset - consumed_size)
        consumed_size = offset + size
        aligned_offset = body.append_region(*stream.take_views(size))
        BUFFER_LOCATION.pack_into(metadata, position, aligned_offset, size)
    stream.take_views(body_size - consumed_size)
    struct.pack_into("<q", metadata, body_size_position, body.size)
    return body.parts


def encode_value(table: pa.Table) -> list[memoryview]:
    stream = BufferQueue()
    # Explicit options keep environment variables from selecting the legacy message prefix.
    with pa.ipc.new_stream(stream, table.schema, options=pa.ipc.IpcWriteOptions()) as writer:
        if table.num_rows > 0:
            writer.write_table(table)
        else:
            # write_table would write no batch, and so lose the dictionaries.
            columns = [column.combine_chunks() for column in table.columns]
            writer.write_batch(pa.RecordBatch.from_arrays(columns, schema=table.schema))

    output = AlignedParts()
    while True:
        prefix = b"".join(stream.take_views(MESSAGE_PREFIX.size))
        marker, metadata_size = MESSAGE_PREFIX.unpack(prefix)
        if metadata_size == 0:
            return [*output.parts, memoryview(prefix)]
        metadata = bytearray().join(stream.take_views(metadata_size))
        body = align_body(metadata, stream)
        metadata_size += get_padding_size(MESSAGE_PREFIX.size + metadata_size)
        output.append_region(MESSAGE_PREFIX.pack(marker, metadata_size) + metadata)
        output.append_region(*body)


def decode_value(data: memoryview) -> pa.Table:
    table = pa.ipc.open_stream(pa.py_buffer(data)).read_all()
    table.validate()
    return table
