"""Reads the rest of a large result, of which Fetch has returned the start."""

import http.client
import io
from typing import Any

from furrow._connection import RETRYABLE_CODES, Connection
from furrow._error import FurrowError
from furrow._wire import read_ranges


def download_payload(connection: Connection, request: dict[str, Any], result: dict[str, Any]) -> bytes:
    """request has the fields of ReadPayload that name the consumer. Progress renews the timeout."""
    payload = io.BytesIO()  # Unlike a bytearray, it becomes bytes without a copy.
    payload.write(result["payload"])
    request = {**request, "resultId": result["id"], **{name: result[name] for name in ("stage", "sequence", "epoch")}}

    def receive_ranges(http_connection: http.client.HTTPConnection) -> None:
        try:
            payload.writelines(read_ranges(http_connection))
        except (OSError, http.client.HTTPException, FurrowError) as error:
            is_final = isinstance(error, FurrowError) and error.code not in RETRYABLE_CODES
            if is_final or payload.tell() == request["offset"]:
                raise
            connection.close()

    while payload.tell() < result["payloadBytes"]:
        request["offset"] = payload.tell()
        connection.call_procedure("ReadPayload", request, read_stream=receive_ranges)
    return payload.getvalue()
