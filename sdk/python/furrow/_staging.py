"""Sends a payload that exceeds one request in ranges, from the offset that its receiver reports."""

import base64
import time
import zlib
from collections.abc import Callable
from typing import Any

from furrow._messages import Message, Position

# A larger payload must be staged, and its message needs a request of its own.
MAX_INLINE_BYTES = 16 << 20
_RANGE_BYTES = 256 << 10
# The time allowed for a replication, in multiples of the upload's. The payload crosses a link up to three more times.
_REPLICATION_TIME_FACTOR = 8


def is_large(message: Message) -> bool:
    return len(message.payload) > MAX_INLINE_BYTES


class StagedMessage:
    """The message that follows previous. send_range calls StagePayload or StageSpoolPayload with its argument."""

    def __init__(self, message: Message, previous: Position, send_range: Callable[[dict[str, Any]], Any]) -> None:
        self._payload, self._previous, self._send_range = memoryview(message.payload), previous, send_range
        self._key, self._metadata = message.key.decode(), message.metadata
        checksum = zlib.crc32(message.payload) ^ zlib.adler32(message.payload)
        self._name = {"size": len(message.payload), "checksum": checksum}
        self.replication_seconds = 0.0

    def format_messages(self) -> list[dict[str, Any]]:
        return [{"key": self._key, "staged": self._name, **self._metadata}]

    def send_missing_ranges(self) -> bool:
        """Return whether the receiver lacked any."""
        start_time = time.monotonic()
        offset = self._send_data(0, 0)
        was_incomplete = offset < len(self._payload)
        while offset < len(self._payload):
            offset = self._send_data(offset, _RANGE_BYTES)
        self.replication_seconds += _REPLICATION_TIME_FACTOR * (time.monotonic() - start_time)
        return was_incomplete

    def _send_data(self, offset: int, max_bytes: int) -> int:
        data = base64.b64encode(self._payload[offset : offset + max_bytes]).decode()
        payload_range = {"sequence": self._previous.sequence + 1, "payload": self._name, "offset": offset, "data": data}
        request = {"key": self._key, "previousHash": str(self._previous.running_hash), "range": payload_range}
        return int(self._send_range(request).get("stagedBytes", 0))
