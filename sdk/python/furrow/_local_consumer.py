"""Reads the outputs of a per-node stage on their node, whether or not they are uploaded."""

import base64
import io
import time
from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Any, NamedTuple

from furrow._connection import Connection
from furrow._error import FurrowError
from furrow._metadata import NO_HEADERS, decode_time


class LocalResult(NamedTuple):
    """An output of a per-node task. It is provisional: it may be on one disk alone, and is then lost with that."""

    id: str
    key: str
    payload: bytes
    stage: str
    is_provisional: bool = True
    event_time: datetime | None = None
    headers: Mapping[str, str] = NO_HEADERS


class LocalConsumer:
    """Has a cursor on one node, which retains the outputs after it. See Client.open_local_consumer."""

    def __init__(self, connection: Connection, pipeline: str, stage: str, name: str, dead_letters: bool) -> None:
        self._connection = connection
        self._consumer = {"pipeline": pipeline, "stage": stage, "name": name, "deadLetters": dead_letters}
        self._send_request(maxCount=1)  # It creates the cursor, and binds the consumer to its stage.

    def fetch(self, max_count: int = 100, wait_seconds: float = 0) -> list[LocalResult]:
        """Return the oldest unacknowledged results, or none if none arrives within wait_seconds."""
        deadline = time.monotonic() + wait_seconds
        while True:
            # Short polls tell a failed node from one that has no results.
            results = self._fetch_page(max_count, min(1, max(0, deadline - time.monotonic())))
            if results or time.monotonic() >= deadline:
                return results

    def acknowledge(self, results: Sequence[LocalResult]) -> None:
        """Durably move the cursor past the last of results, and past all earlier ones."""
        if results:
            request = {"consumer": self._consumer, "resultId": results[-1].id}
            self._connection.call_procedure("SpoolService/AcknowledgeLocal", request)

    def delete(self) -> None:
        """Remove the cursor, so that it retains no output."""
        self._connection.call_procedure("SpoolService/DeleteLocalConsumer", {"consumer": self._consumer})

    def _send_request(self, **fields: int) -> Any:
        request = {"consumer": self._consumer, "acceptsRanges": True, **fields}
        response = self._connection.call_procedure("SpoolService/FetchLocal", request)
        self._consumer.update(pipelineId=response["pipelineId"], stage=response["stage"])
        return response.get("results", [])

    def _fetch_page(self, max_count: int, wait_seconds: float) -> list[LocalResult]:
        items = self._send_request(maxCount=max_count, waitMs=round(wait_seconds * 1000))
        if items and "payloadBytes" in items[0]:
            items[0]["payload"] = self._read_payload(items[0])
        stage = str(self._consumer["stage"])
        return [LocalResult(item["id"], *decode_content(item), stage, True, *decode_metadata(item)) for item in items]

    def _read_payload(self, first: dict[str, Any]) -> bytes:
        payload = io.BytesIO()
        payload.write(first["payload"])
        while payload.tell() < first["payloadBytes"]:
            items = self._send_request(payloadOffset=payload.tell())
            if [item["id"] for item in items] != [first["id"]]:
                raise FurrowError("CONFLICT", f"result {first['id']} was acknowledged or lost while it was being read")
            payload.write(items[0]["payload"])
        return payload.getvalue()


def decode_content(fields: dict[str, Any]) -> tuple[str, bytes]:
    """Return the key and the payload of a result."""
    key = fields.get("key") or base64.b64decode(fields.get("binaryKey", "")).decode("utf-8", "surrogateescape")
    return key, fields["payload"]


def decode_metadata(fields: dict[str, Any]) -> tuple[datetime | None, Mapping[str, str]]:
    """Return the event time and the headers of a result."""
    time_ns = fields.get("eventTimeUnixNs")
    return None if time_ns is None else decode_time(int(time_ns)), fields.get("headers", NO_HEADERS)
