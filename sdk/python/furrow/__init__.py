"""Write Furrow tasks in Python. See furrow.testing for unit tests, and furrow.client to publish and consume."""

from furrow._context import Config, Context, Message, Output, RecordError, Retry, Window
from furrow._keyed import KeyedState
from furrow._task import Task, keyed, stateful, stateless

__all__ = [
    "Config",
    "Context",
    "KeyedState",
    "Message",
    "Output",
    "RecordError",
    "Retry",
    "Task",
    "Window",
    "keyed",
    "stateful",
    "stateless",
]
