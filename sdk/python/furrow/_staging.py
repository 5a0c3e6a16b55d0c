"""Sends a large payload in ranges, from the offset that its receiver reports."""

import time
import zlib
from collections.abc import Callable
from typing import Any

from furrow._messages import Message, Position

# A larger payload must be staged, and its message needs a request of its own.
MAX_INLINE_BYTES = 16 << 20
# A larger payload is staged if it crosses the radio, and the cluster accepts ranges.
MAX_UNSTAGED_BYTES = 1 << 20
# Each range waits for the answer to the previous one, so it is sized to last for about _RANGE_SECONDS.
_RANGE_SECONDS = 1.0
_MIN_RANGE_BYTES, _FIRST_RANGE_BYTES, _MAX_RANGE_BYTES = 32 << 10, 256 << 10, 4 << 20
# The time allowed for a replication, in multiples of the upload's. The payload crosses a link up to three more times.
_REPLICATION_TIME_FACTOR = 8


def is_large(message: Message, max_bytes: int = MAX_INLINE_BYTES) -> bool:
    return len(message.payload) > max_bytes


def _compute_checksum(message: Message) -> int:
    crc, adler = 0, 1
    for offset in range(0, len(message.payload), _FIRST_RANGE_BYTES):
        data = message.payload[offset : offset + _FIRST_RANGE_BYTES]
        crc, adler = zlib.crc32(data, crc), zlib.adler32(data, adler)
    return crc ^ adler


class StagedMessage:
    """The message that follows previous. send_range calls StagePayload or StageSpoolPayload with its argument."""

    def __init__(self, message: Message, previous: Position, send_range: Callable[[dict[str, Any]], Any]) -> None:
        self._payload, self._previous, self._send_range = message.payload, previous, send_range
        self._key, self._metadata = message.key.decode(), message.metadata
        self._name = {"size": len(message.payload), "checksum": _compute_checksum(message)}
        self.replication_seconds = 0.0

    def format_messages(self) -> list[dict[str, Any]]:
        return [{"key": self._key, "staged": self._name, **self._metadata}]

    def send_missing_ranges(self) -> bool:
        """Return whether the receiver lacked any."""
        start_time = time.monotonic()
        offset, range_bytes = self._send_data(0, 0), _FIRST_RANGE_BYTES
        was_incomplete = offset < len(self._payload)
        while offset < len(self._payload):
            send_time = time.monotonic()
            offset = self._send_data(offset, range_bytes)
            range_bytes = int(range_bytes * _RANGE_SECONDS / max(time.monotonic() - send_time, _RANGE_SECONDS / 8))
            range_bytes = min(max(range_bytes, _MIN_RANGE_BYTES), _MAX_RANGE_BYTES)
        self.replication_seconds += _REPLICATION_TIME_FACTOR * (time.monotonic() - start_time)
        return was_incomplete

    def _send_data(self, offset: int, max_bytes: int) -> int:
        data = self._payload[offset : offset + max_bytes]
        payload_range = {"sequence": self._previous.sequence + 1, "payload": self._name, "offset": offset, "data": data}
        request = {"key": self._key, "previousHash": str(self._previous.running_hash), "range": payload_range}
        return int(self._send_range(request).get("stagedBytes", 0))
