"""Rebuilds Arrow arrays so that their buffers contain the values of their own rows and no others.

A slice, a filter or a null mask leaves other values in shared buffers, and the IPC writer would
store many of them: whole view buffers and dictionaries, the bytes after a slice, and the values
under nulls. Buffers that need no change are sliced, not copied.
"""

from collections.abc import Iterator
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

BINARY_TYPES = {
    pa.binary().id: pa.binary(),
    pa.string().id: pa.binary(),
    pa.large_binary().id: pa.large_binary(),
    pa.large_string().id: pa.large_binary(),
}
# Few compute functions accept views.
VIEW_REPLACEMENT_TYPES = {
    pa.binary_view().id: pa.large_binary(),
    pa.string_view().id: pa.large_string(),
}
UNSIGNED_TYPES = {1: pa.uint8(), 2: pa.uint16(), 4: pa.uint32(), 8: pa.uint64()}


def get_children(array: pa.Array) -> list[pa.Array]:
    if isinstance(array, (pa.StructArray, pa.UnionArray)):
        return [array.field(index) for index in range(array.type.num_fields)]
    if isinstance(array, pa.RunEndEncodedArray):
        return [array.run_ends, array.values]
    return [array.values] if array.type.num_fields else []


def walk_array(array: pa.Array) -> Iterator[pa.Array]:
    """Yields `array` and its descendants in IPC order. Does not enter dictionaries."""
    if isinstance(array, pa.ExtensionArray):
        array = array.storage
    yield array
    for child in get_children(array):
        yield from walk_array(child)


def get_dictionaries(array: pa.Array) -> list[pa.Array]:
    return [node.dictionary for node in walk_array(array) if isinstance(node, pa.DictionaryArray)]


def copy_bitmap(booleans: pa.Array) -> pa.Buffer:
    size, extra_bit_count = (len(booleans) + 7) // 8, -len(booleans) % 8
    bitmap = bytearray(pa.concat_arrays([booleans]).buffers()[1][:size])
    bitmap[-1] &= 0xFF >> extra_bit_count
    return pa.py_buffer(bitmap)


def slice_values(array: pa.Array) -> pa.Buffer:
    width = array.type.bit_width // 8
    return array.buffers()[1].slice(array.offset * width, len(array) * width)


def rebuild_array(array: pa.Array, buffers: list[pa.Buffer], children: Any = None) -> pa.Array:
    """Returns an array with the type, length and nulls of `array`."""
    validity = copy_bitmap(array.is_valid()) if array.null_count else None
    return pa.Array.from_buffers(array.type, len(array), [validity, *buffers], children=children)


def take_rows(array: pa.Array, indices: pa.Array) -> pa.Array:
    if replacement_type := VIEW_REPLACEMENT_TYPES.get(array.type.id):
        return array.cast(replacement_type).take(indices).cast(array.type)
    return array.take(indices)


def compute_offsets(lengths: pa.Array) -> pa.Array:
    zero = pa.array([0], lengths.type)
    return pc.cumulative_sum_checked(pa.concat_arrays([zero, lengths.fill_null(0)]))


def rebase_offsets(offsets: pa.Array) -> pa.Buffer:
    return slice_values(pc.subtract(offsets, offsets[0]) if offsets[0].as_py() else offsets)


def compact_fixed_width(array: pa.Array) -> pa.Array:
    if pa.types.is_boolean(array.type):
        return rebuild_array(array, [copy_bitmap(array.fill_null(False))])
    values, width = array, array.type.bit_width // 8
    if array.null_count and width in UNSIGNED_TYPES:
        values = array.view(UNSIGNED_TYPES[width]).fill_null(0)
    elif array.null_count:
        values = array.view(pa.binary(width)).fill_null(bytes(width))
    return rebuild_array(array, [slice_values(values)])


def compact_binary(array: pa.Array) -> pa.Array:
    values = array.view(BINARY_TYPES[array.type.id])
    if array.null_count and pc.sum(pc.binary_length(values)).as_py() != values.total_values_length:
        values = values.fill_null(b"")
    _, offset_buffer, data = values.buffers()
    offset_type = pa.int32() if values.type == pa.binary() else pa.int64()
    offsets = pa.Array.from_buffers(
        offset_type, len(values) + 1, [None, offset_buffer], offset=values.offset
    )
    own_data = data[offsets[0].as_py() : offsets[-1].as_py()]
    return rebuild_array(array, [rebase_offsets(offsets), own_data])


def compact_list(array: pa.Array) -> pa.Array:
    lists = array
    if isinstance(array, pa.MapArray):
        list_type = pa.list_(array.type.field(0))
        lists = pa.Array.from_buffers(
            list_type, len(array), array.buffers()[:2], offset=array.offset, children=[array.values]
        )
    if isinstance(array, (pa.ListViewArray, pa.LargeListViewArray)):
        sizes = pc.if_else(array.is_valid(), array.sizes, pa.scalar(0, array.sizes.type))
        buffers = [slice_values(compute_offsets(sizes)[:-1]), slice_values(sizes)]
    elif array.null_count:
        buffers = [slice_values(compute_offsets(lists.value_lengths()))]
    else:
        buffers = [rebase_offsets(lists.offsets)]
    return rebuild_array(array, buffers, [compact_array(lists.flatten())])


def compact_masked(child: pa.Array, is_hidden: pa.Array, field: pa.Field) -> pa.Array:
    """Compacts a child array, without the values of the rows that its parent hides."""
    if is_hidden.true_count == 0 or pa.types.is_null(child.type):
        return compact_array(child)
    if isinstance(next(walk_array(child)), (pa.UnionArray, pa.RunEndEncodedArray)):
        raise TypeError(f"type {child.type} is not supported inside a union or a null value")
    (masked,) = pa.StructArray.from_arrays([child], [""], mask=is_hidden).flatten()
    compacted = compact_array(masked)
    # Parquet rejects nulls in a required leaf field, even under a null parent.
    is_leaf = not get_children(child) and not isinstance(
        child, (pa.DictionaryArray, pa.ExtensionArray)
    )
    if is_leaf and not field.nullable and not child.null_count:
        return pa.Array.from_buffers(child.type, len(child), [None, *compacted.buffers()[1:]])
    return compacted


def compact_fixed_size_list(array: pa.Array) -> pa.Array:
    size = array.type.list_size
    values = array.values.slice(array.offset * size, len(array) * size)
    if not array.null_count or size == 0:
        return rebuild_array(array, [], [compact_array(values)])
    parent_indices = pc.list_parent_indices(pa.FixedSizeListArray.from_arrays(values, size))
    is_hidden = array.is_null().take(parent_indices)
    return rebuild_array(array, [], [compact_masked(values, is_hidden, array.type.value_field)])


def compact_struct(array: pa.Array) -> pa.Array:
    is_null = array.is_null()
    fields = zip(get_children(array), array.type, strict=True)
    return rebuild_array(
        array, [], [compact_masked(child, is_null, field) for child, field in fields]
    )


def compact_dictionary(array: pa.Array) -> pa.Array:
    indices, dictionary = array.indices, array.dictionary
    # An ordered dictionary defines an enumeration, so its unused entries are part of the value.
    if not array.type.ordered:
        used_indices = indices.unique().drop_null().sort()
        if len(used_indices) < len(dictionary):
            dictionary = take_rows(dictionary, used_indices)
            indices = pc.index_in(indices, used_indices).cast(indices.type)
    return pa.DictionaryArray.from_arrays(
        compact_array(indices), compact_array(dictionary), ordered=array.type.ordered, safe=False
    )


def compact_union(array: pa.Array) -> pa.Array:
    # UnionArray.type_codes and UnionArray.offsets ignore the offset of a slice.
    def view_buffer(index: int, data_type: pa.DataType) -> pa.Array:
        buffers = [None, array.buffers()[index]]
        return pa.Array.from_buffers(data_type, len(array), buffers, offset=array.offset)

    codes = view_buffer(1, pa.int8())
    offsets = view_buffer(2, pa.int32()) if array.type.mode == "dense" else None
    children = []
    for index, code in enumerate(array.type.type_codes):
        child, is_selected = array.field(index), pc.equal(codes, code)
        if offsets is None:
            children.append(compact_masked(child, pc.invert(is_selected), array.type[index]))
        else:
            children.append(compact_array(take_rows(child, offsets.filter(is_selected))))
            ranks = pc.cumulative_sum(is_selected.cast(pa.int32()), start=-1)
            offsets = pc.if_else(is_selected, ranks, offsets)
    buffers = [slice_values(values) for values in (codes, offsets) if values is not None]
    return pa.Array.from_buffers(array.type, len(array), [None, *buffers], children=children)


def compact_runs(array: pa.Array) -> pa.Array:
    runs = array.find_physical_offset(), array.find_physical_length()
    ends = pc.subtract(array.run_ends.slice(*runs), array.offset)
    ends = pc.min_element_wise(ends, len(array)).cast(array.type.run_end_type)
    children = [compact_array(ends), compact_array(array.values.slice(*runs))]
    return pa.Array.from_buffers(array.type, len(array), [None], children=children)


def compact_array(array: pa.Array) -> pa.Array:
    if isinstance(array, pa.ExtensionArray):
        return pa.ExtensionArray.from_storage(array.type, compact_array(array.storage))
    if isinstance(array, pa.DictionaryArray):
        return compact_dictionary(array)
    if isinstance(array, pa.StructArray):
        return compact_struct(array)
    if isinstance(array, pa.FixedSizeListArray):
        return compact_fixed_size_list(array)
    if isinstance(array, pa.UnionArray):
        return compact_union(array)
    if isinstance(array, pa.RunEndEncodedArray):
        return compact_runs(array)
    if array.type.num_fields:
        return compact_list(array)
    if len(array) == 0 or pa.types.is_null(array.type):
        return pa.nulls(len(array), array.type)
    if array.type.id in BINARY_TYPES:
        return compact_binary(array)
    if replacement_type := VIEW_REPLACEMENT_TYPES.get(array.type.id):
        return compact_binary(array.cast(replacement_type)).cast(array.type)
    return compact_fixed_width(array)


def find_dictionary_changes(column: pa.ChunkedArray) -> list[int]:
    """Returns the index of each row whose dictionaries differ from the previous row's."""
    row_index, changes = 0, []
    previous: list[pa.Array] = []
    for chunk in filter(len, column.iterchunks()):
        dictionaries = get_dictionaries(chunk)
        if not dictionaries:
            break
        if dictionaries != previous:
            changes.append(row_index)
        previous = dictionaries
        row_index += len(chunk)
    return changes


def concatenate_chunks(column: pa.ChunkedArray) -> pa.Array:
    chunks = list(filter(len, column.chunks)) or column.chunks[:1] or [pa.nulls(0, column.type)]
    return chunks[0] if len(chunks) == 1 else pa.concat_arrays(chunks)


def compact_table(table: pa.Table) -> list[pa.RecordBatch]:
    """Returns one batch, or several if a dictionary changes, so that a column has few ranges."""
    if table.num_columns == 0:
        return list(table.to_batches())
    column_changes = [find_dictionary_changes(column) for column in table.columns]
    batch_starts = sorted({0}.union(*column_changes))
    columns = []
    for field, column, changes in zip(table.schema, table.columns, column_changes, strict=True):
        # Rows that share a dictionary are compacted together, so that they still share one.
        starts = changes or batch_starts
        bounds = zip(starts, [*starts[1:], len(column)], strict=True)
        try:
            chunks = [compact_array(concatenate_chunks(column[start:end])) for start, end in bounds]
        except (TypeError, pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
            raise TypeError(f"column {field.name!r}: {error}") from None
        columns.append(pa.chunked_array(chunks))
    # A table without rows has no batch, and would lose its dictionaries.
    return pa.Table.from_arrays(columns, schema=table.schema).to_batches() or [
        pa.RecordBatch.from_arrays([column.chunk(0) for column in columns], schema=table.schema)
    ]
