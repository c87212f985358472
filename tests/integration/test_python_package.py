"""The structure of the Python package, and the effects of importing it."""

import ast
import graphlib
import subprocess
import sys

import pytest

from harness import SOURCE_DIRECTORY

# Prints what differs from before the import of stripecache, once after each step.
PROCESS_CHANGES = """
import asyncio, atexit, gc, os, random, signal, sys, threading, uuid
hook_count = 0
def count_hooks(event, _):
    global hook_count
    hook_count += event == "sys.addaudithook"
sys.addaudithook(count_hooks)
def read_state():
    return {
        "audit hooks": hook_count,
        "environment": (dict(os.environ), dict(vars(type(os.environ)))),
        "exit": atexit._ncallbacks(),
        "gc": gc.callbacks.copy(),
        "inference": any(x.startswith("stripecache._memoize.inference") for x in sys.modules),
        "random": (type(random._inst), random.getstate()),
        "signals": [signal.getsignal(x) for x in signal.valid_signals()],
        "sys": (set(vars(sys)), sys.meta_path.copy()),
        "threads": threading.active_count(),
    }
initial_state = read_state()
def print_changes(): print(*(x for x, value in read_state().items() if value != initial_state[x]))
import stripecache
cache = stripecache.Client(sys.argv[1], timeout=60)
cache.get_or_compute(uuid.uuid4().hex, lambda: 1)
print_changes()
for key_policy in "declared", "inferred":
    cache.memoize(key_policy=key_policy, version=uuid.uuid4())(lambda: 1)()
    print_changes()
"""


def list_imports():
    """Includes those in functions and those for type checks."""
    root = SOURCE_DIRECTORY / "python"
    paths = {
        ".".join(path.relative_to(root).with_suffix("").parts): path
        for path in root.glob("stripecache/**/*.py")
    }
    for module, path in paths.items():
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.ImportFrom):
                assert not node.level, f"{module} has a relative import"
                names = [node.module, *(f"{node.module}.{x.name}" for x in node.names)]
            else:
                names = [x.name for x in node.names] if isinstance(node, ast.Import) else []
            yield from ((module, name) for name in names if name in paths)


@pytest.mark.parametrize("depth", [None, 2], ids=["modules", "subpackages"])
def test_imports_have_no_cycle(depth):
    sorter = graphlib.TopologicalSorter()
    for edge in list_imports():
        importer, imported = (tuple(name.split(".")[:depth]) for name in edge)
        if importer != imported:
            sorter.add(importer, imported)
    order = list(sorter.static_order())  # Raises CycleError, which has the cycle.
    assert order.index(("stripecache", "_errors")) < order.index(("stripecache", "filesystem"))


def test_only_the_inferred_key_policy_changes_the_process(shared_cluster):
    command = [sys.executable, "-c", PROCESS_CHANGES, shared_cluster.address]
    imported, declared, inferred = subprocess.check_output(command, text=True).splitlines()
    assert (imported, declared) == ("", "exit inference")
    assert "audit hooks" in inferred and "random" in inferred
