"""The key under key_policy="declared", which follows no reference of the code."""

import inspect
from typing import Any

from stripecache._memoize.call_hasher import CallHasher, MemoizedFunction
from stripecache._memoize.hashing.bytecode import analyze_code
from stripecache._memoize.hashing.definitions import list_closure_readers, read_defaults
from stripecache._memoize.hashing.reference_hash import normalize_module_name


class DeclaredHasher(CallHasher):
    def write_memoized_function(self, memoized: MemoizedFunction) -> None:
        self.write_settings(memoized, includes_inputs=False)  # The key has the paths.
        self.write_own_code(memoized.function)

    def write_user_definition(self, definition: Any) -> None:
        """In an argument, a class counts by its name, and a function with what it captures."""
        self.tokens.append((normalize_module_name(definition.__module__), definition.__qualname__))
        if inspect.isfunction(definition) and self.visit_object(definition):
            self.tokens.append(analyze_code(definition.__code__).digest)
            closure = {name: read() for name, read in list_closure_readers(definition).items()}
            self.write_attributes([definition.__name__], read_defaults(definition) | closure)

    def write_indirect_references(self) -> None:
        pass

    def write_library_options(self, can_use_session: bool = True) -> None:
        pass
