"""Runs the package's coroutines on the calling thread."""

from collections.abc import Callable, Coroutine
from typing import Any, TypeVar, cast

T = TypeVar("T")


class StepRunner:
    """Runs the steps of a call without suspending. AsyncClient overrides the methods."""

    async def _call_method(self, target: object, method: str, *arguments: object) -> Any:
        """Calls a method of the native client or of a lease."""
        return getattr(target, method)(*arguments)

    async def _run_function(
        self, runs_inline: bool, function: Callable[..., T], *arguments: object
    ) -> T:
        """Calls a function that would block an event loop, unless `runs_inline`."""
        return function(*arguments)

    def _runs_on_event_loop(self) -> bool:
        return False


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return cast(T, stop.value)
    except RuntimeError as error:
        # Python replaces a StopIteration from the caller's `compute` as it leaves a coroutine.
        if str(error) == "coroutine raised StopIteration" and error.__cause__:
            raise error.__cause__ from None
        raise
    raise AssertionError("a blocking call suspended")
