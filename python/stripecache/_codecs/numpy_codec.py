"""NumPy arrays in the NPY 2.0 file format. numpy.save and numpy.load would copy the elements."""

import ast
import math
import struct
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.lib.format import descr_to_dtype
from numpy.typing import NDArray

from stripecache._codecs.parts import ALIGNMENT_BYTES, get_padding_size

MAGIC = b"\x93NUMPY\x02\x00"
PREFIX = struct.Struct("<8sI")  # MAGIC and the header size.
X87_MANTISSA_BITS = 63
X87_VALUE_BYTES = 10


def convert_to_literal(value: object) -> object:
    """Field names may be NumPy strings, and titles and metadata may be any object."""
    if isinstance(value, (list, tuple)):
        return (list if isinstance(value, list) else tuple)(map(convert_to_literal, value))
    return "".join(value) if isinstance(value, str) else ast.literal_eval(ascii(value))


def describe_dtype(dtype: np.dtype[Any]) -> object:
    """Returns a literal for parse_dtype, or raises TypeError."""
    if dtype.hasobject:
        raise TypeError(f"dtype {dtype} holds pointers to Python objects")
    try:
        description = dtype.str if dtype.names is None else convert_to_literal(dtype.descr)
        if parse_dtype(description) == dtype:
            return description
    except (SyntaxError, ValueError) as error:
        raise TypeError(f"dtype {dtype} has no NPY representation: {error}") from None
    raise TypeError(f"dtype {dtype} has no NPY representation")


def parse_dtype(description: Any) -> np.dtype[Any]:
    dtype: np.dtype[Any] = descr_to_dtype(description)
    if dtype.hasobject:
        raise ValueError(f"the stored dtype {dtype} holds pointers")
    return dtype


def get_value_mask(dtype: np.dtype[Any]) -> NDArray[np.uint8]:
    """Returns 0 for each padding byte of an element, and 0xFF for the other bytes."""
    if dtype.subdtype is not None:
        return np.tile(get_value_mask(dtype.base), math.prod(dtype.shape))
    mask = np.zeros(dtype.itemsize, np.uint8)
    if dtype.fields is not None:
        for field_dtype, offset, *_ in dtype.fields.values():
            mask[offset : offset + field_dtype.itemsize] |= get_value_mask(field_dtype)
    elif dtype.char in "gG" and np.finfo(np.longdouble).nmant == X87_MANTISSA_BITS:
        components = mask.reshape(-1, np.longdouble().itemsize)
        (components if dtype.isnative else components[:, ::-1])[:, :X87_VALUE_BYTES] = 0xFF
    else:
        mask[:] = 0xFF
    return mask


def get_element_bytes(array: NDArray[Any]) -> memoryview:
    """Returns the elements in C order. Copies them only if they are strided or have padding."""
    if array.nbytes == 0:
        return memoryview(b"")
    data = np.ascontiguousarray(array).reshape(-1).view(np.uint8)
    # Padding contains uninitialized memory, or the fields that a view omits.
    if array.dtype.char in "VgG" and not (mask := get_value_mask(array.dtype)).all():
        data = (data.reshape(-1, mask.size) & mask).reshape(-1)
    return data.data


def encode_value(array: NDArray[Any]) -> list[bytes | memoryview]:
    is_fortran_order = array.flags.f_contiguous and not array.flags.c_contiguous
    fields = {
        "descr": describe_dtype(array.dtype),
        "fortran_order": is_fortran_order,
        "shape": array.shape,
    }
    header = ascii(fields).encode()
    header += b" " * get_padding_size(PREFIX.size + len(header) + 1) + b"\n"
    elements = get_element_bytes(array.T if is_fortran_order else array)
    return [PREFIX.pack(MAGIC, len(header)) + header, elements]


def decode_value(data: memoryview) -> NDArray[Any]:
    stored_magic, header_size = PREFIX.unpack_from(data)
    if stored_magic != MAGIC:
        raise ValueError(f"the value starts with {stored_magic!r}, so it is not in NPY 2.0 format")
    offset = PREFIX.size + header_size
    fields = ast.literal_eval(str(data[PREFIX.size : offset], "latin-1"))
    return np.ndarray(
        fields["shape"],
        parse_dtype(fields["descr"]),
        buffer=data,
        offset=offset,
        order="F" if fields["fortran_order"] else "C",
    )


def allocate_aligned_bytes(size: int) -> NDArray[np.uint8]:
    storage = np.zeros(size + ALIGNMENT_BYTES, np.uint8)
    return storage[get_padding_size(storage.ctypes.data) :][:size]


def decode_copy(data: bytes) -> NDArray[Any]:
    """Returns a writable and aligned array."""
    buffer = allocate_aligned_bytes(len(data)).data
    buffer[:] = data
    return decode_value(buffer)


def align_vectors(vectors: list[NDArray[Any]]) -> list[NDArray[Any]]:
    """Returns consecutive slices of an aligned array, or copies of them if some are unaligned."""
    sizes = [vector.nbytes for vector in vectors]
    dtype = vectors[0].dtype
    if dtype.hasobject or not any(map(get_padding_size, sizes)):
        return vectors
    offsets = list(accumulate((size + get_padding_size(size) for size in sizes), initial=0))
    buffer = allocate_aligned_bytes(offsets.pop())
    copies = []
    for vector, offset in zip(vectors, offsets, strict=True):
        copy: NDArray[Any] = np.ndarray(len(vector), dtype, buffer, offset)
        copy[...] = vector
        copies.append(copy)
    return copies
