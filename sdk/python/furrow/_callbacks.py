"""Calls of user code whose body may not have run when the call returns."""

import functools
import inspect
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import asyncio


def reject_generator_function(callback: Callable[..., Any]) -> None:
    """Fail when the task is defined, so that no message uses its attempts."""
    if inspect.isgeneratorfunction(callback) or inspect.isasyncgenfunction(callback):
        raise _create_generator_error(callback)


def run_callback(callback: Callable[..., Any], *arguments: Any) -> Any:
    """Return the result of callback, after awaiting it if it is awaitable."""
    result = callback(*arguments)
    if result is None:
        return None
    while inspect.isawaitable(result):
        result = _get_event_loop().run_until_complete(_await_result(callback, result))
    if inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise _create_generator_error(callback)
    return result


@functools.cache
def _get_event_loop() -> "asyncio.AbstractEventLoop":
    """All steps share one loop, because connections are bound to the loop that opened them."""
    import asyncio  # The import would double the start time of a synchronous task.
    import atexit

    loop = asyncio.new_event_loop()
    atexit.register(loop.close)
    return loop


async def _await_result(callback: Callable[..., Any], awaitable: Awaitable[Any]) -> Any:
    import asyncio

    try:
        result = await awaitable
    finally:
        unfinished = asyncio.all_tasks() - {asyncio.current_task()}
        for task in unfinished:
            task.cancel()
        await asyncio.gather(*unfinished, return_exceptions=True)
    if unfinished:
        raise RuntimeError(f"{_get_name(callback)} returned before {len(unfinished)} asyncio task(s) ended: await them")
    return result


def _create_generator_error(callback: Callable[..., Any]) -> TypeError:
    return TypeError(f"{_get_name(callback)} returns a generator, which nothing iterates: use context.emit, not yield")


def _get_name(callback: Callable[..., Any]) -> str:
    return getattr(callback, "__name__", type(callback).__name__)
