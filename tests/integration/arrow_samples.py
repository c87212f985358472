"""Seeded random Arrow tables whose buffers also contain rows that the table does not show."""

import contextlib
import decimal
from random import Random

import pyarrow as pa
import pyarrow.compute as pc

from object_samples import ROW_COUNTS

TEXT_TYPES = [pa.string(), pa.large_string(), pa.binary(), pa.large_binary()]
TEXT_TYPES += [pa.dictionary(pa.int16(), pa.string())]
# Earlier versions cannot cast views, so set_object refuses them.
if int(pa.__version__.split(".")[0]) >= 18:
    TEXT_TYPES += [pa.string_view(), pa.binary_view()]
NUMBER_TYPES = [pa.int8(), pa.uint16(), pa.float32(), pa.int64(), pa.date32(), pa.time32("s")]
NUMBER_TYPES += [pa.timestamp("us", "UTC"), pa.duration("ms")]
OTHER_TYPES = [pa.null(), pa.bool_(), pa.binary(3), pa.decimal128(9, 2), pa.decimal256(50, 2)]


def draw_type(random, depth=2):
    if depth == 0 or random.random() < 0.4:
        return random.choice(TEXT_TYPES + NUMBER_TYPES + OTHER_TYPES)
    inner = draw_type(random, depth - 1)
    return random.choice(
        [
            pa.list_(inner),
            pa.large_list(inner),
            pa.list_view(inner),
            pa.large_list_view(inner),
            pa.list_(inner, 2),
            pa.map_(pa.string(), inner),
            pa.struct([("x", inner), pa.field("required", pa.int64(), nullable=False)]),
        ]
    )


def draw_value(random, data_type, nullable=True):
    if data_type == pa.null() or (nullable and random.random() < 0.1):
        return None
    if data_type in TEXT_TYPES:
        return random.randbytes(random.choice([5, 20])).hex()
    if data_type in NUMBER_TYPES:
        return random.randrange(128)
    if data_type == pa.bool_():
        return random.random() < 0.5
    if data_type == pa.binary(3):
        return random.randbytes(3)
    if pa.types.is_decimal(data_type):
        return decimal.Decimal(random.randrange(10**6)) / 100
    if pa.types.is_struct(data_type):
        return {field.name: draw_value(random, field.type, field.nullable) for field in data_type}
    length = getattr(data_type, "list_size", random.randrange(4))
    field = data_type.field(0)
    return [draw_value(random, field.type, field.nullable) for _ in range(length)]


def draw_column(random, row_randoms, is_masked):
    """Draws the value of each row from that row's generator."""

    def draw_array(data_type):
        return pa.array([draw_value(source, data_type) for source in row_randoms], data_type)

    kind = "plain" if any(is_masked) else random.choice(["plain"] * 6 + ["sparse", "dense", "runs"])
    if kind == "plain":
        array = draw_array(draw_type(random))
        if any(is_masked) and array.type != pa.null():
            (array,) = pa.StructArray.from_arrays([array], [""], mask=pa.array(is_masked)).flatten()
        if pa.types.is_fixed_size_list(array.type) and array.type.value_type in NUMBER_TYPES:
            return pa.fixed_shape_tensor(array.type.value_type, [2]).wrap_array(array)
        return array
    children = [draw_array(pa.int64()), draw_array(pa.string())]
    if kind == "runs":
        return pc.run_end_encode(children[1])
    codes = pa.array([source.randrange(2) for source in row_randoms], pa.int8())
    if kind == "sparse":
        return pa.UnionArray.from_sparse(codes, children)
    return pa.UnionArray.from_dense(codes, pa.array(range(len(codes)), pa.int32()), children)


def get_cells(table):
    """PyArrow 16 converts a sliced sparse union incorrectly, so this copies each chunk first."""
    return [
        [cell for chunk in column.chunks for cell in pa.concat_arrays([chunk]).to_pylist()]
        for column in table.columns
    ]


def make_derived_arrow_table(seed, hidden_seed=0):
    """`hidden_seed` determines only the values outside of the slices and under the nulls."""
    random, hidden_random = Random(seed), Random(f"hidden {hidden_seed}")
    row_count = random.choice(ROW_COUNTS)
    slices = [
        range(*sorted(random.choices(range(row_count + 1), k=2)))
        for _ in range(random.choice([1, 1, 3]))
    ]
    mask_probability = random.choice([0, 0, 0.3, 1])
    is_masked = [random.random() < mask_probability for _ in range(row_count)]
    row_randoms = [
        random if any(index in rows for rows in slices) and not is_masked[index] else hidden_random
        for index in range(row_count)
    ]
    table = pa.table({name: draw_column(random, row_randoms, is_masked) for name in "abc"})
    return pa.concat_tables([table.slice(rows.start, len(rows)) for rows in slices])


class WrapperType(pa.ExtensionType):
    def __init__(self, storage_type):
        super().__init__(storage_type, "test.wrapper")

    def __arrow_ext_serialize__(self):
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, storage_type, serialized):
        return cls(storage_type)


pa.register_extension_type(WrapperType(pa.null()))


def make_layered_array(random):
    """Nests encodings and extension types in any order, including those that IPC cannot store."""
    data_type = draw_type(random, 1)
    array = pa.array([draw_value(random, data_type) for _ in range(3)], data_type)
    wrappers = [
        lambda values: pa.ExtensionArray.from_storage(WrapperType(values.type), values),
        lambda values: pa.DictionaryArray.from_arrays([2, 0, 1], values),
        lambda values: pa.RunEndEncodedArray.from_arrays([1, 2, 3], values),
        lambda values: pa.UnionArray.from_sparse(pa.array([0] * 3, pa.int8()), [values]),
        lambda values: pa.ListArray.from_arrays([0, 2, 2, 3], values),
        lambda values: pa.StructArray.from_arrays([values], ["x"]),
    ]
    for wrap_array in random.choices(wrappers, k=random.randint(1, 3)):
        with contextlib.suppress(pa.ArrowInvalid):
            array = wrap_array(array)
    return array
