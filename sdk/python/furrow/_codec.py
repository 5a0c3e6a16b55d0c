"""The fields of the frames of docs/subprocess-protocol.md."""

import os
import struct
from collections.abc import Mapping
from datetime import datetime

from furrow._context import Config, Effects, Message, Output, Record, Step, Window
from furrow._metadata import NO_HEADERS, decode_time, encode_time

_START_VERSION = 1
_NODE_VARIABLE = "FURROW_TASK_NODE"
UINT32 = struct.Struct("<I")
_DETERMINANTS = struct.Struct("<qQQBI")
_ENTRY_VALUE = struct.Struct("<?I")
_TIMER = struct.Struct("<q?")
_BATCH_LIMIT = struct.Struct("<QQ")
_ZERO = UINT32.pack(0)
_METADATA = struct.Struct("<?q?I")
_IS_REPLAY_FLAG = 1
_HAS_METADATA_FLAG = 2
_HAS_WINDOW_FLAG = 4
_HAS_MATCH_FLAG = 8
_WINDOW = struct.Struct("<qqI")


class Decoder:
    def __init__(self, body: bytes) -> None:
        self._body = body
        self._offset = 0

    def read_uint32(self) -> int:
        value: int = UINT32.unpack_from(self._body, self._offset)[0]
        self._offset += 4
        return value

    def read_step_numbers(self) -> tuple[int, ...]:
        count = self.read_uint32()
        return struct.unpack_from(f"<{count}Q", self._body, self._offset)

    def read_bytes(self) -> bytes:
        start = self._offset + 4
        self._offset = start + UINT32.unpack_from(self._body, self._offset)[0]
        return self._body[start : self._offset]

    def read_string(self) -> str:
        return self.read_bytes().decode("utf-8", "surrogateescape")

    def read_entry_value(self) -> bytes | None:
        exists = self._body[self._offset]
        self._offset += 1
        value = self.read_bytes()
        return value if exists else None

    def read_batch_limit(self) -> tuple[int, int]:
        timeout_ns, byte_count = _BATCH_LIMIT.unpack_from(self._body, self._offset)
        self._offset += _BATCH_LIMIT.size
        return timeout_ns, byte_count

    def read_config(self) -> Config:
        if (version := self.read_uint32()) != _START_VERSION:
            raise ValueError(f"the node uses subprocess protocol version {version}; expected {_START_VERSION}")
        identity = self.read_string(), self.read_string(), self.read_uint32(), self.read_uint32()
        settings = {self.read_string(): self.read_string() for _ in range(self.read_uint32())}
        return Config(*identity, settings, node=os.environ.get(_NODE_VARIABLE, ""))

    def read_step(self) -> Step:
        """Decode the message in one loop, because the calls of read_string are a visible cost of a small step."""
        body, offset, fields = self._body, self._offset, []
        for _ in range(5):
            start = offset + 4
            offset = start + UINT32.unpack_from(body, offset)[0]
            fields.append(body[start:offset])
        message_id, key, payload, stage, timer = fields
        message = Message(
            message_id.decode("utf-8", "surrogateescape"),
            key.decode("utf-8", "surrogateescape"),
            payload,
            stage.decode("utf-8", "surrogateescape"),
            timer.decode("utf-8", "surrogateescape"),
        )
        time_ns, seed, epoch, flags, record_count = _DETERMINANTS.unpack_from(body, offset)
        self._offset = offset + _DETERMINANTS.size
        records = [Record(self.read_bytes(), self.read_string()) for _ in range(record_count)] if record_count else ()
        if flags & _HAS_METADATA_FLAG:  # A window and a match come with an event time.
            metadata = self.read_metadata()
            window = self._read_window(message.key) if flags & _HAS_WINDOW_FLAG else None
            match = self._read_member(message.key) if flags & _HAS_MATCH_FLAG else None
            message = Message(*message[:5], *metadata, window, match)
        return Step(message, time_ns, seed, epoch, flags & _IS_REPLAY_FLAG != 0, records)

    def _read_window(self, key: str) -> Window:
        start_ns, end_ns, count = _WINDOW.unpack_from(self._body, self._offset)
        self._offset += _WINDOW.size
        return Window(decode_time(start_ns), decode_time(end_ns), [self._read_member(key) for _ in range(count)])

    def _read_member(self, key: str) -> Message:
        stage = self.read_string()
        return Message("", key, self.read_bytes(), stage, "", *self.read_metadata())

    def read_metadata(self) -> tuple[datetime | None, Mapping[str, str]]:
        has_event_time, time_ns, _, header_count = _METADATA.unpack_from(self._body, self._offset)
        self._offset += _METADATA.size
        headers = {self.read_string(): self.read_string() for _ in range(header_count)} if header_count else NO_HEADERS
        return decode_time(time_ns) if has_event_time else None, headers


def encode_string(value: str) -> bytes:
    encoded = value.encode("utf-8", "surrogateescape")
    return UINT32.pack(len(encoded)) + encoded


def _encode_metadata(output: Output) -> bytes:
    event_time, headers = output.event_time, output.headers
    time_ns = 0 if event_time is None else encode_time(event_time)
    encoded = _METADATA.pack(event_time is not None, time_ns, headers is not None, len(headers or ()))
    return (
        encoded + b"".join(encode_string(text) for header in headers.items() for text in header) if headers else encoded
    )


def encode_effects(effects: Effects, is_keyed: bool) -> list[bytes]:
    parts = [UINT32.pack(len(effects.outputs))]
    for output in effects.outputs:
        key, payload, stage, _, _ = output
        parts += encode_string(stage) if stage else _ZERO, encode_string(key), UINT32.pack(len(payload)), payload
        if effects.has_metadata:
            parts.append(_encode_metadata(output))
    parts.append(UINT32.pack(len(effects.timer_delays_ns)))
    for name, delay_ns in effects.timer_delays_ns.items():
        parts += encode_string(name), _TIMER.pack(delay_ns or 0, delay_ns is None)
    parts.append(UINT32.pack(len(effects.records)))
    for value, error in effects.records:
        parts += UINT32.pack(len(value)), value, encode_string(error)
    if is_keyed:
        writes = effects.writes
        parts.append(UINT32.pack(len(writes)))
        for name in writes if len(writes) < 2 else sorted(writes, key=lambda name: encode_string(name)[4:]):
            entry = writes[name]
            header = _ENTRY_VALUE.pack(entry is not None, len(entry or b""))
            parts += encode_string(name) if name else _ZERO, header, entry or b""
    return parts
