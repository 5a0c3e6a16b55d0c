"""Idempotent calls of the Connect JSON API, with failover between nodes."""

import copy
import http.client
import json
import queue
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, cast

from furrow._revocations import RevocationList

_SERVER_NAME = "furrow.internal"
_RETRYABLE_CODES = {
    "BACKPRESSURE",
    "DATA_UNAVAILABLE",
    "INSUFFICIENT_REPLICAS",
    "NO_QUORUM",
    "OUTCOME_UNKNOWN",
    "UNAVAILABLE",
}
_MAX_ADDRESS_COUNT = 32
_DISCOVERY_INTERVAL_SECONDS = 10.0
# Each timeout of a call lengthens the next one, so that a large request completes on a slow link.
_INITIAL_SILENCE_TIMEOUT_SECONDS = 3.0


class FurrowError(Exception):
    """An error with a stable code, such as NOT_FOUND."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code, self.message = code, message


class Connection:
    def __init__(
        self,
        addresses: Sequence[str],
        token: str,
        authority: str,
        timeout_seconds: float,
        use_discovery: bool,
        revoked_nodes_path: Path | None,
    ) -> None:
        if not addresses or isinstance(addresses, str):
            raise ValueError(f"addresses {addresses!r} must be a list with at least one HOST:PORT")
        self._addresses = deque(addresses)
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._timeout_seconds = timeout_seconds
        self._use_discovery = use_discovery
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.load_verify_locations(cadata=authority)
        self._http: http.client.HTTPConnection | None = None
        self._peer_certificate: Any = None
        self._revocations = RevocationList(revoked_nodes_path)
        self._next_discovery_time = 0.0

    def close(self) -> None:
        if self._http is not None:
            self._http.close()
        self._http = None

    def copy_for_node(self, address: str) -> "Connection":
        """Return a connection with the same credentials that uses only the node at address."""
        host, _, port = address.rpartition(":")
        if not host or not port.isdecimal():
            raise FurrowError("INVALID_ARGUMENT", f"address {address!r} is not HOST:PORT")
        pinned = copy.copy(self)
        pinned._addresses, pinned._use_discovery, pinned._http = deque([address]), False, None
        return pinned

    def call_procedure(self, procedure: str, request: dict[str, Any], timeout_seconds: float | None = None) -> Any:
        """Repeat request, on other nodes if necessary, until it has a final answer or the timeout has passed."""
        deadline = time.monotonic() + (timeout_seconds or self._timeout_seconds)
        silence_timeout, retry_delay = _INITIAL_SILENCE_TIMEOUT_SECONDS, 0.01
        while True:
            try:
                connection = self._connect(min(silence_timeout, max(0.1, deadline - time.monotonic())))
                return self._send_request(connection, procedure, request)
            except (OSError, http.client.HTTPException) as error:
                last_error = FurrowError("UNAVAILABLE", f"node at {self._addresses[0]} did not answer: {error}")
                if isinstance(error, TimeoutError):
                    silence_timeout *= 1.5
            except FurrowError as error:
                if error.code not in _RETRYABLE_CODES:
                    raise
                last_error = error
            self.close()
            self._addresses.rotate(-1)
            if time.monotonic() + retry_delay > deadline:
                raise last_error
            time.sleep(retry_delay)
            retry_delay = min(0.5, 2 * retry_delay)

    def confirm_pipeline(self, name: str, pipeline_id: str = "0", timeout_seconds: float | None = None) -> Any:
        """Return the pipeline that has name now. Raise NOT_FOUND if pipeline_id is given, and that one was deleted.

        A node without a quorum may still hold a deleted pipeline. Its answer is returned, with isUnconfirmed, only if
        no known node has a quorum.
        """
        request = {"name": name, "id": pipeline_id, "confirm": True}
        try:
            answer = self.call_procedure("GetPipeline", request, timeout_seconds)
            if not answer.get("isUnconfirmed"):
                return answer
        except FurrowError as error:
            if error.code != "NOT_FOUND" or not self.call_procedure("Discover", {}, timeout_seconds).get("isDetached"):
                raise
            answer = error
        answer = self._ask_all_nodes(request) or answer
        if isinstance(answer, FurrowError):
            raise answer
        return answer

    def _ask_all_nodes(self, request: dict[str, Any]) -> Any:
        """Return the first confirmed answer to GetPipeline, if any, and continue with the node that gave it."""
        answers: queue.SimpleQueue[tuple[str, Any]] = queue.SimpleQueue()

        def ask_node(address: str) -> None:
            answer = None
            try:
                answer = self._ask_connected_node(address, request)
            finally:
                answers.put((address, answer))

        for address in self._addresses:
            threading.Thread(target=ask_node, args=(address,), daemon=True).start()
        for _ in range(len(self._addresses)):
            address, answer = answers.get()
            if answer is not None:
                self.close()
                self._addresses.rotate(-self._addresses.index(address))
                return answer
        return None

    def _ask_connected_node(self, address: str, request: dict[str, Any]) -> Any:
        """Return the pipeline or a NOT_FOUND error if the node at address has a quorum, and otherwise None."""
        try:
            with closing(self._open_connection(address, _INITIAL_SILENCE_TIMEOUT_SECONDS)) as connection:
                if self._send_request(connection, "Discover", {}).get("isDetached"):
                    return None
                pipeline = self._send_request(connection, "GetPipeline", request)
                return None if pipeline.get("isUnconfirmed") else pipeline
        except (OSError, http.client.HTTPException):
            return None
        except FurrowError as error:
            return error if error.code == "NOT_FOUND" else None

    def _open_connection(self, address: str, timeout_seconds: float) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
        connection.auto_open = 0  # An automatic reconnection would not use TLS.
        tcp = socket.create_connection((connection.host, connection.port), timeout_seconds)
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with ExitStack() as cleanup:
            tls = cleanup.enter_context(self._tls.wrap_socket(tcp, server_hostname=_SERVER_NAME))
            self._revocations.verify_peer(tls.getpeercert())
            cleanup.pop_all()
        connection.sock = tls
        return connection

    def _connect(self, timeout_seconds: float) -> http.client.HTTPConnection:
        if self._http is None or self._http.sock is None:
            self._http = self._open_connection(self._addresses[0], timeout_seconds)
            self._peer_certificate, self._next_discovery_time = cast(ssl.SSLSocket, self._http.sock).getpeercert(), 0.0
        self._http.sock.settimeout(timeout_seconds)
        if time.monotonic() >= self._next_discovery_time:
            self._discover_nodes(self._http)
        return self._http

    def _discover_nodes(self, connection: http.client.HTTPConnection) -> None:
        request = {"addressCount": _MAX_ADDRESS_COUNT if self._use_discovery else 0}
        response = self._send_request(connection, "Discover", request)
        self._next_discovery_time = time.monotonic() + _DISCOVERY_INTERVAL_SECONDS
        addresses = dict.fromkeys([self._addresses[0], *response.get("addresses", []), *self._addresses])
        self._addresses = deque(list(addresses)[: 2 * _MAX_ADDRESS_COUNT])
        self._revocations.add_names(response.get("revokedNodes", []), self._peer_certificate)
        self._revocations.verify_peer(self._peer_certificate)

    def _send_request(self, connection: http.client.HTTPConnection, procedure: str, request: dict[str, Any]) -> Any:
        path = f"/furrow.v1.{procedure}" if "/" in procedure else f"/furrow.v1.FurrowService/{procedure}"
        connection.request("POST", path, json.dumps(request).encode(), self._headers)
        response = connection.getresponse()
        body = response.read()
        if response.status == http.HTTPStatus.OK:
            return json.loads(body)
        if code := response.getheader("Furrow-Error-Code"):
            raise FurrowError(code, json.loads(body)["message"].removeprefix(f"{code}: "))
        # Connect refuses these requests before they reach a handler.
        code = {400: "INVALID_ARGUMENT", 404: "INVALID_ARGUMENT", 429: "TOO_LARGE"}.get(response.status, "UNAVAILABLE")
        raise FurrowError(code, f"HTTP status {response.status}: {body[:300].decode(errors='replace')}")
