"""Finds the calls in a function whose arguments are literals, or variables that its key contains.

The text of any other call can come from a file, a table or a computation, and can name anything.
"""

import collections
import dataclasses
import dis
import functools
import inspect
import re
from types import CodeType
from typing import NamedTuple

from stripecache._memoize.hashing.bytecode import (
    ATTRIBUTE_LOADS,
    CONSTANT_LOADS,
    LOCAL_OPCODES,
    get_variables,
)

PLACEHOLDER = "\0"  # Stands for the value of a variable.
NEUTRAL_OPERATIONS = frozenset(
    {"CONVERT_VALUE", "EXTENDED_ARG", "FORMAT_SIMPLE", "KW_NAMES", "NOP", "PRECALL", "PUSH_NULL"}
)
# These methods of a DuckDB relation return its rows.
FETCH_METHOD_PATTERN = re.compile(r"arrow|df|fetch\w+|pl|to_(arrow_\w+|df)")


class Operand(NamedTuple):
    template: str | None = None  # None if the value is not known.
    variables: frozenset[str] = frozenset()  # The parameters and globals in `template`.
    name: str = ""  # Of the global or attribute that it was loaded from.
    is_container: bool = False  # Code can modify it through a local variable.
    receiver: str = ""  # The global variable of which it is an attribute.
    callee: tuple[str, str] | None = None  # The receiver and name of the call that returned it.


@dataclasses.dataclass
class CallArguments:
    # By the name of the function or method.
    known_calls: dict[str, list[list[Operand]]] = dataclasses.field(default_factory=dict)
    load_counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    attribute_names: set[str] = dataclasses.field(default_factory=set)
    # The receiver and name of each load, unless its call's result is only fetched or discarded.
    escaping_loads: list[tuple[str, str]] = dataclasses.field(default_factory=list)

    def list_known_arguments(self, name: str) -> list[Operand] | None:
        """Returns None unless each load of `name` is a call whose arguments are known."""
        calls = self.known_calls.get(name, [])
        is_known = len(calls) == self.load_counts[name]
        return [argument for call in calls for argument in call] if is_known else None


def join_operands(operands: list[Operand], is_container: bool) -> Operand:
    if any(x.template is None for x in operands):
        return Operand()
    template = (" " if is_container else "").join(str(x.template) for x in operands)
    return Operand(template, frozenset().union(*(x.variables for x in operands)), "", is_container)


def count_inputs(instruction: dis.Instruction) -> int | None:
    """Returns None for an operation that scan_calls does not model."""
    match instruction.opname:
        case "BUILD_LIST" | "BUILD_STRING" | "BUILD_TUPLE":
            return int(instruction.argval)
        case "BUILD_MAP":
            return 2 * int(instruction.argval)
        case "BUILD_CONST_KEY_MAP" | "CALL":
            return int(instruction.argval) + 1
        case "CALL_KW":
            return int(instruction.argval) + 2
        case "FORMAT_VALUE":
            return 1 + int(instruction.argval[1])
        case "FORMAT_WITH_SPEC" | "LIST_EXTEND":
            return 2
    return None


def scan_calls(code: CodeType, calls: CallArguments, parameters: tuple[str, ...]) -> None:
    """Models the top of the stack, without the NULL and the `self` that accompany a function."""
    instructions = list(dis.get_instructions(code))
    stores = collections.Counter(
        get_variables(x)[index]
        for x in instructions
        if x.opcode in LOCAL_OPCODES
        for index, verb in enumerate(re.findall("LOAD|STORE", x.opname))
        if verb == "STORE"
    )
    values = {x: Operand(PLACEHOLDER, frozenset([x])) for x in parameters if not stores[x]}
    declared = inspect.getargs(code)
    stores.update([*declared.args, declared.varargs or "", declared.varkw or ""])
    stack: list[Operand] = []
    for instruction in instructions:
        operation, name = instruction.opname, instruction.argval
        if instruction.is_jump_target:
            stack.clear()
        top = stack[-1] if stack else Operand()
        receiver = top.name if operation in ATTRIBUTE_LOADS and top.variables else ""
        if operation in (*ATTRIBUTE_LOADS, "IMPORT_FROM", "LOAD_GLOBAL", "LOAD_NAME"):
            calls.load_counts[name] += 1
            calls.escaping_loads.append((receiver, name))
        if operation in (*ATTRIBUTE_LOADS, "IMPORT_FROM"):
            calls.attribute_names.add(name)
        is_fetch = operation in ATTRIBUTE_LOADS and FETCH_METHOD_PATTERN.fullmatch(name)
        if top.callee and (is_fetch or operation == "POP_TOP"):
            calls.escaping_loads.remove(top.callee)
        count = count_inputs(instruction)
        if operation in NEUTRAL_OPERATIONS:
            continue
        if operation in CONSTANT_LOADS:
            stack.append(Operand(name if isinstance(name, str) else " "))
        elif operation == "LOAD_GLOBAL":
            stack.append(Operand(PLACEHOLDER, frozenset([name]), name))
        elif operation in ATTRIBUTE_LOADS:
            stack[-1:] = [Operand(name=name, receiver=receiver)]
        elif operation == "LOAD_DEREF":  # Nested code can assign to the cell.
            stack.append(Operand())
        elif operation.startswith("LOAD_FAST"):
            stack += (values.get(x, Operand()) for x in get_variables(instruction))
        elif operation == "STORE_FAST" and stack and stores[name] == 1:
            value = stack.pop()
            values[name] = Operand() if value.is_container else value._replace(name="", callee=None)
        elif count is None or count > len(stack):
            stack.clear()
        else:
            operands = [stack.pop() for _ in range(count)][::-1]
            if operation.startswith("CALL"):
                if all(x.template is not None for x in operands[1:]):
                    calls.known_calls.setdefault(operands[0].name, []).append(operands[1:])
                callee = operands[0].receiver, operands[0].name
                stack.append(Operand(callee=callee if callee[1] else None))
            elif operation.startswith("FORMAT"):
                stack.append(operands[0])
            else:
                stack.append(join_operands(operands, operation != "BUILD_STRING"))
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            scan_calls(constant, calls, ())


@functools.lru_cache(maxsize=1024)
def analyze_calls(code: CodeType) -> CallArguments:
    """The result must not be modified."""
    calls = CallArguments()
    scan_calls(code, calls, code.co_varnames[: code.co_argcount + code.co_kwonlyargcount])
    return calls


def find_name_fragments(template: str) -> list[str]:
    """Returns the constant parts of names such as f"{region}_sales". All names contain ""."""
    words = re.findall(r"[\w\0]+", template.lower())
    joined_words = [word for word in words if PLACEHOLDER in word and len(word) > 1]
    fragments = [part for word in joined_words for part in word.split(PLACEHOLDER) if part]
    return [""] if PLACEHOLDER * 2 in template else fragments
