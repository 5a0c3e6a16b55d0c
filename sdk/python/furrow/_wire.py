"""The bodies of requests and responses: JSON, whose payloads precede it unless the node needs them in base64."""

import base64
import http.client
import json
import struct
from collections.abc import Iterator
from typing import Any

from furrow._error import FurrowError

RAW_CODEC = "furrow-raw"
_ENVELOPE_HEADER = struct.Struct(">BI")
_END_OF_STREAM_FLAG = 2


def encode_request(request: dict[str, Any], codec: str, is_streamed: bool = False) -> bytes:
    """Each value of type bytes in request is a payload. is_streamed describes the procedure's response."""
    if codec != RAW_CODEC:
        parts = [json.dumps(request, default=lambda payload: base64.b64encode(payload).decode()).encode()]
    else:
        payloads: list[bytes] = []
        encoded = json.dumps(request, default=payloads.append)  # It writes null, which stands for an absent field.
        parts = [json.dumps(list(map(len, payloads))).encode(), b"\n", *payloads, encoded.encode()]
    if is_streamed:
        parts.insert(0, _ENVELOPE_HEADER.pack(0, sum(map(len, parts))))
    return b"".join(parts)


def read_response(connection: http.client.HTTPConnection) -> Any:
    """Return the message of a unary call. The payload of each of its results is of type bytes."""
    response = _get_response(connection)
    if response.getheader("Content-Type") == f"application/{RAW_CODEC}":
        payloads, encoded = _cut_payloads(response.read())
        message = json.loads(encoded)
    else:
        message = json.loads(response.read())
        payloads = [base64.b64decode(result.get("payload", "")) for result in message.get("results", [])]
    for result, payload in zip(message.get("results", []), payloads, strict=True):
        result["payload"] = payload
    return message


def read_ranges(connection: http.client.HTTPConnection) -> Iterator[bytes]:
    """Yield the payload of each message of a streamed response."""
    response = _get_response(connection)
    while True:
        flags, size = _ENVELOPE_HEADER.unpack(_read_exactly(response, _ENVELOPE_HEADER.size))
        body = _read_exactly(response, size)
        if flags & _END_OF_STREAM_FLAG:
            break
        yield from _cut_payloads(body)[0]
    response.read()
    end = json.loads(body)
    if "error" in end:
        code = end.get("metadata", {}).get("Furrow-Error-Code", ["UNAVAILABLE"])[0]
        raise FurrowError(code, end["error"].get("message", "").removeprefix(f"{code}: "))


def _read_exactly(response: http.client.HTTPResponse, size: int) -> bytes:
    data = response.read(size)
    if len(data) < size:
        raise http.client.IncompleteRead(data, size - len(data))
    return data


def _cut_payloads(body: bytes) -> tuple[list[bytes], bytes]:
    payloads, offset = [], body.index(b"\n") + 1
    for size in json.loads(body[:offset]):
        payloads.append(body[offset : offset + size])
        offset += size
    return payloads, body[offset:]


def _get_response(connection: http.client.HTTPConnection) -> http.client.HTTPResponse:
    response = connection.getresponse()
    if response.status == http.HTTPStatus.OK:
        return response
    body = response.read()
    if code := response.getheader("Furrow-Error-Code"):
        raise FurrowError(code, json.loads(body)["message"].removeprefix(f"{code}: "))
    # Connect refuses these requests before they reach a handler.
    code = {400: "INVALID_ARGUMENT", 404: "INVALID_ARGUMENT", 429: "TOO_LARGE"}.get(response.status, "UNAVAILABLE")
    raise FurrowError(code, f"HTTP status {response.status}: {body[:300].decode(errors='replace')}")
