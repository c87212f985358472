"""Names the observed inputs of a call that its key omits, and hashes their current values.

A name is sys.argv, sys.argv.0, os.getcwd, or a prefix followed by that of an environment variable,
a global, a definition or a package. It can come from the cluster, so reading one imports nothing.
"""

import ast
import functools
import importlib.util
import os
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType
from typing import Any

from stripecache._memoize.call_hasher import CallHasher
from stripecache._memoize.files.conditions import DIRECTORY_NAME
from stripecache._memoize.hashing.bytecode import Access, Reference
from stripecache._memoize.hashing.definitions import UNBOUND
from stripecache._memoize.hashing.packages import (
    OWN_PACKAGE,
    STANDARD_LIBRARY,
    identify_file,
    identify_module,
)
from stripecache._memoize.hashing.reference_hash import normalize_module_name
from stripecache._memoize.inference.observations import (
    ALL_NAMES,
    ARGUMENTS_NAME,
    PROGRAM_NAME,
    EnvironmentReader,
    Observations,
)
from stripecache._memoize.inference.pandas_scopes import PANDAS_VARIABLE_PREFIX

ENVIRONMENT_PREFIX, VARIABLE_PREFIX, DEFINITION_PREFIX, PACKAGE_PREFIX = "$@&^"


def resolve_reference(reference: str) -> object:
    """Returns the value of "module:name.attribute", or UNBOUND."""
    module, _, path = reference.partition(":")
    value = sys.modules.get(module, UNBOUND)
    for name in filter(None, path.split(".")):
        value = getattr(value, name, UNBOUND)
    return value


def find_dotted_names(node: ast.AST) -> Iterator[str]:
    base, attributes = node, list[str]()
    while isinstance(base, ast.Attribute):
        attributes.insert(0, base.attr)
        base = base.value
    if isinstance(base, ast.Name):
        yield ".".join([base.id, *attributes])
    else:
        for child in ast.iter_child_nodes(base):
            yield from find_dotted_names(child)


@functools.lru_cache(maxsize=1024)
def parse_expression(source: str) -> tuple[str, ...]:
    """Returns the names that it reads. Generated functions and classes are not expressions."""
    try:
        statements = ast.parse(source.strip()).body
    except (SyntaxError, ValueError):
        return ()
    values = (x.value for x in statements if isinstance(x, (ast.Expr, ast.Assign)))
    return tuple(name for value in values for name in find_dotted_names(value))


def list_namespaces(hasher: CallHasher) -> list[dict[str, Any]]:
    namespaces = (entry.function.__globals__ for entry in hasher.user_functions)
    return list({id(namespace): namespace for namespace in namespaces}.values())


def find_variable_inputs(
    hasher: CallHasher, expressions: Iterable[tuple[str, frozenset[str]]]
) -> Iterator[str]:
    hashed = hasher.text_variables | {
        (id(entry.function.__globals__), ".".join((x.variable, *x.attributes)))
        for entry in hasher.user_functions
        for x in entry.analysis.global_references
        if x.access is Access.READ and not x.attributes
    }
    names = {
        name.removeprefix(PANDAS_VARIABLE_PREFIX)
        for source, local_names in expressions
        for name in parse_expression(source)
        if name.partition(".")[0] not in local_names
    }
    for name in names:
        variable = name.partition(".")[0]
        if variable not in hasher.scope.ignored_names and any(
            variable in x and hashed.isdisjoint([(id(x), name), (id(x), variable)])
            for x in list_namespaces(hasher)
        ):
            yield VARIABLE_PREFIX + name


def find_unpickled_inputs(hasher: CallHasher, names: Iterable[tuple[str, str]]) -> Iterator[str]:
    hashed_ids = {definition_id for definition_id, _ in hasher.definition_indexes}
    for module, name in names:
        package, top_name = identify_module(module), module.partition(".")[0]
        if package is None and module in sys.modules:
            reference = f"{normalize_module_name(module)}:{name}"
            is_ignored = not hasher.scope.ignored_names.isdisjoint((name, f"{module}.{name}"))
            if not is_ignored and id(resolve_reference(reference)) not in hashed_ids:
                yield DEFINITION_PREFIX + reference
        elif package not in (None, STANDARD_LIBRARY) and top_name != OWN_PACKAGE:
            if f"{top_name}." not in hasher.used_names:
                yield PACKAGE_PREFIX + top_name


def find_inputs(hasher: CallHasher, observations: Observations) -> set[str]:
    """Raises ValueError if the call read a value that this process does not have now."""
    inputs = observations.inputs.copy()
    if any(value is sys.argv for _, value in hasher.visited.values()):
        inputs -= {ARGUMENTS_NAME, PROGRAM_NAME}
    # A function that ctypes finds by its name is not hooked, and can open a relative path.
    if "ctypes." in hasher.used_names and DIRECTORY_NAME not in hasher.scope.ignored_names:
        inputs.add(DIRECTORY_NAME)
    # A library's own variables, such as its thread count, differ between hosts.
    strings = set(hasher.collect_strings()) - {ALL_NAMES}
    readers = {EnvironmentReader.USER}
    if "environ" in hasher.used_names:
        readers.add(EnvironmentReader.LIBRARY_WITH_ARGUMENT)
    for name, value, reader in observations.environment.copy():
        if reader in readers or name in strings:
            if os.environ.get(name) != value:
                raise ValueError(
                    f"the environment variable {name} changed during the call, or has another "
                    "value in a worker; list it in memoize's `ignore` if that does not matter"
                )
            if name not in hasher.environment_names:
                inputs.add(ENVIRONMENT_PREFIX + name)
    inputs.update(find_variable_inputs(hasher, observations.expressions.copy()))
    inputs.update(find_unpickled_inputs(hasher, observations.unpickled_names.copy()))
    return widen_environment(inputs) if ENVIRONMENT_PREFIX + ALL_NAMES in inputs else inputs


def widen_environment(inputs: set[str]) -> set[str]:
    """Replaces the environment variables among `inputs` by the whole environment."""
    return {ENVIRONMENT_PREFIX + ALL_NAMES if x[0] == ENVIRONMENT_PREFIX else x for x in inputs}


def widen_definitions(inputs: set[str]) -> set[str]:
    """Replaces each class or function among `inputs` by all those of its module."""

    def widen_name(name: str) -> str:
        module, _, path = name[1:].partition(":")
        if name[0] != DEFINITION_PREFIX or path.partition(".")[0] not in read_definitions(module):
            return name
        return f"{DEFINITION_PREFIX}{module}:{ALL_NAMES}"

    return set(map(widen_name, inputs))


def read_definitions(module: str) -> dict[str, object]:
    variables = sorted(getattr(sys.modules.get(module), "__dict__", {}).copy().items())
    return {name: value for name, value in variables if isinstance(value, (type, FunctionType))}


def read_input(name: str) -> object:
    prefix, subject = name[:1], name[1:]
    if name == ARGUMENTS_NAME:
        return sys.argv[1:]
    if name == PROGRAM_NAME:
        return list(map(os.path.basename, sys.argv[:1]))
    if name == DIRECTORY_NAME:
        try:
            return os.getcwd()
        except OSError as error:
            raise ValueError(
                f"the call can have read a relative path, but getcwd failed: {error}"
            ) from None
    if prefix == ENVIRONMENT_PREFIX:
        return sorted(os.environ.items()) if subject == ALL_NAMES else os.environ.get(subject)
    if prefix == DEFINITION_PREFIX:
        module, _, path = subject.partition(":")
        return read_definitions(module) if path == ALL_NAMES else resolve_reference(subject)
    if prefix == PACKAGE_PREFIX and subject.isidentifier():
        specification = importlib.util.find_spec(subject)
        return specification and identify_file(subject, str(specification.origin))
    raise ValueError(f"the input {name!r} is not supported")


def hash_inputs(call_hasher: CallHasher, names: Iterable[str]) -> bytes:
    """Raises TypeError or ValueError if an input has no known content."""
    hasher = CallHasher(call_hasher.scope)
    for name in names:
        if name.startswith(VARIABLE_PREFIX):
            variable, *attributes = name[1:].split(".")
            for namespace in list_namespaces(call_hasher):
                reference = Reference(variable, tuple(attributes))
                hasher.write_reference(reference, namespace.get(variable, UNBOUND))
        else:
            hasher.write_named(name, read_input(name))
    hasher.write_indirect_references()
    hasher.write_library_options()
    if hasher.incomplete_reason:
        raise ValueError(hasher.incomplete_reason)
    return hasher.get_digest()
