"""Finds the views that a function passes to duckdb.register before it can run a query.

The function cannot read what these had before the call, such as the frame of its previous call.
"""

import dis
import sys
from collections.abc import Iterator
from types import ModuleType
from typing import Any

from stripecache._memoize.hashing.bytecode import ATTRIBUTE_LOADS, CONSTANT_LOADS
from stripecache._memoize.hashing.content_hash import ContentHasher
from stripecache._memoize.hashing.packages import identify_module
from stripecache._memoize.inference.text_references import (
    RENAMED_SQL_FUNCTION,
    SQL_FUNCTIONS,
    list_duckdb_functions,
)


def get_stack_effect(instruction: dis.Instruction) -> int:
    """Python 3.11 attributes a part of the effect of CALL to PRECALL."""
    if instruction.opname == "CALL":
        return -1 - int(instruction.argval)
    return dis.stack_effect(instruction.opcode, instruction.arg)


def get_global(instruction: dis.Instruction, namespace: dict[str, Any]) -> object:
    return namespace.get(instruction.argval) if instruction.opname == "LOAD_GLOBAL" else None


def is_register_call(instructions: list[dis.Instruction], namespace: dict[str, Any]) -> bool:
    """Returns whether they load duckdb.register and a literal name."""
    if len(instructions) != 3:
        return False
    module, attribute, argument = instructions
    return (
        get_global(module, namespace) is sys.modules["duckdb"]
        and (attribute.opname in ATTRIBUTE_LOADS and attribute.argval == "register")
        and (argument.opname in CONSTANT_LOADS and type(argument.argval) is str)
    )


def find_registered_views(hasher: ContentHasher) -> Iterator[str]:
    """Only the statements before the first branch or exception handler are certain to run."""
    function: Any = hasher.called_function
    names = hasher.used_names
    if not function or "duckdb.register" not in names or {"getattr", RENAMED_SQL_FUNCTION} & names:
        return
    query_names = list_duckdb_functions() | SQL_FUNCTIONS
    has_query_helper = any(
        x.function is not function and not x.names.isdisjoint(query_names)
        for x in hasher.user_functions
    )
    if has_query_helper and hasher.user_classes:  # Any operator or attribute can call it.
        return
    bytecode: Any = dis.Bytecode(function)
    # The handler of a coroutine's whole body starts at its RESUME, and ends the call.
    instructions = [x for x in bytecode if x.opname != "PRECALL"]
    start = next(x.offset for x in instructions if x.opname == "RESUME")
    handled = [range(x.start, x.end) for x in bytecode.exception_entries if x.start > start]
    view_name, operand_count = None, 0  # The operands above the first argument of register.
    for index, instruction in enumerate(instructions):
        operation, name = instruction.opname, instruction.argval
        if instruction.opcode in dis.hasjrel or any(instruction.offset in x for x in handled):
            return
        if operation in ("MAKE_FUNCTION", "YIELD_VALUE"):
            return
        owner = get_global(instructions[index - 1], function.__globals__)
        is_other_module = type(owner) is ModuleType and identify_module(owner.__name__) not in (
            None,
            identify_module("duckdb"),
        )
        is_other_function = is_other_module and operation in ATTRIBUTE_LOADS  # As pyarrow.table.
        if instruction.opcode in dis.hasname and name in query_names and not is_other_function:
            return
        if view_name and (operation, name, operand_count) == ("CALL", 2, 1):
            yield view_name.lower()
            view_name = None
        elif operation.startswith("CALL") and has_query_helper:
            return
        elif view_name:
            operand_count += get_stack_effect(instruction)
            view_name = view_name if operand_count > 0 else None
        elif is_register_call(instructions[max(0, index - 2) : index + 1], function.__globals__):
            view_name, operand_count = name, 0
