"""Dataclasses and named tuples round-trip without pickle, and reading runs none of their code."""

import collections
import dataclasses
import sys
import types
import typing
import uuid

import numpy as np
import pytest

from stripecache import Client, DecodeError
from stripecache._codecs import objects, packed_values, records

T = typing.TypeVar("T")
Pair = collections.namedtuple("Pair", "left right")
calls = []


class Row(typing.NamedTuple):
    day: int
    label: str = ""


@dataclasses.dataclass
class Report:
    rows: list
    total: int = dataclasses.field(init=False)

    def __post_init__(self):
        calls.append("__post_init__")
        self.total, self.extra = len(self.rows), "derived"

    def __setattr__(self, name, value):
        calls.append("__setattr__")
        super().__setattr__(name, value)

    @dataclasses.dataclass(frozen=True, slots=True)
    class Key:
        name: str


@dataclasses.dataclass
class Box(typing.Generic[T]):
    content: T


@dataclasses.dataclass(frozen=True)
class Safe:
    path: str


@dataclasses.dataclass
class WithFinalizer:
    path: str

    def __del__(self):
        calls.append("__del__")


@dataclasses.dataclass(frozen=True)
class WithHash:
    path: str

    def __hash__(self):
        calls.append("__hash__")
        return 0


@dataclasses.dataclass(frozen=True)
class WithProperty:
    path: str = property(lambda _: calls.append("path"), lambda *_: None)


@dataclasses.dataclass
class WithBase(dict):
    path: str


@dataclasses.dataclass
class WithCall:
    path: str

    def __call__(self):
        calls.append("__call__")


@dataclasses.dataclass
class Lazy:
    path: str

    def record_call(self, *arguments):
        calls.append("method")
        return iter([])

    __iter__ = __getitem__ = __index__ = __radd__ = __rmul__ = to_series = record_call
    index = property(record_call)


class Plain:
    path: str


@pytest.fixture
def cache(shared_cluster):
    return Client(shared_cluster.address, timeout=120)


@pytest.fixture
def key():
    return uuid.uuid4().hex


def test_records_keep_their_types_and_attributes(cache, key):
    rows = [Row(day, str(day)) for day in range(100)]
    value = {Report.Key("a"): Report(rows), Pair(1, (2,)): [Box[int](1), Box(Pair(None, Row(1)))]}
    cache.set_object(key, value)
    calls.clear()
    result = cache.get_object(key)
    assert not calls
    assert result == value and repr(result) == repr(value)
    assert result[Report.Key("a")].extra == "derived"


def test_memoized_function_shares_a_dataclass_with_an_array(cache):
    function = cache.memoize(lambda: Box((np.arange(1000), uuid.uuid4())))
    (_, first_id), (array, second_id) = function().content, function().content
    assert first_id == second_id and np.array_equal(array, np.arange(1000))


@pytest.mark.parametrize("unsafe", [WithFinalizer, WithHash, WithProperty, WithBase, Plain, print])
def test_writer_cannot_name_a_class_whose_code_would_run(cache, key, unsafe, monkeypatch):
    cache.set_object(key, {Safe("/")})
    monkeypatch.setitem(globals(), "Safe", unsafe)
    calls.clear()
    with pytest.raises(DecodeError, match=r"Safe|With"):
        cache.get_object(key)
    assert not calls


@pytest.mark.parametrize("unsafe", [WithFinalizer, WithHash, WithProperty, WithBase, WithCall])
def test_class_that_a_reader_refuses_is_not_stored(cache, key, unsafe):
    with pytest.raises(TypeError, match=f"{unsafe.__name__} .*allow_pickle"):
        cache.set_object(key, unsafe("/"))


@pytest.mark.parametrize(
    "wrap_batch",
    [
        *(lambda x, tag=tag: ["converted", tag, [x]] for tag in packed_values.CONVERSIONS),
        lambda x: ["scalars", x],
        lambda x: ["vectors", ["literal", [1]], x],
        lambda x: ["list", x, []],
        lambda x: ["dict", x, [], []],
        lambda x: ["bytes", x, [0, 0]],
        lambda x: ["object_arrays", [x], []],
    ],
)
def test_writer_cannot_pass_a_record_to_a_decoder(wrap_batch):
    regions = packed_values.AlignedParts()
    batch = packed_values.ValueEncoder(regions, allows_records=True).encode_batch([Lazy("/")])
    parts = objects.prepend_description([wrap_batch(batch)], regions)
    data = b"".join([objects.PACKED_VALUE_HEADER, *parts])
    calls.clear()
    with pytest.raises(DecodeError):
        objects.decode_object(objects.DESCRIBED_CONTENT_TYPE, data, allow_pickle=False)
    assert not calls


def test_attribute_cannot_hide_a_method():
    with pytest.raises(TypeError, match="hides the method"):
        records.RecordLayout(Lazy).build_record({"path": "/", "to_series": None})


def test_reader_imports_no_module(cache, key, monkeypatch):
    class LazyModule(types.ModuleType):
        def __getattribute__(self, name):
            calls.append(name)

    cache.set_object(key, Safe("/"))
    for module in None, LazyModule("lazy"):
        with monkeypatch.context() as patch, pytest.raises(DecodeError, match="import or define"):
            patch.setitem(sys.modules, __name__, module)
            calls.clear()
            cache.get_object(key)
        assert "Safe" not in calls


def test_changed_fields_and_local_classes_are_refused(cache, key, monkeypatch):
    cache.set_object(key, Pair(1, 2))
    monkeypatch.setitem(globals(), "Pair", collections.namedtuple("Pair", "right left"))
    with pytest.raises(DecodeError, match="stored with the fields"):
        cache.get_object(key)
    with pytest.raises(TypeError, match="top level"):
        cache.set_object(key, collections.namedtuple("Local", "a")(1))


def test_allow_pickle_still_pickles_a_record(cache, key):
    cache.set_object(key, Row(1), allow_pickle=True)
    assert cache.stat(key).content_type == "application/x-python-pickle"
