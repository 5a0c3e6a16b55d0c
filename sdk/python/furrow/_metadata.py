"""The event time and the headers of a message."""

from collections.abc import Mapping
from datetime import datetime, timedelta, timezone
from typing import Any, NoReturn

_UNIX_EPOCH = datetime.fromtimestamp(0, timezone.utc)
_MICROSECOND = timedelta(microseconds=1)
_MIN_EVENT_TIME = datetime(1824, 1, 1, tzinfo=timezone.utc)
_END_EVENT_TIME = datetime(2116, 1, 1, tzinfo=timezone.utc)
_MAX_HEADER_BYTES = 8 << 10
_HEADER_OVERHEAD_BYTES = 8
UNSUPPORTED_MESSAGE = "an event time and headers need protocol version 4 on every node"

EventTime = datetime | float
"""A datetime with a time zone, or seconds since 1970 as time.time returns them."""


class _NoHeaders(dict[str, str]):
    """The empty dict that all messages without headers share. It keeps them hashable."""

    def _refuse_change(self, *_: object, **__: object) -> NoReturn:
        raise TypeError("the headers of a message cannot be modified; copy them first")

    __setitem__ = __ior__ = setdefault = update = _refuse_change

    def __hash__(self) -> int:  # type: ignore[override]
        return 0

    def __reduce__(self) -> str:
        return "NO_HEADERS"


NO_HEADERS: Mapping[str, str] = _NoHeaders()


def decode_time(time_ns: int) -> datetime:
    return _UNIX_EPOCH + _MICROSECOND * (time_ns // 1000)


def encode_time(event_time: datetime) -> int:
    return (event_time - _UNIX_EPOCH) // _MICROSECOND * 1000


def convert_event_time(event_time: EventTime | None) -> datetime | None:
    """Raise ValueError unless a message can have event_time."""
    if event_time is None:
        return None
    if not isinstance(event_time, datetime):
        if not _MIN_EVENT_TIME.timestamp() <= event_time < _END_EVENT_TIME.timestamp():
            raise ValueError(f"event_time {event_time} is not in the years 1824 to 2115; expected seconds since 1970")
        return _UNIX_EPOCH + timedelta(seconds=float(event_time))
    if event_time.utcoffset() is None:
        raise ValueError(f"event_time {event_time} has no time zone")
    if not _MIN_EVENT_TIME <= event_time < _END_EVENT_TIME:
        raise ValueError(f"event_time {event_time} is not in the years 1824 to 2115")
    return event_time


def has_metadata(request: Mapping[str, Any]) -> bool:
    return any("eventTimeUnixNs" in fields or "headers" in fields for fields in request.get("messages", ()))


def measure_headers(headers: Mapping[str, str]) -> int:
    return sum(len(name.encode()) + len(value.encode()) + _HEADER_OVERHEAD_BYTES for name, value in headers.items())


def copy_headers(headers: Mapping[str, str] | None) -> dict[str, str] | None:
    """Raise ValueError unless a message can have headers."""
    if headers is None:
        return None
    for name, value in headers.items():
        if not (isinstance(name, str) and name and isinstance(value, str)):
            raise ValueError(f"header {name!r} must have a str name that is not empty, and a str value")
    if (byte_count := measure_headers(headers)) > _MAX_HEADER_BYTES:
        raise ValueError(f"headers of {byte_count} bytes exceed the limit of {_MAX_HEADER_BYTES}")
    return dict(headers)
