"""Finds the user's code that is assigned to an installed module or class, or registered there."""

import ast
import atexit
import functools
import importlib.util
import inspect
import operator
import re
import sys
from collections.abc import Iterator, Mapping
from itertools import chain
from types import FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from stripecache._memoize.hashing.packages import (
    IMMUTABLE_TYPE_FLAG,
    OWN_PACKAGE,
    identify_module,
    identify_namespace,
)
from stripecache._memoize.inference.class_settings import find_class_settings

# Interactive shells and test runners assign to these, and a key has the built-ins that it names.
OMITTED_MODULES = frozenset({"builtins", "sys", OWN_PACKAGE})
MAX_REGISTRY_SIZE = 1024


def is_user_module(name: object) -> bool:
    """Code that a library generates has no module, and Cython's runtime has no file."""
    has_file = type(name) is str and "__file__" in getattr(sys.modules.get(name), "__dict__", ())
    return name == "__main__" or (has_file and identify_module(name) is None)


def is_user_code(value: Any) -> bool:
    cls = type(value)
    if cls is FunctionType:
        return is_user_module(value.__globals__.get("__name__"))
    if cls in (MethodType, classmethod, staticmethod):
        return is_user_code(value.__func__)
    if cls in (functools.partial, functools.partialmethod, functools.cached_property):
        return is_user_code(value.func)
    if cls is property:
        return is_user_code(value.fget)
    return is_user_module(getattr(value if issubclass(cls, type) else cls, "__module__", None))


@functools.lru_cache(maxsize=256)
def is_defined_in_source(owner: Any, name: str) -> bool:
    """Returns True also if the source of the module or class `owner` is not available."""
    if name.startswith("_") or any(name in vars(x) for x in getattr(owner, "__mro__", ())[1:]):
        return True
    try:
        source = inspect.getsource(inspect.getmodule(owner) or owner)
    except (OSError, TypeError):
        return True
    # A definition, an attribute, a string, or an element of an import statement.
    pattern = r"""(def |class |import |[."'])NAME\b|^\s*NAME\s*[:=,]|^from .*(\bNAME\b|\*)"""
    return re.search(pattern.replace("NAME", re.escape(name)), source, re.MULTILINE) is not None


@functools.lru_cache(maxsize=256)
def list_import_origins(module: ModuleType, name: str) -> list[tuple[str, str]]:
    """Returns the module and the attribute of each `from` statement that can assign `name`."""
    try:
        nodes = ast.walk(ast.parse(inspect.getsource(module)))
        return [
            (
                importlib.util.resolve_name("." * x.level + (x.module or ""), module.__package__),
                alias.name if alias.asname else name,
            )
            for x in nodes
            if isinstance(x, ast.ImportFrom)
            for alias in x.names
            if (alias.asname or alias.name) in (name, "*")
        ]
    except (ImportError, OSError, SyntaxError, TypeError):
        return []


def is_imported(module: ModuleType, name: str, value: object) -> bool:
    """A library can import from a package that counts as the user's code. That is no patch."""
    return any(
        inspect.getattr_static(sys.modules.get(origin), attribute, None) is value
        for origin, attribute in list_import_origins(module, name)
    )


class Patch(NamedTuple):
    name: str
    owner: object  # A module or a class, or None for a registry.
    key: object
    value: object

    def is_known_to_library(self) -> bool:
        """Returns False for a new attribute, which only code that names it can call."""
        return self.owner is None or is_defined_in_source(self.owner, str(self.key))


def find_package_modules(packages: set[str]) -> dict[str, ModuleType]:
    return {
        name: module
        for name, module in sys.modules.copy().items()
        if name.partition(".")[0] in packages and issubclass(type(module), ModuleType)
    }


def get_namespace(module: ModuleType) -> dict[str, Any]:
    """vars would load a lazy module."""
    namespace: dict[str, Any] = object.__getattribute__(module, "__dict__")
    return namespace


def find_namespaces(
    module_names: frozenset[str], packages: set[str]
) -> Iterator[tuple[str, Any, Mapping[Any, object]]]:
    """Yields those of the modules, of all classes in their packages, and their public dicts."""
    classes: dict[int, type] = {}
    for name, module in find_package_modules(packages).items():
        namespace = get_namespace(module)
        if name in module_names:
            yield name, module, namespace
        for value in list(namespace.values()):
            if issubclass(type(value), type) and (
                name in module_names or str(value.__module__).partition(".")[0] in packages
            ):
                classes |= {id(cls): cls for cls in value.__mro__}
    for cls in classes.values():
        if not cls.__flags__ & IMMUTABLE_TYPE_FLAG and identify_module(cls.__module__):
            yield cls.__name__, cls, vars(cls)
            for name, value in list(vars(cls).items()):
                is_registry = type(value) is dict and len(value) <= MAX_REGISTRY_SIZE
                if is_registry and not name.startswith("_"):
                    yield f"{cls.__name__}.{name}", None, value


class PatchScan:
    """The patches of some modules, and a snapshot that shows when to search them again."""

    def __init__(self, module_names: frozenset[str]) -> None:
        self.module_count = len(sys.modules)
        self.packages = {name.partition(".")[0] for name in module_names}
        self.modules = find_package_modules(self.packages)
        namespaces = list(find_namespaces(module_names, self.packages))
        self.views = [namespace.values() for *_, namespace in namespaces]
        # The other variables of a submodule are state that the library changes by itself.
        callables = [
            (name, module, key, value)
            for name, module in self.modules.items()
            if name not in module_names and identify_namespace(get_namespace(module))
            for key, value in list(get_namespace(module).items())
            if callable(value)
        ]
        self.callable_namespaces = [get_namespace(module) for _, module, _, _ in callables]
        self.callable_names = [key for _, _, key, _ in callables]
        self.snapshot = self.read_values()
        patches = [
            Patch(f"{name}.{getattr(key, '__name__', key)}", owner, key, value)
            for name, owner, namespace in namespaces
            for key, value in list(namespace.items())
            if is_user_code(value)
        ]
        patches += (
            Patch(f"{name}.{key}", module, key, value)
            for name, module, key, value in callables
            if is_user_code(value) and not is_imported(module, key, value)
        )
        # The order of imports must not matter, unlike that within a registry.
        self.patches = sorted(patches, key=lambda x: x.name.rpartition(".")[0])
        classes = (owner for _, owner, _ in namespaces if issubclass(type(owner), type))
        settings = chain.from_iterable(map(find_class_settings, classes))
        self.class_settings = sorted(settings, key=operator.itemgetter(0))

    def read_values(self) -> list[object]:
        callables = map(dict.get, self.callable_namespaces, self.callable_names)
        return [*chain.from_iterable(self.views), *callables]

    def is_unchanged(self) -> bool:
        if (module_count := len(sys.modules)) != self.module_count:
            if find_package_modules(self.packages) != self.modules:
                return False
            self.module_count = module_count
        values = self.read_values()
        return len(values) == len(self.snapshot) and all(map(operator.is_, values, self.snapshot))


@functools.lru_cache(maxsize=256)
def get_last_scan(module_names: frozenset[str]) -> list[PatchScan]:
    return [PatchScan(module_names)]


# DuckDB crashes at exit if the variables of its module outlive the interpreter.
atexit.register(get_last_scan.cache_clear)


def get_current_scan(used_names: set[str]) -> PatchScan | None:
    """`used_names` has "module." for each installed module that the code references."""
    module_names = frozenset(
        name[:-1]
        for name in used_names
        if name.endswith(".") and name.partition(".")[0] not in OMITTED_MODULES
    )
    if not module_names:
        return None
    scans = get_last_scan(module_names)
    if not scans[0].is_unchanged():
        scans[0] = PatchScan(module_names)
    return scans[0]
