"""One running copy of a task, and the snapshots of its state."""

import contextlib
import copyreg
import dataclasses
import pickle
import random
import types
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from itertools import islice, takewhile
from typing import IO, Any, Protocol, cast

from furrow._attributes import (
    has_custom_method,
    has_custom_reducer,
    is_own_attribute_dict,
    read_attributes,
    write_attributes,
)
from furrow._batch import BatchFunction
from furrow._callbacks import reject_generator_function, run_callback
from furrow._checksum import PICKLE_PROTOCOL, compute_checksum, compute_unbounded_checksum
from furrow._context import START_TIMER, Config, Context, Effects, Step
from furrow._keyed import EntryReader, KeyedState
from furrow._record_scope import wrap_thread_functions
from furrow._set_order import has_address_order, randomize_addresses

_IMMUTABLE_TYPES = (int, float, complex, str, bytes, tuple, frozenset, type(None))
_restored_state: ContextVar[Any] = ContextVar("restored_state")


# The opcodes PROTO, GLOBAL, EMPTY_TUPLE, REDUCE, MEMOIZE and POP store the state at index 0 of the memo.
# _SnapshotUnpickler replaces the global, which other unpicklers can resolve too.
_DICT_STATE_GLOBAL = "builtins", "dict.__call__"
_DICT_STATE_PREFIX = b"\x80\x05c" + "\n".join(_DICT_STATE_GLOBAL).encode() + b"\n)R\x940"


class _SnapshotUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        return get_restored_state if (module, name) == _DICT_STATE_GLOBAL else super().find_class(module, name)


class _SnapshotPickler(pickle.Pickler):
    # The state, if dispatch_table reduces it.
    reduced_state: object = None

    def reducer_override(self, value: Any) -> Any:
        """pickle would restore a dict that is its own __dict__ as two dicts."""
        if not isinstance(value, dict) or value is self.reduced_state or not is_own_attribute_dict(value):
            return NotImplemented
        if has_custom_reducer(value) or has_custom_method(value, "__getstate__", "__setstate__"):
            return NotImplemented
        reduced = value.__reduce_ex__(PICKLE_PROTOCOL)
        return *reduced[:2], (None, {"__dict__": value}), *reduced[3:]


class SnapshotSink(Protocol):
    def write(self, data: bytes, /) -> object: ...


class Definition:
    def __init__(self, handler: Callable[..., Any], create_state: Callable[[], Any] | None) -> None:
        reject_generator_function(handler)
        self.handler = handler
        self.create_state = create_state
        self.create_keyed_value: Callable[[], Any] | None = None
        self.start_handler: Callable[..., Any] | None = None
        self.batch_function: BatchFunction | None = None


class Instance:
    def __init__(self, definition: Definition, config: Config, entries: EntryReader) -> None:
        self._entries = entries
        self._definition = definition
        self._config = config
        self.is_stateless = definition.create_state is None
        self.is_keyed = definition.create_keyed_value is not None
        self.has_start = definition.start_handler is not None
        self.batch_function = definition.batch_function
        # The results of the batch function for the next steps.
        self.batch_results: deque[Any] = deque()
        if not self.is_stateless:
            wrap_thread_functions()
        self._padding = [] if self.is_stateless else randomize_addresses()
        random_state = random.getstate()
        self.state = self._create_state()
        self.has_random_initial_state = not self.is_stateless and random.getstate() != random_state
        self._initial_attribute_names = set(read_attributes(self.state))
        self._initial_factory_checksum = _compute_factory_checksum(self.state)

    def _create_state(self) -> Any:
        if self._definition.create_state is None:
            return None
        state = run_callback(self._definition.create_state)
        if isinstance(state, _IMMUTABLE_TYPES):
            raise TypeError(f"a handler cannot modify a state of type {type(state).__name__}: use a dict or dataclass")
        return state

    def open_keyed_state(self, key: str, delays_ns: dict[str, int | None], is_start: bool = False) -> KeyedState[Any]:
        if self._definition.create_keyed_value is None:
            raise TypeError("the task is not decorated with furrow.keyed")
        return KeyedState(self._entries, key, self._definition.create_keyed_value, delays_ns, is_start)

    def _take_batch_result(self, function: BatchFunction, step: Step, later_steps: Iterable[Step]) -> Any:
        if not self.batch_results:
            later_messages = (later.message for later in islice(later_steps, function.max_size - 1))
            messages = [step.message, *takewhile(lambda message: not message.timer, later_messages)]
            self.batch_results.extend(function.compute_results(messages))
        if isinstance(result := self.batch_results.popleft(), Exception):
            raise result
        return result

    def run_step(self, step: Step, later_steps: Iterable[Step] = ()) -> Effects:
        """The batch function may get the messages of later_steps too. After an exception, clear batch_results."""
        function = None if step.message.timer else self.batch_function
        result = None if function is None or step.is_replay else self._take_batch_result(function, step, later_steps)
        effects = Effects()
        context = Context(self._config, step, effects, self.is_stateless)
        if function is not None:  # A replay has other batches, in which a model may compute other results.
            context.batch_result = result if self.is_stateless else context.record(lambda: result)
        is_start = step.message.timer == START_TIMER
        state = (
            self.open_keyed_state(step.message.key, effects.timer_delays_ns, is_start) if self.is_keyed else self.state
        )
        arguments = (context,) if state is None else (context, state)
        if not is_start:
            run_callback(self._definition.handler, *arguments, step.message)
        elif self._definition.start_handler is not None:
            run_callback(self._definition.start_handler, *arguments)
        if self.is_keyed:
            effects.writes = state._finish_step()
        effects.is_final = True
        return effects

    def write_snapshot(self, stream: SnapshotSink) -> None:
        """Write two pickles: the state, and the names of its deleted attributes. Earlier releases use only the first.

        The caller must then restore the snapshot, so that it continues as a successor would: that reorders sets.
        """
        pickler = _SnapshotPickler(stream, PICKLE_PROTOCOL)
        if self._omits_type():
            pickler.reduced_state = self.state
            pickler.dispatch_table = {**copyreg.dispatch_table, type(self.state): self._reduce_state}
        if type(self.state) is dict:  # pickle uses no reducer for a dict, so references to it go through the memo.
            stream.write(_DICT_STATE_PREFIX)
            cast(Any, pickler).memo = {id(self.state): (0, self.state)}
        pickler.dump(self._get_saved_value())
        deleted_names = self._initial_attribute_names - set(read_attributes(self.state))
        stream.write(pickle.dumps(sorted(deleted_names), PICKLE_PROTOCOL))

    def _reduce_state(self, value: Any) -> Any:
        """Restore into the initial state of the new code, so that no reference to the state becomes a second state."""
        if value is not self.state:
            return value.__reduce_ex__(PICKLE_PROTOCOL)
        if _is_saved_as_dict(value):
            return get_restored_state, ()
        get_state = clear_restored_state if isinstance(value, dict | list) else get_restored_state
        return get_state, (), *value.__reduce_ex__(PICKLE_PROTOCOL)[2:]

    def compute_checksum(self) -> int:
        return compute_checksum(self._get_saved_value())

    def compute_partial_checksum(self) -> int:
        """Return the checksum that the SDK of protocol version 2 logged for an equal state."""
        value = self.state
        if dataclasses.is_dataclass(value):
            names = getattr(value, "__dict__", None) or [field.name for field in dataclasses.fields(value)]
            return compute_checksum({name: getattr(value, name, None) for name in names})
        is_copied = (
            isinstance(value, dict) and not getattr(value, "__dict__", None) and not _has_iterator_factory(value)
        )
        return compute_checksum(dict(value) if is_copied else value)

    def inspect_state(self) -> tuple[bool, int]:
        """Return whether the state has a set that is ordered by address, and its checksum at any size."""
        value = self._get_saved_value()
        return has_address_order(value), compute_unbounded_checksum(value)

    def _omits_type(self) -> bool:
        """Return whether the state is saved without its type, which a later version of the code may then rename."""
        state = self.state
        if has_custom_reducer(state) or self._has_changed_factory():
            return False
        if not dataclasses.is_dataclass(state):
            return isinstance(state, dict) and _is_saved_as_dict(state)
        reducer: object = type(state).__reduce__  # That of a base such as set passes the content to the constructor.
        return reducer is object.__reduce__

    def _has_changed_factory(self) -> bool:
        if not isinstance(self.state, defaultdict):
            return False
        return (
            _has_iterator_factory(self.state) or _compute_factory_checksum(self.state) != self._initial_factory_checksum
        )

    def _get_saved_value(self) -> Any:
        if not self._omits_type() or not _is_saved_as_dict(self.state):
            return self.state
        return dict(self.state) if isinstance(self.state, dict) else read_attributes(self.state)

    def restore_snapshot(self, stream: IO[bytes]) -> None:
        self.state = None  # Frees the old state before the new one is allocated.
        token = _restored_state.set(state := self._create_state())
        saved = _SnapshotUnpickler(stream).load()
        _restored_state.reset(token)
        trailer = stream.read()
        if type(saved) is not dict:
            state = _adopt_state(saved, state)
        elif isinstance(state, dict) and not dataclasses.is_dataclass(state):
            state.clear()
            state.update(saved)
        elif not dataclasses.is_dataclass(state):
            raise _create_type_error(saved, state)
        elif trailer:
            write_attributes(state, saved)
        else:  # An earlier release saved the attributes without calling __getstate__.
            for name, value in saved.items():
                object.__setattr__(state, name, value)
        for name in pickle.loads(trailer) if trailer and not has_custom_method(state, "__setstate__") else ():
            with contextlib.suppress(AttributeError):
                object.__delattr__(state, name)
        self.state = state


def get_restored_state() -> Any:
    """Snapshots refer to this function by its module and name."""
    return _restored_state.get()


def clear_restored_state() -> Any:
    """Snapshots refer to this function by its module and name."""
    (state := get_restored_state()).clear()
    return state


def _adopt_state(saved: Any, initial: Any) -> Any:
    """Return saved, with the dataclass fields that new code has added."""
    if not isinstance(saved, type(initial)):
        raise _create_type_error(saved, initial)
    for field in dataclasses.fields(initial) if dataclasses.is_dataclass(initial) else ():
        if hasattr(initial, field.name) and not hasattr(saved, field.name):
            object.__setattr__(saved, field.name, getattr(initial, field.name))
    return saved


def _create_type_error(saved: object, initial: object) -> TypeError:
    return TypeError(f"the snapshot holds a {type(saved).__name__}; expected {type(initial).__name__}")


def _is_saved_as_dict(state: object) -> bool:
    """Return whether state has either only items or only attributes, and no method that saves them."""
    if isinstance(state, list) or has_custom_method(state, "__getstate__", "__setstate__"):
        return False
    return not isinstance(state, dict) or not (read_attributes(state) or dataclasses.is_dataclass(state))


def _compute_factory_checksum(state: object) -> int:
    return compute_checksum(state.default_factory) if isinstance(state, defaultdict) else 0


def _has_iterator_factory(state: object) -> bool:
    """As in defaultdict(itertools.count().__next__)."""
    return isinstance(getattr(state, "default_factory", None), types.MethodWrapperType)
