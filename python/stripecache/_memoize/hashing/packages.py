"""Distinguishes installed packages, which a name and a version identify, from the user's code."""

import contextlib
import functools
import hashlib
import importlib.machinery
import os
import re
import sys
import uuid
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from stripecache._memoize.import_state import PROCESS_START_TIME

OWN_PACKAGE = "stripecache"
STANDARD_LIBRARY = f"{sys.implementation.name} {sys.version_info.major}.{sys.version_info.minor}"
STANDARD_DIRECTORY = Path(os.__file__).parent
EXTENSION_SUFFIXES = tuple(importlib.machinery.EXTENSION_SUFFIXES)
IMMUTABLE_TYPE_FLAG = 1 << 8

# A package that defines a memoized function is the user's code, even if it is installed.
user_packages: set[str | None] = set()


def read_optional_file(path: Path) -> str:
    return path.read_text("utf-8", "replace") if path.is_file() else ""


def find_metadata_directory(root: Path, module_path: Path) -> Path | None:
    """Finds the distribution that installed `module_path`, which is relative to `root`."""
    top_name = module_path.parts[0].partition(".")[0]
    prefix = f"{top_name.lower()}-"
    directories = [*root.glob("*.dist-info"), *root.glob("*.egg-info")]
    for directory in sorted(directories, key=lambda x: (not x.name.lower().startswith(prefix), x)):
        if record := read_optional_file(directory / "RECORD"):
            if f"\n{module_path}," in f"\n{record}":
                return directory
        # Debian removes RECORD. In any other `root`, such metadata is that of a source checkout.
        elif root.name in ("site-packages", "dist-packages") and (
            directory.name.lower().startswith(prefix)
            or top_name in read_optional_file(directory / "top_level.txt").split()
        ):
            return directory
    return None


@functools.cache
def identify_distribution(directory: Path, top_name: str) -> str:
    paths = directory / "METADATA", directory / "PKG-INFO", directory
    headers = re.findall(r"^(Name|Version): *(\S+)", "".join(map(read_optional_file, paths)), re.M)
    fields = dict(reversed(headers))
    identity = f"{fields.get('Name', directory.name)} {fields.get('Version')}"
    if directory.stat().st_mtime > PROCESS_START_TIME:
        loaded_version = getattr(sys.modules.get(top_name), "__version__", None)
        if loaded_version != fields.get("Version"):  # This process may run the previous version.
            return f"{identity} {uuid.uuid4()}"
    is_from_source = (directory / "direct_url.json").exists()
    if is_from_source and read_optional_file(directory / "INSTALLER").strip() != "conda":
        # `pip install .` installs edited code under an unchanged version.
        hashes = re.findall(r"\.(?:py|so),(\S+)", read_optional_file(directory / "RECORD"))
        return f"{identity} {hashlib.sha256(ascii(sorted(hashes)).encode()).hexdigest()}"
    return identity


def hash_extension(path: Path) -> str:
    """Returns a unique value if the file may have been replaced since this process loaded it."""
    with contextlib.suppress(FileNotFoundError):
        digest = hashlib.sha256(path.read_bytes()).hexdigest()
        is_mapped = bytes(path.resolve()) + b"\n" in Path("/proc/self/maps").read_bytes()
        if is_mapped or path.stat().st_ctime < PROCESS_START_TIME:
            return digest
    return uuid.uuid4().hex


def is_own_namespace(namespace: Mapping[str, Any]) -> bool:
    """Returns whether `namespace` holds the globals of a module of stripecache."""
    return str(namespace.get("__package__")).partition(".")[0] == OWN_PACKAGE


@functools.cache
def identify_file(module_name: str, file_name: str) -> str | None:
    top_name = module_name.partition(".")[0]
    if top_name == OWN_PACKAGE:
        return f"{top_name} {sys.modules[top_name].__version__}"
    path = Path(file_name)
    is_extension = file_name.endswith(EXTENSION_SUFFIXES)
    for top_path in path, *path.parents:
        root = top_path.parent
        # The __name__ of an extension module can lack its package.
        if top_path.name.partition(".")[0] == top_name or is_extension:
            is_standard = root == STANDARD_DIRECTORY or root.name == "lib-dynload"
            if is_standard and top_path.name != "site-packages":
                return STANDARD_LIBRARY
            if directory := find_metadata_directory(root, path.relative_to(root)):
                return identify_distribution(directory, top_name)
    return hash_extension(path) if is_extension else None


def identify_namespace(namespace: Mapping[str, Any]) -> str | None:
    """Returns the package and version of the module with these globals, or None for user code."""
    name, file_name = namespace.get("__name__") or "", namespace.get("__file__")
    if name.partition(".")[0] in user_packages and not str(file_name).endswith(EXTENSION_SUFFIXES):
        return None
    if getattr(namespace.get("__spec__"), "origin", None) in ("built-in", "frozen"):
        return STANDARD_LIBRARY
    if file_name:
        return identify_file(name, str(file_name))
    # The submodules of an extension module have no file.
    return identify_module(name.rpartition(".")[0]) if "." in name else None


def identify_module(name: object) -> str | None:
    """Like identify_namespace, for the value of a __module__ attribute."""
    return identify_namespace(
        getattr(sys.modules.get(str(name)), "__dict__", {"__name__": str(name)})
    )


def identify_export(value: object, module_name: object, qualified_name: str) -> str | None:
    """Returns the package and version if `value` has this name in an installed module."""
    identity = identify_module(module_name)
    if identity is None:
        return None
    exported: object = sys.modules[str(module_name)]
    for name in qualified_name.split("."):
        exported = getattr(exported, name, None)
    return identity if exported is value or getattr(exported, "__func__", None) is value else None
