"""Task definitions."""

import sys
from collections.abc import Awaitable, Callable
from typing import Any, Generic, TypeVar

from furrow._batch import BatchFunction, check_batch_limits
from furrow._callbacks import reject_generator_function
from furrow._context import Context, Message
from furrow._instance import Definition
from furrow._keyed import KeyedState
from furrow._protocol import serve_node

State = TypeVar("State")
HandlerResult = Awaitable[None] | None
StartHandler = TypeVar("StartHandler", bound=Callable[..., HandlerResult])
BatchHandler = TypeVar("BatchHandler", bound=Callable[[list[Message]], Any])


class Task(Definition, Generic[StartHandler]):
    """A handler that furrow.keyed, furrow.stateless or furrow.stateful has decorated."""

    def on_start(self, handler: StartHandler) -> StartHandler:
        """Decorate the task's first logged step. It has the parameters of the main handler, except the message."""
        reject_generator_function(handler)
        self.start_handler = handler
        return handler

    def on_batch(self, *, max_size: int, max_wait_seconds: float = 0) -> Callable[[BatchHandler], BatchHandler]:
        """Decorate a function that returns one result for each of up to max_size messages, such as a model's inference.

        The main handler then gets each message in a step of its own, with its result in context.batch_result. A result
        that is an exception fails only its message. An idle task waits up to max_wait_seconds for a full batch.
        The function gets no timers, must not use the task's state, and may see a message more than once.
        """
        check_batch_limits(max_size, max_wait_seconds)

        def set_batch_function(handler: BatchHandler) -> BatchHandler:
            reject_generator_function(handler)
            if self.batch_function is not None:
                raise TypeError("on_batch is used twice; a task has at most one batch function")
            self.batch_function = BatchFunction(handler, max_size, max_wait_seconds)
            return handler

        return set_batch_function

    def run(self) -> None:
        """Serve the node that started this program, and then exit."""
        sys.exit(serve_node(self))


def stateless(handler: Callable[[Context, Message], HandlerResult]) -> Task[Callable[[Context], HandlerResult]]:
    """Decorate a handler that keeps nothing between messages. It recovers without replay."""
    return Task(handler, None)


def keyed(
    create_value: Callable[[], State],
) -> Callable[
    [Callable[[Context, KeyedState[State], Message], HandlerResult]],
    Task[Callable[[Context, KeyedState[State]], HandlerResult]],
]:
    """Decorate a handler whose state the node stores under the message's key. It recovers without replay.

    create_value is a type, such as int, list or a dataclass, that gives the initial state.value of each key.
    """

    def create_task(handler: Callable[[Context, KeyedState[State], Message], HandlerResult]) -> Task[Any]:
        task: Task[Any] = Task(handler, None)
        task.create_keyed_value = create_value
        return task

    return create_task


def stateful(
    create_state: Callable[[], State],
) -> Callable[[Callable[[Context, State, Message], HandlerResult]], Task[Callable[[Context, State], HandlerResult]]]:
    """Decorate a handler that modifies a state in place. create_state is a type, such as dict or a dataclass."""

    def create_task(handler: Callable[[Context, State, Message], HandlerResult]) -> Task[Any]:
        return Task(handler, create_state)

    return create_task
