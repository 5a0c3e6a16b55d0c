"""One running copy of a task, and the snapshots of its state."""

import copyreg
import dataclasses
import pickle
import types
from collections.abc import Callable
from contextvars import ContextVar
from typing import IO, Any, Protocol

from furrow._callbacks import reject_generator_function, run_callback
from furrow._checksum import PICKLE_PROTOCOL, compute_checksum
from furrow._context import START_TIMER, Config, Context, Effects, Step
from furrow._keyed import EntryReader, KeyedState
from furrow._set_order import has_address_order, randomize_addresses

_IMMUTABLE_TYPES = (int, float, complex, str, bytes, tuple, frozenset, type(None))
# Bounds the work for a value with many references to one object, which the checksum reads once per reference.
_MAX_INSPECTED_BYTES = 1 << 31
_restored_state: ContextVar[Any] = ContextVar("restored_state")


class SnapshotSink(Protocol):
    def write(self, data: bytes, /) -> object: ...


class Definition:
    def __init__(self, handler: Callable[..., Any], create_state: Callable[[], Any] | None) -> None:
        reject_generator_function(handler)
        self.handler = handler
        self.create_state = create_state
        self.create_keyed_value: Callable[[], Any] | None = None
        self.start_handler: Callable[..., Any] | None = None


class Instance:
    def __init__(self, definition: Definition, config: Config, entries: EntryReader) -> None:
        self._entries = entries
        self._definition = definition
        self._config = config
        self.is_stateless = definition.create_state is None
        self.is_keyed = definition.create_keyed_value is not None
        self.has_start = definition.start_handler is not None
        self._padding = [] if self.is_stateless else randomize_addresses()
        self.state = self._create_state()

    def _create_state(self) -> Any:
        if self._definition.create_state is None:
            return None
        state = run_callback(self._definition.create_state)
        if isinstance(state, _IMMUTABLE_TYPES):
            raise TypeError(f"a handler cannot modify a state of type {type(state).__name__}: use a dict or dataclass")
        return state

    def open_keyed_state(self, key: str) -> KeyedState[Any]:
        if self._definition.create_keyed_value is None:
            raise TypeError("the task is not decorated with furrow.keyed")
        return KeyedState(self._entries, key, self._definition.create_keyed_value)

    def run_step(self, step: Step) -> Effects:
        effects = Effects()
        context = Context(self._config, step, effects, self.is_stateless)
        state = self.open_keyed_state(step.message.key) if self.is_keyed else self.state
        arguments = (context,) if state is None else (context, state)
        if step.message.timer != START_TIMER:
            run_callback(self._definition.handler, *arguments, step.message)
        elif self._definition.start_handler is not None:
            run_callback(self._definition.start_handler, *arguments)
        if self.is_keyed:
            effects.writes = state._finish_step()
        effects.is_final = True
        return effects

    def write_snapshot(self, stream: SnapshotSink) -> None:
        """The caller must then restore the snapshot, so that it continues as a successor would: that reorders sets."""
        pickler = pickle.Pickler(stream, PICKLE_PROTOCOL)
        if dataclasses.is_dataclass(self.state):
            pickler.dispatch_table = {**copyreg.dispatch_table, type(self.state): self._reduce_dataclass}
        pickler.dump(self._get_saved_value())

    def _reduce_dataclass(self, value: Any) -> Any:
        """A reference from a field back to the state must not become a second state."""
        return (get_restored_state, ()) if value is self.state else value.__reduce_ex__(PICKLE_PROTOCOL)

    def compute_checksum(self) -> int:
        return compute_checksum(self._get_saved_value())

    def inspect_state(self) -> tuple[bool, int]:
        """Return whether the state has a set that is ordered by address, and its checksum at any size."""
        value = self._get_saved_value()
        return has_address_order(value), compute_checksum(value, _MAX_INSPECTED_BYTES)

    def _get_saved_value(self) -> Any:
        """Return a dict or dataclass without its type, which a later version of the code may rename or extend."""
        if dataclasses.is_dataclass(self.state):
            names = getattr(self.state, "__dict__", None) or [field.name for field in dataclasses.fields(self.state)]
            return {name: getattr(self.state, name) for name in names}
        return dict(self.state) if _is_plain_dict(self.state) else self.state

    def restore_snapshot(self, stream: IO[bytes]) -> None:
        self.state = None  # Frees the old state before the new one is allocated.
        token = _restored_state.set(state := self._create_state())
        saved = pickle.load(stream)
        _restored_state.reset(token)
        if isinstance(saved, dict) and dataclasses.is_dataclass(state):
            for name, value in saved.items():
                object.__setattr__(state, name, value)
        elif type(saved) is dict and isinstance(state, dict):
            state.clear()
            state.update(saved)
        elif isinstance(saved, type(state)):
            state = saved
        else:
            raise TypeError(f"the snapshot holds a {type(saved).__name__}; expected {type(state).__name__}")
        self.state = state


def get_restored_state() -> Any:
    """Snapshots refer to this function by its module and name."""
    return _restored_state.get()


def _is_plain_dict(state: object) -> bool:
    if isinstance(getattr(state, "default_factory", None), types.MethodWrapperType):
        return False  # The factory has state of its own, as in defaultdict(itertools.count().__next__).
    return isinstance(state, dict) and not getattr(state, "__dict__", None)
