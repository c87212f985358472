"""Finds the variables, attributes and modules that a code object uses, and its digest."""

import bisect
import dataclasses
import dis
import enum
import hashlib
import itertools
import weakref
from collections.abc import Iterator
from types import CodeType
from typing import NamedTuple

ATTRIBUTE_LOADS = ("LOAD_ATTR", "LOAD_METHOD")
GLOBAL_LOADS = ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS")
CONSTANT_LOADS = ("LOAD_CONST", "LOAD_SMALL_INT")
LOCAL_OPCODES = frozenset(dis.haslocal + dis.hasfree)
# These depend on line breaks, and on whether a function was compiled together with the imports of
# its module, as in a script, or separately, as in a notebook.
OMITTED_OPERATIONS = ("NOP", "EXTENDED_ARG", "PUSH_NULL")
# The results of these do not depend on the iteration order of a set.
UNORDERED_FUNCTIONS = frozenset(
    {"all", "any", "bool", "len", "isin", "is_in", "isdisjoint", "issubset", "issuperset"}
)
SORTING_FUNCTIONS = ("max", "min", "sorted")
COMPARISONS = ("CONTAINS_OP", "IS_OP", "COMPARE_OP")
# Dataclasses generate these, and they read every field.
UNORDERED_METHODS = ("__eq__", "__hash__", "__repr__")
FLATTENING_METHODS = ("flatten", "ravel", "tobytes")
# In CodeAnalysis.names, these stand for an argument of one of those, and for an f-string or `%`.
ORDER_ARGUMENT = "<order argument>"
FORMATTED_VALUE = "<formatted value>"
MAX_OPERAND_INSTRUCTION_COUNT = 32


class Access(enum.IntEnum):
    READ = enum.auto()
    INCREMENT = enum.auto()  # count += len(rows)
    ITEM_UPDATE = enum.auto()  # counts[name] += size, or sizes[name] = size
    ITEM_APPEND = enum.auto()  # durations[name].append(duration)


class OrderUse(enum.IntEnum):
    """The sets in a value whose iteration order can affect a result."""

    NONE = enum.auto()
    NESTED = enum.auto()  # sorted(pairs) yields the sets inside `pairs`.
    ALL = enum.auto()


class Reference(NamedTuple):
    """An expression such as `config.paths.root`."""

    variable: str
    attributes: tuple[str, ...] = ()
    access: Access = Access.READ


class Import(NamedTuple):
    """Assigns `attributes` of the result of __import__ to `variable`."""

    variable: str
    module: str
    from_names: tuple[str, ...]
    level: int
    attributes: tuple[str, ...]


@dataclasses.dataclass
class CodeAnalysis:
    """Includes nested functions, classes and comprehensions. The dicts are ordered sets."""

    digest: bytes = b""  # Independent of the file name and of line numbers.
    global_references: dict[Reference, None] = dataclasses.field(default_factory=dict)
    # By the name of a local or free variable.
    local_references: dict[str, dict[Reference, None]] = dataclasses.field(default_factory=dict)
    imports: list[Import] = dataclasses.field(default_factory=list)
    names: set[str] = dataclasses.field(default_factory=set)  # Of globals and attributes.
    assigned_names: set[str] = dataclasses.field(default_factory=set)
    # By the name of each variable and attribute that is loaded.
    order_uses: dict[str, OrderUse] = dataclasses.field(default_factory=dict)
    strings: list[str] = dataclasses.field(default_factory=list)
    # Whether this is a decorator's wrapper that passes on its *args unchanged.
    forwards_arguments: bool = False

    def get_local_references(self, variable: str) -> dict[Reference, None]:
        if variable not in self.local_references or "locals" in self.names or "vars" in self.names:
            return {Reference(variable): None}
        return self.local_references[variable]


def describe_constant(value: object, analysis: CodeAnalysis) -> object:
    if isinstance(value, CodeType):
        return scan_code(value, analysis)
    if isinstance(value, tuple):
        return tuple(describe_constant(element, analysis) for element in value)
    if isinstance(value, frozenset):
        return sorted(ascii(describe_constant(element, analysis)) for element in value)
    if isinstance(value, str):
        analysis.strings.append(value)
    return value


def describe_instructions(
    code: CodeType, instructions: list[dis.Instruction], constants: list[object]
) -> Iterator[object]:
    offsets = [instruction.offset for instruction in instructions]
    for instruction, following in zip(
        instructions, instructions[1:] + instructions[:1], strict=True
    ):
        if following.opname == "STORE_NAME" and following.argval == "__firstlineno__":
            yield "line number"
        elif instruction.opcode in dis.hasconst:
            yield instruction.opname, constants[instruction.arg or 0]
        elif instruction.opname in ATTRIBUTE_LOADS:
            yield "LOAD_ATTR", instruction.argval
        elif instruction.opname == "LOAD_GLOBAL":
            yield instruction.opname, instruction.argval
        elif instruction.opcode in dis.hasjrel:
            yield instruction.opname, bisect.bisect_left(offsets, instruction.argval)
        else:
            yield instruction.opname, instruction.arg
    for entry in dis.Bytecode(code).exception_entries:  # type: ignore[attr-defined]
        bounds = [bisect.bisect_left(offsets, x) for x in (entry.start, entry.end, entry.target)]
        yield bounds, entry.depth, entry.lasti


def get_variables(instruction: dis.Instruction) -> tuple[str, ...]:
    """Since Python 3.13, one instruction can access two local variables."""
    return instruction.argval if isinstance(instruction.argval, tuple) else (instruction.argval,)


def skip_attributes(instructions: list[dis.Instruction], index: int) -> int:
    while instructions[index].opname in ATTRIBUTE_LOADS:
        index += 1
    return index


def skip_operand(instructions: list[dis.Instruction], start: int) -> int:
    """Returns the index after the expression at `start`, or `start` if it is not a simple one."""
    depth, end = 0, start
    for index, instruction in enumerate(
        instructions[start : start + MAX_OPERAND_INSTRUCTION_COUNT], start
    ):
        match instruction.opname:
            case "PRECALL" | "KW_NAMES":
                continue
            case "CALL" | "CALL_KW":
                input_count = instruction.argval + 1 + (instruction.opname == "CALL_KW")
            case "BUILD_STRING" | "BUILD_TUPLE":
                input_count = instruction.argval
            case "BINARY_OP" | "BINARY_SUBSCR" | "FORMAT_WITH_SPEC":
                input_count = 2
            case "FORMAT_VALUE":
                input_count = 1 + instruction.argval[1]
            case "LOAD_ATTR" | "LOAD_METHOD" | "FORMAT_SIMPLE":
                input_count = 1
            case "LOAD_CONST" | "LOAD_SMALL_INT" | "LOAD_GLOBAL" | "LOAD_DEREF":
                input_count = 0
            case name if name.startswith("LOAD_FAST"):
                input_count = 1 - len(get_variables(instruction))
            case _:
                break
        if input_count > depth:
            break
        depth += 1 - input_count
        if depth == 1:
            end = index + 1
    return end


def classify_access(target: str | None, instructions: list[dis.Instruction], index: int) -> Access:
    """`index` follows the load of a value, and `target` is the variable that holds that value."""
    if not instructions[index].opname.startswith("LOAD_"):
        return Access.READ
    index = skip_operand(instructions, index)
    match [(x.opname, x.argval) for x in instructions[index : index + 2]]:
        case [("BINARY_OP", _), ("STORE_GLOBAL" | "STORE_DEREF", name)] if name == target:
            return Access.INCREMENT
        case [("COPY", 2), ("COPY", 2)] | [("STORE_SUBSCR", _), _]:
            return Access.ITEM_UPDATE
        case [("BINARY_SUBSCR" | "BINARY_OP", _), ("LOAD_ATTR" | "LOAD_METHOD", "append")]:
            return Access.ITEM_APPEND
    return Access.READ


def parse_reference(variable: str, instructions: list[dis.Instruction], start: int) -> Reference:
    """`start` is the index after the instruction that loads `variable`."""
    end = skip_attributes(instructions, start)
    attributes = tuple(instruction.argval for instruction in instructions[start:end])
    if (instructions[end].opname, instructions[end].arg) == ("COPY", 1):  # statistics.count += 1
        load, index = instructions[end + 1], skip_operand(instructions, end + 2)
        operations = [x.opname for x in (load, *instructions[index : index + 3])]
        if operations == ["LOAD_ATTR", "BINARY_OP", "SWAP", "STORE_ATTR"]:
            return Reference(variable, (*attributes, load.argval), Access.INCREMENT)
    access = classify_access(None if attributes else variable, instructions, end)
    return Reference(variable, attributes, access)


def find_references(
    code: CodeType, instructions: list[dis.Instruction], analysis: CodeAnalysis
) -> None:
    cell_names = code.co_cellvars + code.co_freevars
    for next_index, instruction in enumerate(instructions, 1):
        operation = instruction.opname
        if operation in GLOBAL_LOADS:
            reference = parse_reference(instruction.argval, instructions, next_index)
            analysis.global_references[reference] = None
        elif operation in ("STORE_GLOBAL", "STORE_ATTR"):
            analysis.assigned_names.add(instruction.argval)
        elif instruction.opcode in LOCAL_OPCODES and "LOAD" in operation:
            *others, last = get_variables(instruction)
            references = [parse_reference(last, instructions, next_index)]
            if operation.startswith("LOAD"):
                references += map(Reference, others)
            for reference in references:
                # Any other load of a cell passes it to nested code, which is scanned too.
                if "DEREF" in operation or reference.variable not in cell_names:
                    analysis.local_references.setdefault(reference.variable, {})[reference] = None


def classify_order_use(instructions: list[dis.Instruction], index: int) -> OrderUse:
    """`index` is that of the instruction that loads the value."""
    start, end = index, index + 1
    while instructions[start].opname in ATTRIBUTE_LOADS:
        start -= 1
    while instructions[end].opname in CONSTANT_LOADS and (
        instructions[end + 1].opname == "BINARY_SUBSCR" or instructions[end + 1].argrepr == "[]"
    ):
        end += 2
    consumer = instructions[end]
    if consumer.opname in ATTRIBUTE_LOADS:
        return OrderUse.NONE if consumer.argval in UNORDERED_FUNCTIONS else OrderUse.ALL
    if consumer.opname.startswith("LOAD_"):  # It may be the right operand of a comparison.
        operation = instructions[skip_attributes(instructions, end + 1)].opname
        is_compared = operation in COMPARISONS and len(get_variables(consumer)) == 1
        return OrderUse.NONE if is_compared else OrderUse.ALL
    callee = instructions[start - 1]
    if consumer.opname in ("PRECALL", "CALL") and callee.opname in GLOBAL_LOADS + ATTRIBUTE_LOADS:
        if callee.argval in SORTING_FUNCTIONS:
            return OrderUse.NESTED
        return OrderUse.NONE if callee.argval in UNORDERED_FUNCTIONS else OrderUse.ALL
    is_tested = consumer.opname.startswith((*COMPARISONS, "TO_BOOL", "POP_JUMP"))
    return OrderUse.NONE if is_tested else OrderUse.ALL


def find_order_uses(
    code: CodeType, instructions: list[dis.Instruction], analysis: CodeAnalysis
) -> None:
    for index, instruction in enumerate(instructions):
        is_local = instruction.opcode in LOCAL_OPCODES and "LOAD" in instruction.opname
        if not is_local and instruction.opname not in GLOBAL_LOADS + ATTRIBUTE_LOADS:
            continue
        *others, last = get_variables(instruction)
        stored = [x.argval for x in instructions[index : index + 3] if x.opname == "STORE_ATTR"]
        if "__setattr__" in code.co_names:  # As in the constructor of a frozen dataclass.
            stored.append(instructions[index - 1].argval)
        for name in *others, last:
            is_cell = name in code.co_cellvars + code.co_freevars
            # A constructor's `self.names = names`, and a capture by nested code, keep the name.
            is_copied = code.co_name == "__init__" and name in stored
            if is_local and (is_copied or (is_cell and "DEREF" not in instruction.opname)):
                continue
            use = OrderUse.ALL if name in others else classify_order_use(instructions, index)
            analysis.order_uses[name] = max(use, analysis.order_uses.get(name, use))


def find_operations(instructions: list[dis.Instruction]) -> Iterator[str]:
    for instruction, following in itertools.pairwise(instructions):
        if instruction.opname in ATTRIBUTE_LOADS and instruction.argval in FLATTENING_METHODS:
            if following.opname not in ("PRECALL", "CALL") or following.arg:
                yield ORDER_ARGUMENT
        elif instruction.opname.startswith("FORMAT_") or instruction.argrepr == "%":
            yield FORMATTED_VALUE


def find_imports(instructions: list[dis.Instruction]) -> Iterator[Import]:
    for index, statement in enumerate(instructions):
        if statement.opname != "IMPORT_NAME":
            continue
        level, from_names = instructions[index - 2].argval, instructions[index - 1].argval or ()
        attributes: tuple[str, ...] = ()
        remaining_count = len(from_names) or 1
        for instruction in instructions[index + 1 :]:
            if instruction.opname == "IMPORT_FROM":
                attributes += (instruction.argval,)
            elif instruction.opname.startswith("STORE_"):
                variable = get_variables(instruction)[0]
                yield Import(variable, statement.argval, from_names, level, attributes)
                attributes = ()
                remaining_count -= 1
                if remaining_count == 0:
                    break


def is_forwarding_arguments(code: CodeType, instructions: list[dis.Instruction]) -> bool:
    if code.co_argcount or len(code.co_varnames) <= code.co_kwonlyargcount:
        return False
    name = code.co_varnames[code.co_kwonlyargcount]
    if any(x.opname.startswith("STORE_") and name in get_variables(x) for x in instructions):
        return False
    forwarding_count: int = sum(
        callee.opname == "LOAD_DEREF"
        and (load.opname.startswith("LOAD_FAST") and load.argval == name)
        and following.opname in ("BUILD_MAP", "CALL_FUNCTION_EX")
        for callee, load, following in zip(
            instructions, instructions[1:], instructions[2:], strict=False
        )
    )
    return 0 < forwarding_count == sum(x.opname == "CALL_FUNCTION_EX" for x in instructions)


def scan_code(code: CodeType, analysis: CodeAnalysis) -> object:
    """Adds what `code` uses to `analysis`, and returns a description of its behavior."""
    constants = [describe_constant(value, analysis) for value in code.co_consts]
    instructions = [x for x in dis.get_instructions(code) if x.opname not in OMITTED_OPERATIONS]
    find_references(code, instructions, analysis)
    if code.co_name not in UNORDERED_METHODS:
        find_order_uses(code, instructions, analysis)
    analysis.imports += find_imports(instructions)
    analysis.names.update(code.co_names, find_operations(instructions))
    analysis.forwards_arguments = is_forwarding_arguments(code, instructions)
    return {
        "signature": (code.co_argcount, code.co_posonlyargcount, code.co_kwonlyargcount),
        "flags": code.co_flags,
        "names": (code.co_name, code.co_names),
        "variables": (code.co_varnames, code.co_cellvars, code.co_freevars),
        "instructions": list(describe_instructions(code, instructions, constants)),
    }


# By id, because the hash of a code object is computed from its contents on each lookup.
analyses: dict[int, CodeAnalysis] = {}


def analyze_code(code: CodeType) -> CodeAnalysis:
    """Returns a result that is cached for the lifetime of `code`, and must not be modified."""
    analysis = analyses.get(id(code))
    if analysis is None:
        analysis = CodeAnalysis()
        analysis.digest = hashlib.sha256(ascii(scan_code(code, analysis)).encode()).digest()
        weakref.finalize(code, analyses.pop, id(code), None)
        analyses[id(code)] = analysis
    return analysis
