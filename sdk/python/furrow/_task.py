"""Task definitions."""

import sys
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from furrow._context import Context, Message
from furrow._instance import Definition
from furrow._protocol import serve_node

State = TypeVar("State")
StartHandler = TypeVar("StartHandler", bound=Callable[..., None])


class Task(Definition, Generic[StartHandler]):
    """A handler that furrow.stateless or furrow.stateful has decorated."""

    def on_start(self, handler: StartHandler) -> StartHandler:
        """Decorate the task's first logged step. It has the parameters of the main handler, except the message."""
        self.start_handler = handler
        return handler

    def run(self) -> None:
        """Serve the node that started this program, and then exit."""
        sys.exit(serve_node(self))


def stateless(handler: Callable[[Context, Message], None]) -> Task[Callable[[Context], None]]:
    """Decorate a handler that keeps nothing between messages. It recovers without replay."""
    return Task(handler, None)


def stateful(
    create_state: Callable[[], State],
) -> Callable[[Callable[[Context, State, Message], None]], Task[Callable[[Context, State], None]]]:
    """Decorate a handler that modifies a state in place. create_state is a type, such as dict or a dataclass."""

    def create_task(handler: Callable[[Context, State, Message], None]) -> Task[Any]:
        return Task(handler, create_state)

    return create_task
