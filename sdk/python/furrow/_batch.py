"""The function that a task calls for several messages at once."""

from collections.abc import Callable, Mapping, Sized
from typing import Any, NamedTuple

from furrow._callbacks import run_callback
from furrow._context import Message

MAX_BATCH_SIZE = 1024
MAX_BATCH_WAIT_SECONDS = 60


class BatchFunction(NamedTuple):
    compute: Callable[[list[Message]], Any]
    max_size: int
    max_wait_seconds: float

    def compute_results(self, messages: list[Message]) -> list[Any]:
        message_count = len(messages)  # The function may modify the list.
        results = run_callback(self.compute, messages)
        if not isinstance(results, Sized) or isinstance(results, str | bytes | Mapping | set | frozenset):
            raise TypeError(f"the batch function returned a {type(results).__name__}; expected a list or an array")
        elements = list(results)  # type: ignore[call-overload]
        if len(elements) != message_count:
            raise ValueError(f"the batch function returned {len(elements)} results for {message_count} messages")
        return elements  # type: ignore[no-any-return]


def check_batch_limits(max_size: int, max_wait_seconds: float) -> None:
    if not isinstance(max_size, int) or not 1 <= max_size <= MAX_BATCH_SIZE:
        raise ValueError(f"max_size is {max_size!r}; expected a whole number from 1 to {MAX_BATCH_SIZE}")
    if not 0 <= max_wait_seconds <= MAX_BATCH_WAIT_SECONDS:
        raise ValueError(f"max_wait_seconds is {max_wait_seconds!r}; expected 0 to {MAX_BATCH_WAIT_SECONDS}")
