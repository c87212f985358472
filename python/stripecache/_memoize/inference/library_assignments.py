"""Finds the data inside installed packages that the user's code assigns or updates.

A library keeps settings, caches and counters in the same kinds of variable. Only the program's own
statements show which of them are inputs.
"""

import collections
import dis
import functools
import sys
from collections.abc import Collection, Iterator
from types import CodeType, ModuleType
from typing import Any, NamedTuple

from stripecache._memoize.hashing.bytecode import (
    GLOBAL_LOADS,
    LOCAL_OPCODES,
    OMITTED_OPERATIONS,
    find_imports,
    get_variables,
    skip_attributes,
    skip_operand,
)
from stripecache._memoize.hashing.definitions import UNBOUND, find_member, has_plain_attribute
from stripecache._memoize.hashing.packages import identify_module, identify_namespace, user_packages
from stripecache._memoize.hashing.reference_hash import DICT_TYPES, INSERTION_METHODS
from stripecache._memoize.inference.library_patches import (
    OMITTED_MODULES,
    Patch,
    find_package_modules,
    get_namespace,
    is_user_code,
    is_user_module,
)
from stripecache._memoize.inference.program_code import (
    compile_cell,
    list_cells,
    load_module_code,
    walk_code,
)

OMITTED_PACKAGES = OMITTED_MODULES | {"logging", "warnings"}
CONTAINER_TYPES = list, set, collections.OrderedDict, *DICT_TYPES
UPDATE_METHODS = INSERTION_METHODS | {"clear", "discard", "pop", "remove", "setdefault"}
VARIABLE_STORES = "STORE_DEREF", "STORE_FAST", "STORE_GLOBAL", "STORE_NAME"
SCANNED_NAMES = UPDATE_METHODS | {"setattr"}
SCANNED_OPCODES = frozenset(
    dis.opmap[x] for x in ("DELETE_SUBSCR", "IMPORT_NAME", "STORE_ATTR", "STORE_SUBSCR")
)


class Target(NamedTuple):
    """A dotted name that a statement assigns, or whose container it updates."""

    path: tuple[str, ...]
    is_update: bool
    inserting_function: str = ""  # The qualified name of the function, if it calls `append`.


class CodeScan(NamedTuple):
    targets: set[Target]  # Each path starts with a name in sys.modules.
    seeds_duckdb: bool


def is_item_update(instructions: list[dis.Instruction], index: int) -> bool:
    """Returns whether subscripts start at `index`, and end in an assignment or an update."""
    while (end := skip_operand(instructions, index)) > index:
        operation, index = instructions[end], end + 1
        if operation.opname != "BINARY_SUBSCR" and operation.argrepr != "[]":
            is_augmented = (operation.opname, operation.arg) == ("COPY", 2)
            return is_augmented or operation.opname in ("DELETE_SUBSCR", "STORE_SUBSCR")
        following = instructions[index]
        if following.opcode in dis.hasname and following.argval in UPDATE_METHODS:
            return True
    return False


def list_loaded_paths(
    instructions: list[dis.Instruction],
) -> Iterator[tuple[tuple[str, ...], int, int]]:
    """Yields each dotted name, and the indexes after its variable and after its attributes."""
    for start, load in enumerate(instructions, 1):
        is_local = load.opcode in LOCAL_OPCODES and "LOAD" in load.opname
        if not is_local and load.opname not in GLOBAL_LOADS:
            continue
        end = skip_attributes(instructions, start)
        yield (get_variables(load)[-1], *(x.argval for x in instructions[start:end])), start, end


def resolve_aliases(
    instructions: list[dis.Instruction],
) -> Iterator[tuple[tuple[str, ...], int, int]]:
    """Like list_loaded_paths. After `table = module.table`, a load of `table` yields both."""
    aliases: dict[str, tuple[str, ...]] = {}
    for path, start, end in list_loaded_paths(instructions):
        yield path, start, end
        if path[0] in aliases:
            path = aliases[path[0]] + path[1:]
            yield path, start, end
        if instructions[end].opname.startswith(VARIABLE_STORES):
            aliases[get_variables(instructions[end])[0]] = path


def find_targets(code: CodeType, instructions: list[dis.Instruction]) -> Iterator[Target]:
    """Each path starts with a variable."""
    for path, start, end in resolve_aliases(instructions):
        callee, following = instructions[start - 2], instructions[end]
        is_setattr = callee.opname in GLOBAL_LOADS and callee.argval == "setattr"
        is_literal = following.opname == "LOAD_CONST" and type(following.argval) is str
        if following.opname == "STORE_ATTR" or (is_setattr and is_literal):
            yield Target((*path, following.argval), is_update=False)
        elif following.opname == "COPY" and instructions[end + 1].opname == "LOAD_ATTR":
            yield Target((*path, instructions[end + 1].argval), is_update=False)
        elif end > start and path[-1] in UPDATE_METHODS:
            can_repeat = path[-1] in ("append", "extend", "insert")
            yield Target(path[:-1], True, code.co_qualname if can_repeat else "")
        elif is_item_update(instructions, end):
            yield Target(path, is_update=True)


def scan_code(module_name: str, module_code: CodeType | None) -> CodeScan:
    targets: set[Target] = set()
    origins: dict[str, set[tuple[str, ...]]] = collections.defaultdict(set)  # By variable.
    seeds_duckdb = False
    for code in walk_code(module_code) if module_code else ():
        seeds_duckdb |= any(type(x) is str and "setseed" in x.lower() for x in code.co_consts)
        if SCANNED_OPCODES.isdisjoint(code.co_code[::2]) and SCANNED_NAMES.isdisjoint(
            code.co_names
        ):
            continue
        instructions = [x for x in dis.get_instructions(code) if x.opname not in OMITTED_OPERATIONS]
        targets.update(find_targets(code, instructions))
        for variable, module, from_names, level, attributes in find_imports(instructions):
            if not level:
                origin = module if from_names else module.partition(".")[0]
                origins[variable].add((origin, *attributes))
    return CodeScan(
        {
            target._replace(path=origin + target.path[1:])
            for target in targets
            for origin in origins.get(target.path[0]) or [(module_name, target.path[0])]
        },
        seeds_duckdb,
    )


@functools.cache
def scan_cell(index: int, source: str) -> list[CodeScan]:
    """With another `index`, the same %run can run an edited file."""
    return [scan_code("__main__", code) for code in compile_cell(source)]


module_scans: dict[str, tuple[object, CodeScan]] = {}  # With the spec, which a reload replaces.


def scan_module(name: str, module: ModuleType) -> CodeScan:
    namespace = get_namespace(module)
    spec = namespace.get("__spec__")
    if name not in module_scans or module_scans[name][0] is not spec:
        module_scans[name] = spec, scan_code(name, load_module_code(namespace))
    return module_scans[name][1]


def find_library_name(value: Any) -> str | None:
    """Returns the name of an installed module or class, "" for one of the user, or else None."""
    if issubclass(type(value), ModuleType):
        namespace = get_namespace(value)
        return str(namespace["__name__"]) if identify_namespace(namespace) else ""
    if issubclass(type(value), type):
        module = getattr(value, "__module__", None)
        return f"{module}.{value.__qualname__}" if identify_module(module) else ""
    return None


def resolve_path(path: tuple[str, ...]) -> Patch:
    """Runs no descriptor. The name of the result is empty unless `path` ends inside a library."""
    owner: Any = None
    name, value = "", sys.modules.get(path[0], UNBOUND)
    for attribute in path[1:]:
        library_name = find_library_name(owner := value)
        name = name if library_name is None else library_name
        name = name and f"{name}.{attribute}"
        if library_name is None:
            value = vars(owner).get(attribute) if has_plain_attribute(owner, attribute) else UNBOUND
            owner = None
        elif issubclass(type(owner), type):
            value = find_member(owner, attribute)
        else:
            value = get_namespace(owner).get(attribute, UNBOUND)
    return Patch(name, owner, path[-1], value)


def can_be_user_package(name: str) -> bool:
    return find_library_name(sys.modules.get(name)) == ""


class ProgramScan:
    """The targets in all of the user's loaded code that can be inside a library."""

    def __init__(self) -> None:
        # Identifying each submodule of the installed packages would take seconds.
        packages = {name.partition(".")[0] for name in sys.modules.copy()}
        modules = find_package_modules({x for x in packages if can_be_user_package(x)})
        scans = [
            scan_module(name, module)
            for name, module in modules.items()
            if type(module) is ModuleType and is_user_module(name)
        ]
        for index, source in enumerate(list_cells().copy()):
            scans += scan_cell(index, str(source))
        self.seeds_duckdb = any(scan.seeds_duckdb for scan in scans)
        self.targets_by_package: dict[str, list[Target]] = {}
        for target in set[Target]().union(*(scan.targets for scan in scans)):
            package = (resolve_path(target.path).name or target.path[0]).partition(".")[0]
            if package not in OMITTED_PACKAGES:
                self.targets_by_package.setdefault(package, []).append(target)

    def list_assignments(self, packages: set[str], function_names: Collection[str]) -> list[Patch]:
        """Omits the lists that only `function_names` extend, which grow with each call."""
        patches: dict[str, Patch] = {}
        for package in packages:
            for path, is_update, inserting_function in self.targets_by_package.get(package, ()):
                name, owner, _, value = patch = resolve_path(path)
                is_data = type(value) in CONTAINER_TYPES if is_update else value is not UNBOUND
                is_data &= owner is None or not is_user_code(value)  # PatchScan finds the others.
                if name and is_data and inserting_function not in function_names:
                    patches[name] = patch
        return [patches[name] for name in sorted(patches)]


@functools.lru_cache(maxsize=1)
def scan_program(*counts: int) -> ProgramScan:
    """`counts` only invalidate the cache."""
    return ProgramScan()


def get_program_scan() -> ProgramScan:
    return scan_program(len(sys.modules), len(list_cells()), len(user_packages))
