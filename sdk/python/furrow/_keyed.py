"""State that the node stores under the key of a message."""

import pickle
import threading
from collections.abc import Callable, Iterator, MutableMapping
from typing import Any, Generic, Protocol, TypeVar, cast

from furrow._checksum import PICKLE_PROTOCOL

VALUE_NAME = ""
EXPIRY_TIMER_PREFIX = "furrow.key:expiry/"
_MISSING = object()

Value = TypeVar("Value")


class EntryReader(Protocol):
    """The state after all completed steps."""

    def read_value(self, key: str, name: str) -> bytes | None: ...

    def list_names(self, key: str) -> list[str]: ...

    def list_range(self, key: str, start: str, stop: str) -> tuple[list[str], str]:
        """Return the first names of a range, possibly none, and the start of the rest, or "" if there is none."""

    def read_values(self, key: str, names: list[str]) -> list[bytes | None]:
        """Return the values of a prefix of names, and at least one."""


class KeyedState(MutableMapping[str, Any], Generic[Value]):
    """The state of one key during one step: a value, and a mapping of further entries that is sorted by name.

    Each is read on first use. It is written with the step if its pickle has changed, so it may be modified in place.
    The threads of a step may share it.
    """

    __slots__ = (
        "_create_value",
        "_delays_ns",
        "_is_final",
        "_is_start",
        "_key",
        "_lock",
        "_objects",
        "_reader",
        "_stored",
    )

    def __init__(
        self,
        reader: EntryReader,
        key: str,
        create_value: Callable[[], Value],
        delays_ns: dict[str, int | None],
        is_start: bool = False,
    ) -> None:
        self._delays_ns = delays_ns
        self._reader = reader
        self._key = key
        self._create_value = create_value
        self._stored: dict[str, bytes | None] = {}
        self._objects: dict[str, Any] = {}
        self._is_final = False
        self._is_start = is_start
        # Serializes the requests of reader, whose replies have no id, and gives all threads one object per entry.
        self._lock = threading.RLock()

    @property
    def value(self) -> Value:
        """The key's value. `del state.value` removes it, so that the next use creates another."""
        with self._lock:
            if self._load_object(VALUE_NAME) is _MISSING:
                self._objects[VALUE_NAME] = self._create_value()
            return cast(Value, self._objects[VALUE_NAME])

    @value.setter
    def value(self, value: Value) -> None:
        self._store_object(VALUE_NAME, value)

    @value.deleter
    def value(self) -> None:
        self._store_object(VALUE_NAME, _MISSING)

    def __getitem__(self, name: str) -> Any:
        if (value := self._load_object(_check_name(name))) is _MISSING:
            raise KeyError(name)
        return value

    def __setitem__(self, name: str, value: Any) -> None:
        self._store_object(_check_name(name), value)

    def __delitem__(self, name: str) -> None:
        with self._lock:
            if name not in self:
                raise KeyError(name)
            self._objects[name] = _MISSING

    def __iter__(self) -> Iterator[str]:
        with self._lock:
            names = {*self._get_objects(), *self._reader.list_names(self._key)} - {VALUE_NAME}
        return (name for name in sorted(names) if self._objects.get(name) is not _MISSING)

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def clear(self) -> None:
        """Delete the value and all entries."""
        with self._lock:
            self._objects.update(dict.fromkeys([VALUE_NAME, *self], _MISSING))

    def range(self, start: str = "", stop: str = "") -> Iterator[tuple[str, Any]]:
        """Yield the names from start, and below stop unless that is "", with their values and in order.

        It reads only as far as the loop continues. The loop may modify the entries, and may get one that it has added.
        """
        while True:
            with self._lock:
                objects = self._get_objects()
                stored_names, next_start = self._reader.list_range(self._key, start, stop)
                end = next_start or stop
                own_names = (name for name in objects if name >= start and (not end or name < end))
                names = sorted({*stored_names, *own_names} - {VALUE_NAME})
            for index, name in enumerate(names):
                self._prefetch_values(names, index)
                if (value := self._load_object(name)) is not _MISSING:
                    yield name, value
            if not (start := next_start):
                return

    def _prefetch_values(self, names: list[str], index: int) -> None:
        with self._lock:
            if names[index] not in self._get_objects() and names[index] not in self._stored:
                self._stored.update(
                    zip(names[index:], self._reader.read_values(self._key, names[index:]), strict=False)
                )

    def set_expiry(self, delay_seconds: float, name: str = VALUE_NAME) -> None:
        """Delete the named entry, or by default the value, after delay_seconds, as a timer would.

        The expiry lasts while the entry changes, until it is set again or canceled, or a step ends without the entry.
        """
        self._get_objects()
        self._delays_ns[EXPIRY_TIMER_PREFIX + name] = max(0, round(delay_seconds * 1e9))

    def cancel_expiry(self, name: str = VALUE_NAME) -> None:
        """Keep the named entry, or by default the value, without a limit."""
        self._get_objects()
        self._delays_ns[EXPIRY_TIMER_PREFIX + name] = None

    def _get_objects(self) -> dict[str, Any]:
        if self._is_final:
            raise RuntimeError(f"the state of key {self._key!r} is used after its handler returned")
        return self._objects

    def _load_object(self, name: str) -> Any:
        with self._lock:
            if name not in self._get_objects():
                if name not in self._stored:
                    self._stored[name] = self._reader.read_value(self._key, name)
                stored = self._stored[name]
                self._objects[name] = _MISSING if stored is None else _decode_entry(name, stored)
            return self._objects[name]

    def _store_object(self, name: str, value: object) -> None:
        with self._lock:
            objects = self._get_objects()
            # A start step initializes what it assigns without reading it, so an entry that a rescale has moved is kept.
            is_initial_value = self._is_start and name not in objects and value is not _MISSING
            if not is_initial_value or self._reader.read_value(self._key, name) is None:
                objects[name] = value

    def _finish_step(self) -> dict[str, bytes | None]:
        with self._lock:
            self._is_final = True
        writes = {}
        for name, value in self._objects.items():
            encoded = None if value is _MISSING else pickle.dumps(value, PICKLE_PROTOCOL)
            if encoded != self._stored.get(name, _MISSING):
                writes[name] = encoded
        return writes


def _decode_entry(name: str, stored: bytes) -> Any:
    try:
        return pickle.loads(stored)
    except (KeyError, AttributeError, StopIteration) as error:  # get, getattr and next would take these for absence.
        raise pickle.UnpicklingError(f"cannot unpickle entry {name!r}: {error!r}") from error


def _check_name(name: str) -> str:
    if not isinstance(name, str) or name == VALUE_NAME:
        raise TypeError(f"entry name {name!r} must be a str that is not empty")
    return name
