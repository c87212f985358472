"""Selects the format of an object from its type, and the decoder from the stored content type."""

import importlib
import pickle
import sys
from types import ModuleType
from typing import NamedTuple

from stripecache._errors import DecodeError

PICKLE_CONTENT_TYPE = "application/x-python-pickle"


class Format(NamedTuple):
    library: str
    class_names: tuple[str, ...]

    def matches_value(self, value: object) -> bool:
        """Subclasses do not match: a masked array, for example, would lose its mask."""
        library = sys.modules.get(self.library)
        return any(type(value) is getattr(library, name, None) for name in self.class_names)

    def load_codec(self) -> ModuleType:
        """Returns the module with encode_value and decode_value, which imports the library."""
        return importlib.import_module(f"stripecache._{self.library}_codec")


FORMATS = {
    "application/x-npy": Format("numpy", ("ndarray", "memmap")),
    "application/x-stripecache-pandas": Format("pandas", ("DataFrame", "Series")),
    "application/vnd.apache.arrow.stream": Format("pyarrow", ("Table",)),
    "application/vnd.apache.arrow.stream; type=polars": Format("polars", ("DataFrame",)),
}


def encode_without_pickle(value: object) -> tuple[str, list[object]]:
    if isinstance(value, (bytes, bytearray, memoryview)):
        return "", [value]
    for content_type, value_format in FORMATS.items():
        if value_format.matches_value(value):
            return content_type, value_format.load_codec().encode_value(value)
    raise TypeError(
        f"type {type(value).__qualname__} is not bytes, numpy.ndarray, pyarrow.Table, "
        "pandas.DataFrame, pandas.Series or polars.DataFrame"
    )


def encode_object(value: object, allow_pickle: bool) -> tuple[str, list[object]]:
    """Returns the content type and the buffers to store, which may share memory with `value`."""
    try:
        return encode_without_pickle(value)
    except TypeError as error:
        if not allow_pickle:
            raise TypeError(f"{error}; convert it, or pass allow_pickle=True") from None
    return PICKLE_CONTENT_TYPE, [pickle.dumps(value, protocol=5)]


def decode_object(content_type: str, data: bytes | memoryview, allow_pickle: bool) -> object:
    """Returns an object that may share memory with `data`."""
    if content_type == PICKLE_CONTENT_TYPE and not allow_pickle:
        raise DecodeError("the value is pickled; pass allow_pickle=True if you trust all writers")
    try:
        if content_type == PICKLE_CONTENT_TYPE:
            return pickle.loads(data)
        if content_type in FORMATS:
            return FORMATS[content_type].load_codec().decode_value(data)
    except MemoryError:
        raise
    except Exception as error:
        raise DecodeError(f"cannot decode the {content_type} value: {error!r}") from error
    return bytes(data)
