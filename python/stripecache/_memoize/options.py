"""The options of memoize."""

import dataclasses
import os
from collections.abc import Callable, Collection, Iterable
from typing import Any, Literal, get_args

from stripecache._calls.computation import ComputeOptions

InputPath = str | bytes | os.PathLike[Any]
InputPaths = InputPath | Iterable[InputPath]
Inputs = InputPaths | Callable[..., InputPaths]
KeyPolicy = Literal["inferred", "declared"]


@dataclasses.dataclass
class MemoizeOptions:
    version: object
    prefix: str | None
    ignore: Collection[str]
    inputs: Inputs
    key_policy: KeyPolicy
    compute_options: ComputeOptions

    def __post_init__(self) -> None:
        if self.key_policy not in get_args(KeyPolicy):
            raise ValueError(
                f"key_policy must be 'inferred' or 'declared', not {self.key_policy!r}"
            )
