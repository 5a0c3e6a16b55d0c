"""Tracks which code runs within a recorded function, and so is skipped by a replay.

That includes the threads and pool jobs that the function starts. Python passes them no context, so this module wraps
Thread.start and ThreadPoolExecutor.submit.
"""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, cast


class _Scope:
    is_open = True


_current_scope: ContextVar[_Scope | None] = ContextVar("current_scope")
_THREAD_ATTRIBUTE = "_furrow_record_scope"
_current_worker = threading.local()


def _find_open_scope() -> _Scope | None:
    scope = _current_scope.get(getattr(threading.current_thread(), _THREAD_ATTRIBUTE, None))
    return scope if scope is not None and scope.is_open else None


def is_recording() -> bool:
    return _find_open_scope() is not None


def is_in_executor() -> bool:
    """Return whether this thread runs jobs of a ThreadPoolExecutor, for which is_recording is exact."""
    return hasattr(_current_worker, "has_run_job")


@contextlib.contextmanager
def open_scope() -> Iterator[None]:
    token = _current_scope.set(scope := _Scope())
    try:
        yield
    finally:
        scope.is_open = False
        _current_scope.reset(token)


def _run_in_scope(scope: _Scope | None, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
    _current_worker.has_run_job = True
    token = _current_scope.set(scope)
    try:
        return function(*arguments, **keywords)
    finally:
        _current_scope.reset(token)


@functools.cache
def wrap_thread_functions() -> None:
    from concurrent.futures import ThreadPoolExecutor  # The import would delay the start of every task.

    original_start, original_submit = threading.Thread.start, ThreadPoolExecutor.submit

    def start_thread(thread: threading.Thread) -> None:
        if (scope := _find_open_scope()) is not None:
            setattr(thread, _THREAD_ATTRIBUTE, scope)
        original_start(thread)

    def submit_job(pool: ThreadPoolExecutor, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
        return original_submit(pool, _run_in_scope, _find_open_scope(), function, *arguments, **keywords)

    cast(Any, threading.Thread).start, cast(Any, ThreadPoolExecutor).submit = start_thread, submit_job
