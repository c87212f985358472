"""Finds out whether a result depends on the global generator of `random` or of a library.

Their state cannot be part of a key: a hit does not advance it, so consecutive calls would return
one draw. A result with draws is instead shared only among callers whose generator has no seed.
"""

import _random
import abc
import contextlib
import functools
import importlib._bootstrap
import inspect
import os
import random
import re
import sys
from collections.abc import Collection, Iterator
from contextvars import ContextVar
from typing import Any

from stripecache._memoize.import_state import INITIAL_RANDOM_STATE
from stripecache._memoize.inference.observations import (
    activation_lock,
    wrap_method,
    wrapped_methods,
)

WORD_COUNT = 624  # Of the state of a Mersenne Twister.
WORD_MASK = 2**32 - 1
# A generator that is further from its initial state counts as seeded.
MAX_REPLAYED_STATE_COUNT = 1024
# These draw from `random` to select workers, delays and samples, which do not affect a result.
SCHEDULING_MODULES = (
    "dask.sizeof",
    "distributed.comm.core",
    "distributed.protocol.compression",
    "distributed.scheduler",
    "distributed.utils_comm",
)
# A random operation whose seed is null, in the MessagePack or CBOR of a Polars plan.
POLARS_DRAW_PATTERN = re.compile(rb"(Random|Sample).{0,128}?seed[\xc0\xf6]", re.DOTALL)
POLARS_CLASSES = (
    ("polars", "DataFrame"),
    ("polars", "Expr"),
    ("polars", "Series"),
    ("polars.expr.list", "ExprListNameSpace"),
)

enclosing_observers: ContextVar[tuple["DrawObserver", ...]] = ContextVar(
    "enclosing_observers", default=()
)
active_observers: set["DrawObserver"] = set()  # Of all threads and tasks.
# In a Dask worker, those of the calls whose tasks can seed a generator on any thread.
process_observers: set["DrawObserver"] = set()


def has_entropy_seed(state: tuple[int, ...]) -> bool:
    """Returns whether `state` is that of seed(None), before any draw.

    This inverts init_by_array, which repeats a program's seed to fill WORD_COUNT words.
    """
    if state[0] != 2**31:
        return False

    def mix_word(word: int, factor: int) -> int:
        return (word ^ word >> 30) * factor & WORD_MASK

    constant, previous, seed_words = 19650218, 0, set()
    for index in range(1, WORD_COUNT):
        constant = mix_word(constant, 1812433253) + index & WORD_MASK
        word = (state[index] + index & WORD_MASK) ^ mix_word(state[index - 1], 1566083941)
        seed_words.add(word - (constant ^ mix_word(previous, 1664525)) & WORD_MASK)
        previous = word
    return len(seed_words) > WORD_COUNT - 5


def is_unseeded_state(state: tuple[int, ...]) -> bool:
    """Returns whether `random` has had no seed, given its state at the import of stripecache."""
    if has_entropy_seed(state):
        return True
    if not has_entropy_seed(INITIAL_RANDOM_STATE[1]):
        return False
    replay = random.Random()
    replay.setstate(INITIAL_RANDOM_STATE)
    for _ in range(MAX_REPLAYED_STATE_COUNT):
        replay.getrandbits(32 * WORD_COUNT)
        if replay.getstate()[1][:WORD_COUNT] == state[:WORD_COUNT]:
            return True
    return False


class GlobalGenerator(abc.ABC):
    name: str  # For memoize's `ignore`.
    advice: str  # How a function becomes independent of an earlier seed.

    def report_draw(self) -> None:
        """Records a draw that leaves the state here unchanged: of a hit, a worker or a copy.

        A thread inherits no context, so code outside of all calls may work for any of them.
        """
        for observer in enclosing_observers.get() or active_observers.copy():
            observer.add_generator(self)

    @abc.abstractmethod
    def read_state(self) -> object: ...

    @abc.abstractmethod
    def is_seeded(self) -> bool: ...

    @contextlib.contextmanager
    def report_replacement(self, is_restored: bool) -> Iterator[None]:
        """Encloses a call that seeds the generator, or that restores a saved state."""
        observers = enclosing_observers.get() or tuple(process_observers)
        for observer in observers:
            observer.record_draws(self)
            observer.reseeded_generators.add(self)
        for other in active_observers.difference(observers):
            if self in other.reseeded_generators:
                for observer in other, *observers:
                    observer.contended_generators.add(self)
        yield
        for observer in observers:
            if is_restored and self.read_state() == observer.initial_states[self]:
                observer.reseeded_generators.discard(self)


class StandardGenerator(GlobalGenerator):
    """`random` does not record a seed, so the class of its instance is replaced by one that does.

    Replacing random.seed would miss an earlier `from random import seed`.
    """

    name = "random"
    advice = "call random.seed in the function"

    has_seed: bool | None = None  # Until enable_seed_reports.

    def enable_seed_reports(self) -> None:
        with activation_lock:
            if self.has_seed is None:
                self.has_seed = not is_unseeded_state(random.getstate()[1])
                self.replace_class()

    def replace_class(self) -> None:
        generator = self

        class SeedReporter(_random.Random):
            """The methods of random.Random call these through super()."""

            def seed(self, seed: object = None, /) -> None:
                with generator.report_replacement(is_restored=False):
                    super().seed(seed)
                generator.has_seed = seed is not None

            def setstate(self, state: Any, /) -> None:
                with generator.report_replacement(is_restored=True):
                    super().setstate(state)
                generator.has_seed = True

        instance = vars(random)["_inst"]

        def reduce_instance(self: random.Random) -> object:
            generator.report_draw()
            return random.Random, (), self.getstate()

        members = {"__module__": "random", "__reduce__": reduce_instance}
        instance.__class__ = type("Random", (type(instance), SeedReporter), members)

    def read_state(self) -> object:
        return random.getstate()

    def is_seeded(self) -> bool:
        self.enable_seed_reports()
        return bool(self.has_seed)


class NumpyGenerator(GlobalGenerator):
    name = "numpy.random"
    advice = "call numpy.random.seed in the function"
    replaced_bit_generator: object = None  # Another thread may still be drawing from it.
    is_import_interrupted = False

    def note_interrupted_import(self) -> None:
        """In a child of fork, another thread's lock of the submodule is never released."""
        self.is_import_interrupted = "numpy.random" in vars(importlib._bootstrap)["_module_locks"]

    def get_instance(self) -> Any:
        if self.is_import_interrupted:
            return getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)
        # NumPy 2 imports the submodule on first use, which could be during a call.
        module = getattr(sys.modules.get("numpy"), "random", None)
        return module and module.mtrand._rand

    def read_state(self) -> object:
        if not (instance := self.get_instance()):
            return None
        state = instance.get_state(legacy=False)
        return [x.tolist() if hasattr(x, "tolist") else x for x in flatten_values(state)]

    def is_seeded(self) -> bool:
        if not (instance := self.get_instance()):
            return False
        self.enable_seed_reports()
        return has_program_seed(instance)

    def enable_seed_reports(self) -> None:
        """Replaces the bit generator by an instance of a subclass, with the same state."""
        instance = self.get_instance()
        if not instance or type(instance._bit_generator) is not sys.modules["numpy.random"].MT19937:
            return
        original = self.replaced_bit_generator = instance._bit_generator
        replacement = make_reporting_class(original.__class__, self)(original._seed_seq)
        replacement.has_seed = has_program_seed(instance)
        state = instance.get_state()
        instance.__init__(replacement)
        instance.set_state(state)
        replacement.is_global = True


class DaskGenerator(NumpyGenerator):
    """The functions of dask.array.random share a RandomState, which their first call creates."""

    name = "dask.random"
    advice = "call dask.array.random.seed in the function"
    initial_state: object = None  # If enable_seed_reports created the generator.
    is_unused_at_fork = False

    def get_module(self) -> Any:
        """Dask's option array.query-planning selects one of two."""
        return getattr(sys.modules.get("dask.array"), "random", None)

    def get_instance(self) -> Any:
        states = getattr(self.get_module(), "_cached_states", {})
        return getattr(states.get("numpy"), "_numpy_state", None)

    def enable_seed_reports(self) -> None:
        module = self.get_module()
        if hasattr(module, "_cached_states") and not self.get_instance():
            state = module.RandomState(RandomState=sys.modules["numpy"].random.RandomState)
            module._cached_states.setdefault("numpy", state)
            self.initial_state = self.read_state()
        super().enable_seed_reports()

    def prepare_fork(self) -> None:
        """In the child, reading the state could wait for the lock of a thread that has ended."""
        has_initial_state = self.initial_state is not None
        self.is_unused_at_fork = has_initial_state and self.read_state() == self.initial_state

    def discard_unused_instance(self) -> None:
        """Without memoize, each forked process would create its own from new entropy."""
        if self.is_unused_at_fork:
            self.get_module()._cached_states.pop("numpy", None)


class DaskSubmoduleGenerator(DaskGenerator):
    """With array.query-planning, an import from dask.array.random still gets the other module."""

    name = "dask.array.random"

    def get_module(self) -> Any:
        module = sys.modules.get(self.name)
        return None if module is super().get_module() else module


def has_program_seed(instance: Any) -> bool:
    """`instance` is a numpy.random.RandomState."""
    bit_generator = instance._bit_generator
    if hasattr(bit_generator, "has_seed"):
        return bool(bit_generator.has_seed)
    if bit_generator._seed_seq is None:  # Also after seed(None), which Dask's workers call.
        words = bit_generator.state["state"].get("key", [0])
        return not has_entropy_seed(tuple(map(int, words)))
    entropy = getattr(bit_generator._seed_seq, "entropy", None)  # By default, 128 random bits.
    return not isinstance(entropy, int) or entropy < 2**64 or has_assigned_state(bit_generator)


def has_assigned_state(bit_generator: Any) -> bool:
    """set_state keeps the seed sequence, which then does not lead to the state."""
    words = bit_generator.state["state"].get("key")
    if type(bit_generator).__name__ != "MT19937":
        return True
    replay = type(bit_generator)(bit_generator._seed_seq)
    for _ in range(MAX_REPLAYED_STATE_COUNT):
        if (replay.state["state"]["key"] == words).all():
            return False
        replay.random_raw(WORD_COUNT, output=False)
    return True


def flatten_values(state: dict[str, Any]) -> Iterator[Any]:
    for value in state.values():
        yield from flatten_values(value) if isinstance(value, dict) else [value]


@functools.cache
def make_reporting_class(base: Any, generator: GlobalGenerator) -> Any:
    class MT19937(base):  # type: ignore[misc]
        __module__ = base.__module__
        is_global = False

        def _legacy_seeding(self, seed: object) -> None:
            with generator.report_replacement(is_restored=False):
                super()._legacy_seeding(seed)
            self.has_seed = seed is not None

        def __setattr__(self, name: str, value: object) -> None:
            with contextlib.ExitStack() as stack:
                if name == "state" and self.is_global:
                    stack.enter_context(generator.report_replacement(is_restored=True))
                    self.has_seed = True
                super().__setattr__(name, value)

        def __reduce__(self) -> Any:
            if self.is_global:
                generator.report_draw()
            copy = base(0)
            copy.state = self.state
            return copy.__reduce__()

    return MT19937


class TorchGenerator(GlobalGenerator):
    """Nothing shows whether it has a seed, or when it got one."""

    name = "torch.random"
    advice = "pass a torch.Generator"

    def read_state(self) -> object:
        generator = getattr(sys.modules.get("torch"), "default_generator", None)
        return generator and generator.get_state().tolist()

    def is_seeded(self) -> bool:
        return True


class PolarsGenerator(GlobalGenerator):
    """Its state cannot be read, so this counts the calls of the methods that draw from it."""

    name = "polars.random"
    advice = "pass `seed`, call polars.set_random_seed in the function"
    draw_count = 0

    def wrap_methods(self) -> None:
        for module_name, class_name in POLARS_CLASSES:
            cls = getattr(sys.modules.get(module_name), class_name, None)
            for name in "rank", "sample", "shuffle":
                wrap_method(cls, name, self.count_draw)
        native_module = getattr(sys.modules.get("polars.functions.random"), "plr", None)
        wrap_method(native_module, "set_random_seed", self.report_seed)

    def list_unobserved_functions(self) -> list[object]:
        """Code can have kept a reference to a method from before wrap_methods."""
        classes = [getattr(sys.modules.get(module), name, None) for module, name in POLARS_CLASSES]
        return [method for (owner, _), method in wrapped_methods.copy().items() if owner in classes]

    def read_state(self) -> object:
        self.wrap_methods()
        return self.draw_count

    def is_seeded(self) -> bool:
        return True

    def count_draw(self, method: Any, /, *arguments: object, **keywords: object) -> object:
        result = method(*arguments, **keywords)
        values = inspect.signature(method).bind_partial(*arguments).arguments | keywords
        if values.get("seed") is None and (
            method.__name__ != "rank" or values.get("method") == "random"
        ):
            self.draw_count += 1
        return result

    def report_seed(self, function: Any, /, *arguments: object) -> object:
        with self.report_replacement(is_restored=False):
            return function(*arguments)


def has_polars_draw(plan: Any) -> bool:
    """An expression or a lazy frame draws when it runs, which can be long after it was built."""
    polars = sys.modules["polars"]
    frame = polars.LazyFrame().select(plan) if isinstance(plan, polars.Expr) else plan
    return POLARS_DRAW_PATTERN.search(frame.__getstate__()) is not None


def separate_scheduling_draws() -> None:
    for module in map(sys.modules.get, SCHEDULING_MODULES):
        if getattr(module, "random", None) is random:
            vars(module)["random"] = random.Random()
        elif getattr(module, "randint", None) is random.randint:
            vars(module)["randint"] = random.Random().randint


NUMPY_GENERATOR = NumpyGenerator()
os.register_at_fork(after_in_child=NUMPY_GENERATOR.note_interrupted_import)
DASK_GENERATORS = (DaskGenerator(), DaskSubmoduleGenerator())
for dask_generator in DASK_GENERATORS:
    os.register_at_fork(
        before=dask_generator.prepare_fork, after_in_child=dask_generator.discard_unused_instance
    )
POLARS_GENERATOR = PolarsGenerator()
STANDARD_GENERATOR = StandardGenerator()
GENERATORS = {
    generator.name: generator
    for generator in (
        NUMPY_GENERATOR,
        *DASK_GENERATORS,
        STANDARD_GENERATOR,
        POLARS_GENERATOR,
        TorchGenerator(),
    )
}


def enable_generator_reports() -> None:
    """Runs when memoize decorates a function."""
    STANDARD_GENERATOR.enable_seed_reports()
    NUMPY_GENERATOR.enable_seed_reports()  # Nothing else shows a later set_state.
    POLARS_GENERATOR.wrap_methods()  # During a call, it would change the key of a bound method.


class DrawObserver:
    """Finds the generators from which one call draws before it seeds them itself."""

    def __init__(self, ignored_names: Collection[str]) -> None:
        self.ignored_names = ignored_names
        self.initial_states: dict[GlobalGenerator, object] = {}
        self.seeded_generators: set[GlobalGenerator] = set()  # Before the call.
        self.reseeded_generators: set[GlobalGenerator] = set()  # By the call.
        self.contended_generators: set[GlobalGenerator] = set()  # By it and by concurrent code.
        self.drawn_generators: set[GlobalGenerator] = set()

    def record_initial_states(self) -> None:
        for generator in STANDARD_GENERATOR, NUMPY_GENERATOR, *DASK_GENERATORS:
            generator.enable_seed_reports()
        separate_scheduling_draws()
        self.initial_states = {x: x.read_state() for x in GENERATORS.values()}
        self.seeded_generators.update(x for x in GENERATORS.values() if x.is_seeded())

    @contextlib.contextmanager
    def observe_draws(self) -> Iterator[None]:
        self.record_initial_states()
        token = enclosing_observers.set((*enclosing_observers.get(), self))
        active_observers.add(self)
        try:
            yield
        finally:
            active_observers.discard(self)
            # The garbage collector destroys an unfinished coroutine in another context.
            with contextlib.suppress(ValueError):
                enclosing_observers.reset(token)
        for generator in GENERATORS.values():
            self.record_draws(generator)
        for drawn_generator in self.drawn_generators.copy():
            drawn_generator.report_draw()

    def record_draws(self, generator: GlobalGenerator) -> None:
        if generator.read_state() != self.initial_states[generator]:
            self.add_generator(generator)

    def add_generator(self, generator: GlobalGenerator) -> None:
        if generator not in self.reseeded_generators and generator.name not in self.ignored_names:
            self.drawn_generators.add(generator)

    def has_used_generator(self) -> bool:
        return bool(self.drawn_generators or self.reseeded_generators)

    def explain_seeded_draws(self) -> str | None:
        """Returns why the result must not be stored, if so."""
        for generator in self.contended_generators:
            return (
                f"the call and another thread or task both called {generator.name}.seed; create a "
                "generator in the function"
            )
        for generator in self.drawn_generators & self.seeded_generators:
            return (
                f"the call drew from the global generator of {generator.name}, which may have a "
                f"seed from outside it; {generator.advice}, or pass "
                f"ignore=[{generator.name!r}] to memoize"
            )
        return None


def accept_stored_draws(generator: GlobalGenerator) -> bool:
    """Returns whether the caller may use a result that drew from `generator` without a seed."""
    if generator.is_seeded():
        return False
    generator.report_draw()
    return True
