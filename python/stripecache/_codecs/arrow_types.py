"""Decides which Arrow types every supported reader restores from an IPC stream."""

import contextlib
import importlib
import re

import pyarrow as pa

from stripecache._codecs.arrow_compaction import VIEW_REPLACEMENT_TYPES

# Arrow numbers its types in the order of their introduction. This is the last one of PyArrow 16.
MAX_TYPE_ID = pa.large_list_view(pa.null()).id
PANDAS_EXTENSION_PATTERN = re.compile(rb"pandas\.(period|interval)")


def lacks_validity_buffer(data_type: pa.DataType) -> bool:
    return pa.types.is_null(data_type) or isinstance(
        data_type, (pa.UnionType, pa.RunEndEncodedType)
    )


def validate_type(data_type: pa.DataType, is_in_runs: bool = False) -> None:
    if data_type.id > MAX_TYPE_ID:
        raise TypeError(f"readers with PyArrow 16 lack the type {data_type}")
    if isinstance(data_type, pa.BaseExtensionType):
        # The IPC writer gives every extension array a validity buffer, but the reader expects none.
        storage_type = data_type.storage_type
        if lacks_validity_buffer(storage_type) or isinstance(storage_type, pa.BaseExtensionType):
            raise TypeError(f"Arrow IPC does not preserve the type {data_type}")
        if storage_type.id in VIEW_REPLACEMENT_TYPES:
            raise TypeError(f"Arrow corrupts arrays of type {data_type} when it concatenates them")
        validate_type(storage_type, is_in_runs)
    elif isinstance(data_type, pa.DictionaryType):
        if is_in_runs:
            raise TypeError(f"Arrow reorders {data_type} when it concatenates run-end encodings")
        validate_type(data_type.value_type)
    else:
        is_in_runs |= isinstance(data_type, pa.RunEndEncodedType)
        for index in range(data_type.num_fields):
            validate_type(data_type.field(index).type, is_in_runs)


def validate_schema(schema: pa.Schema) -> None:
    """Raises TypeError for a column whose type would change or be unreadable."""
    for field in schema:
        try:
            validate_type(field.type)
            (restored_type,) = pa.ipc.read_schema(pa.schema([field]).serialize()).types
            if restored_type != field.type:
                raise TypeError(f"Arrow IPC changes the type {field.type} to {restored_type}")
        except (TypeError, ValueError, OSError, pa.ArrowException) as error:
            raise TypeError(f"column {field.name!r}: {error}") from None


def register_extension_types(schema_message: memoryview) -> None:
    """pandas registers its types only when it first converts a frame to or from Arrow."""
    if PANDAS_EXTENSION_PATTERN.search(schema_message):
        with contextlib.suppress(ModuleNotFoundError):
            importlib.import_module("pandas.core.arrays.arrow.extension_types")
