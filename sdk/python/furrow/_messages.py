"""Published messages, and the positions that identify a sequence of them."""

import secrets
import struct
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from furrow._context import encode_payload
from furrow._error import FurrowError
from furrow._file_payload import FilePayload
from furrow._metadata import EventTime, convert_event_time, copy_headers, encode_time, measure_headers
from furrow._xxhash import compute_hash

_MAX_PAYLOAD_BYTES = 256 << 20
_MAX_COPIED_FILE_BYTES = 1 << 20
_MAX_KEY_BYTES = 4 << 10
_MESSAGE_OVERHEAD_BYTES = 64
PENDING_CALL_MESSAGE = "messages of a failed call are pending; call flush to retry them. This call added none"
# A Path stands for the content of its file. A large one is read while it is sent, and must not change until then.
Payload = bytes | str | Path


class Publication(NamedTuple):
    """An element of publish_all or spool_all, in place of a (key, payload) pair."""

    key: str
    payload: Payload
    event_time: EventTime | None = None
    headers: Mapping[str, str] | None = None


Publications = Iterable[tuple[str, Payload] | Publication]


class Message(NamedTuple):
    """metadata has further fields of the API's message. creation_time is monotonic."""

    key: bytes
    payload: bytes | FilePayload
    metadata: dict[str, Any]
    creation_time: float

    def count_bytes(self) -> int:
        header_bytes = measure_headers(self.metadata["headers"]) if "headers" in self.metadata else 0
        return len(self.key) + len(self.payload) + header_bytes + _MESSAGE_OVERHEAD_BYTES


class Position(NamedTuple):
    """Identifies a prefix of a producer's messages to one partition or spool."""

    sequence: int = 0
    running_hash: int = 0

    def add_message(self, message: Message) -> "Position":
        header = struct.pack("<QQ", self.running_hash, len(message.key))
        return Position(self.sequence + 1, compute_hash(header + message.key + message.payload[:]))


def _format_metadata(event_time: EventTime | None, headers: Mapping[str, str] | None) -> dict[str, Any]:
    try:
        event_time, headers = convert_event_time(event_time), copy_headers(headers)
    except ValueError as error:
        raise FurrowError("INVALID_ARGUMENT", str(error)) from None
    metadata: dict[str, Any] = {"headers": headers} if headers else {}
    if event_time is not None:
        metadata["eventTimeUnixNs"] = str(encode_time(event_time))
    return metadata


def _load_payload(payload: Payload) -> bytes | FilePayload:
    if not isinstance(payload, Path):
        return encode_payload(payload)
    return FilePayload(payload) if payload.stat().st_size > _MAX_COPIED_FILE_BYTES else payload.read_bytes()


def encode_message(
    key: str, payload: Payload, event_time: EventTime | None = None, headers: Mapping[str, str] | None = None
) -> Message:
    try:
        encoded_key = key.encode()
    except UnicodeEncodeError:
        raise FurrowError("INVALID_ARGUMENT", f"message key {key!r} is not valid UTF-8") from None
    metadata = {} if event_time is None and headers is None else _format_metadata(event_time, headers)
    message = Message(encoded_key, _load_payload(payload), metadata, time.monotonic())
    for name, value, limit in (("payload", message.payload, _MAX_PAYLOAD_BYTES), ("key", message.key, _MAX_KEY_BYTES)):
        if len(value) > limit:
            raise FurrowError("TOO_LARGE", f"message {name} of {len(value)} bytes exceeds the limit of {limit}")
    return message


def encode_messages(messages: Publications) -> Iterator[Message]:
    """Validate and copy a collection at once. Any other iterable may be endless, and is read on demand."""
    if isinstance(messages, Collection):
        return iter([encode_message(*fields) for fields in messages])
    return _MessageEncoder(iter(messages))


class _MessageEncoder(Iterator[Message]):
    """Reads source on demand. A generator that has raised looks exhausted, so the next read reports that."""

    def __init__(self, source: Iterator[tuple[str, Payload] | Publication]) -> None:
        self._source, self._message_count = source, 0
        self._source_error: FurrowError | None = None

    def __next__(self) -> Message:
        if self._source_error is not None:
            raise FurrowError(
                "CONFLICT",
                f"the failed call ends with its first {self._message_count} messages, which flush sends, "
                f"because its iterator raised {self._source_error}; pass the others to a new call",
            )
        try:
            fields = next(self._source)
        except FurrowError as error:
            self._source_error = error
            raise
        try:
            message = encode_message(*fields)
        except FurrowError as error:
            raise FurrowError(
                error.code,
                f"{error.message}; the call ends with the {self._message_count} messages before it, which flush sends",
            ) from None
        self._message_count += 1
        return message


def format_messages(messages: list[Message]) -> list[dict[str, Any]]:
    return [{"key": key.decode(), "payload": payload[:], **metadata} for key, payload, metadata, _ in messages]


def draw_producer_name() -> str:
    """Return the name of a run that has none. Every publish token may use such a name."""
    return "unnamed_" + secrets.token_hex(12)
