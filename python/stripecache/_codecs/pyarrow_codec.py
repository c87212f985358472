"""Arrow tables as an IPC stream whose buffers are aligned to 64 bytes.

PyArrow aligns the buffers of a stream to 8 bytes and has no option for more. The format allows any
padding, so encode_value changes the offsets in each message's metadata and pads accordingly.

The padding of the schema message ends with an index of the byte ranges of each column, which other
readers ignore: JSON, followed by INDEX_TRAILER. Its offsets count from the end of that message.
"""

import bisect
import json
import struct
from collections import deque
from collections.abc import Iterator
from typing import Any

import pyarrow as pa

from stripecache._codecs.arrow_compaction import (
    VIEW_REPLACEMENT_TYPES,
    compact_table,
    get_dictionaries,
    walk_array,
)
from stripecache._codecs.arrow_ipc import (
    CONTINUATION_MARKER,
    DICTIONARY_BATCH_TAG,
    INTEGER_PAIR,
    MESSAGE_PREFIX,
    MessageMetadata,
)
from stripecache._codecs.arrow_types import (
    lacks_validity_buffer,
    register_extension_types,
    validate_schema,
)
from stripecache._codecs.columns import ByteRanges, Columns, find_columns
from stripecache._codecs.parts import AlignedParts, get_padding_size

INDEX_MAGIC = b"COLUMNS1"
INDEX_TRAILER = struct.Struct("<Q8s")  # The size of the JSON text, and INDEX_MAGIC.


class BufferQueue:
    """A file object that keeps references to the buffers written to it."""

    closed = False

    def __init__(self) -> None:
        self.views: deque[memoryview] = deque()

    def write(self, buffer: bytes) -> None:
        if len(buffer) > 0:
            self.views.append(memoryview(buffer).cast("B"))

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

    def take_metadata(self) -> MessageMetadata | None:
        """Removes the start of the next message. Returns None at the end of the stream."""
        size = MESSAGE_PREFIX.unpack(b"".join(self.take_views(MESSAGE_PREFIX.size)))[1]
        return MessageMetadata(bytearray().join(self.take_views(size))) if size else None


def count_buffers(array: pa.Array) -> int:
    """Returns the number of IPC buffers of `array`, without those of its children."""
    if array.type.id in VIEW_REPLACEMENT_TYPES:
        return len(array.buffers())
    return int(array.type.num_buffers) - lacks_validity_buffer(array.type)


def count_dictionaries(array: pa.Array) -> int:
    return sum(1 + count_dictionaries(dictionary) for dictionary in get_dictionaries(array))


def frame_metadata(metadata: MessageMetadata, suffix: bytes = b"") -> bytes:
    padding = bytes(get_padding_size(MESSAGE_PREFIX.size + len(metadata.data) + len(suffix)))
    data = metadata.data + padding + suffix
    return MESSAGE_PREFIX.pack(CONTINUATION_MARKER, len(data)) + data


class StreamAligner:
    """Moves the messages after the schema from `stream` to `output`, and records their ranges."""

    def __init__(self, stream: BufferQueue, column_count: int) -> None:
        self.stream = stream
        self.output = AlignedParts()
        self.shared_ranges: list[list[int]] = []
        self.column_ranges: list[list[list[int]]] = [[] for _ in range(column_count)]

    def append_region(self, ranges: list[list[int]], *buffers: bytes | memoryview) -> None:
        start = self.output.append_region(*buffers)
        if ranges and ranges[-1][1] == start:
            start = ranges.pop()[0]
        ranges.append([start, self.output.size])

    def move_message(self, metadata: MessageMetadata, column_indexes: list[int]) -> None:
        """`column_indexes` has the column of each buffer."""
        buffers = []
        consumed_size = aligned_size = 0
        for position in metadata.get_buffer_positions():
            offset, size = INTEGER_PAIR.unpack_from(metadata.data, position)
            self.stream.take_views(offset - consumed_size)
            buffers.append(self.stream.take_views(size))
            INTEGER_PAIR.pack_into(metadata.data, position, aligned_size, size)
            consumed_size = offset + size
            aligned_size += size + get_padding_size(size)
        self.stream.take_views(metadata.get_body_size() - consumed_size)
        metadata.set_body_size(aligned_size)

        self.append_region(self.shared_ranges, frame_metadata(metadata))
        for views, column_index in zip(buffers, column_indexes, strict=True):
            self.append_region(self.column_ranges[column_index], *views)

    def move_messages(self, batches: deque[pa.RecordBatch]) -> None:
        # The writer numbers the dictionaries in the order of the schema.
        dictionary_columns = [
            index
            for index, column in enumerate(batches[0].columns if batches else [])
            for _ in range(count_dictionaries(column))
        ]
        while metadata := self.stream.take_metadata():
            if metadata.tag == DICTIONARY_BATCH_TAG:
                column_index = dictionary_columns[metadata.get_dictionary_id()]
                column_indexes = [column_index] * len(metadata.get_buffer_positions())
            else:
                column_indexes = [
                    index
                    for index, column in enumerate(batches.popleft().columns)
                    for _ in range(sum(map(count_buffers, walk_array(column))))
                ]
            self.move_message(metadata, column_indexes)


def encode_value(table: pa.Table) -> list[memoryview]:
    validate_schema(table.schema)
    batches = compact_table(table)
    stream = BufferQueue()
    # Explicit options keep environment variables from selecting the legacy message prefix.
    with pa.ipc.new_stream(stream, table.schema, options=pa.ipc.IpcWriteOptions()) as writer:
        for batch in batches:
            try:
                writer.write_batch(batch)
            except pa.ArrowInvalid as error:
                raise TypeError(f"the table has no Arrow IPC representation: {error}") from None

    schema = stream.take_metadata()
    assert schema is not None
    aligner = StreamAligner(stream, table.num_columns)
    aligner.move_messages(deque(batches))
    ranges = {
        "names": table.column_names,
        "shared": aligner.shared_ranges,
        "columns": aligner.column_ranges,
    }
    index = json.dumps(ranges, separators=(",", ":")).encode()
    header = frame_metadata(schema, index + INDEX_TRAILER.pack(len(index), INDEX_MAGIC))
    end_marker = MESSAGE_PREFIX.pack(CONTINUATION_MARKER, 0)
    return [memoryview(header), *aligner.output.parts, memoryview(end_marker)]


def get_header_size(data: memoryview) -> int:
    return MESSAGE_PREFIX.size + int(MESSAGE_PREFIX.unpack_from(data)[1])


def read_index(data: memoryview) -> Any:
    """Returns None if release 0.1 or another program wrote the value."""
    index_end = get_header_size(data) - INDEX_TRAILER.size
    index_size, magic = INDEX_TRAILER.unpack_from(data, index_end)
    return (
        json.loads(bytes(data[index_end - index_size : index_end]))
        if magic == INDEX_MAGIC
        else None
    )


def find_fields(names: list[str], columns: Columns) -> tuple[list[int], list[int]]:
    """Returns the field index of each column, and the sorted indexes of the fields to read."""
    indexes = find_columns(names, columns)
    # To the IPC reader, an empty list means all fields.
    return indexes, sorted(set(indexes)) or [0][: len(names)]


def plan_column_read(data: memoryview, columns: Columns) -> Iterator[ByteRanges]:
    offset = get_header_size(data)
    yield [(0, offset)]
    index = read_index(data)
    if index is None:
        yield [(0, len(data))]
        return
    ranges = index["shared"]
    for field_index in find_fields(index["names"], columns)[1]:
        ranges += index["columns"][field_index]
    # The end marker is not needed, because zeros also end a stream.
    yield [(offset + start, offset + end) for start, end in ranges]


def read_table(data: memoryview, included_fields: list[int] | None = None) -> pa.Table:
    register_extension_types(data[: get_header_size(data)])
    options = pa.ipc.IpcReadOptions(included_fields=included_fields)
    table = pa.ipc.open_stream(pa.py_buffer(data), options=options).read_all()
    table.validate()
    return table


def decode_value(data: memoryview, columns: Columns | None = None) -> pa.Table:
    if columns is None:
        return read_table(data)
    index = read_index(data)
    names = index["names"] if index else pa.ipc.read_schema(pa.py_buffer(data)).names
    fields, included = find_fields(names, columns)
    return read_table(data, included).select([bisect.bisect_left(included, x) for x in fields])
