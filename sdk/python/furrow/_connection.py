"""Idempotent calls of the Connect JSON API, with failover between nodes."""

import copy
import http.client
import math
import queue
import random
import selectors
import socket
import ssl
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any, cast

from furrow._error import FurrowError
from furrow._metadata import UNSUPPORTED_MESSAGE, has_metadata
from furrow._revocations import RevocationList
from furrow._wire import RAW_CODEC, encode_request, read_response

_SERVER_NAME = "furrow.internal"
RETRYABLE_CODES = {
    "BACKPRESSURE",
    "DATA_UNAVAILABLE",
    "INSUFFICIENT_REPLICAS",
    "NO_QUORUM",
    "OUTCOME_UNKNOWN",
    "UNAVAILABLE",
}
_MAX_ADDRESS_COUNT = 32
_DISCOVERY_INTERVAL_SECONDS = 10.0
# Within a call, each timeout lengthens the next one of that node, so that a slow node is not left forever.
_INITIAL_SILENCE_TIMEOUT_SECONDS = 3.0
_TIMEOUT_GROWTH_FACTOR = 1.5
# The fleet's failure timeout until a node has announced it. It outlasts the radio's fades.
_MIN_FAILURE_TIMEOUT_SECONDS = 0.4
# TCP backs off during a fade, and can stay silent for as long again. A probe's handshake follows.
_FAILURE_TIMEOUTS_PER_SILENCE_TIMEOUT = 3
# A socket's timeout bounds one write, so a request is written in parts of this size.
_WRITE_BYTES = 16 << 10
# The time that a live node may take to forward a request and send it to two replicas. It allows for 300 kbit/s.
_REPLICATION_SECONDS_PER_BYTE = 80e-6
# It replaces that for a detached node, which may never answer.
_DETACHED_SECONDS_PER_BYTE = 8e-6
# How many learned addresses, and how many configured ones, one search for a live node tries.
_SEARCH_ADDRESS_COUNT = 16


class _SlowResponseError(Exception):
    """A node that answers probes has not answered a request."""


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
        self._configured_addresses = list(addresses)
        token = "".join(token.split())  # A pasted token may be padded or wrapped.
        if not (token.isascii() and token.isprintable()):
            raise ValueError("token has a character that is not printable ASCII")
        self._headers = {"Authorization": f"Bearer {token}"}
        self._timeout_seconds = timeout_seconds
        self._use_discovery = use_discovery
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.load_verify_locations(cadata=authority)
        self._http: http.client.HTTPConnection | None = None
        self._peer_certificate: Any = None
        self._revocations = RevocationList(revoked_nodes_path)
        self._next_discovery_time = 0.0
        self._failure_timeout_seconds = _MIN_FAILURE_TIMEOUT_SECONDS
        self.accepts_ranges = False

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
        pinned._configured_addresses = [address]
        return pinned

    def call_procedure(
        self,
        procedure: str,
        request: dict[str, Any],
        timeout_seconds: float | None = None,
        extra_seconds: float = 0,
        update_request: Callable[[], None] | None = None,
        read_stream: Callable[[http.client.HTTPConnection], None] | None = None,
    ) -> Any:
        """Repeat request, on other nodes if necessary, until it has a final answer or the timeout has passed."""
        deadline = time.monotonic() + (timeout_seconds or self._timeout_seconds) + extra_seconds
        response_timeout, retry_delay = self._get_silence_timeout(), 0.01
        timeout_counts: Counter[str] = Counter()
        slow_addresses: set[str] = set()
        unanswered_count = 0
        while True:
            address, rotation_count, should_search = self._addresses[0], 1, False
            silence_timeout = self._get_silence_timeout() * _TIMEOUT_GROWTH_FACTOR ** timeout_counts[address]
            try:
                connection = self._connect(_limit_timeout(silence_timeout, deadline))
                if not self.accepts_ranges and has_metadata(request):  # A node of an earlier release would ignore it.
                    self._discover_nodes(connection)
                    if not self.accepts_ranges:
                        raise FurrowError("INVALID_ARGUMENT", UNSUPPORTED_MESSAGE)
                if update_request:
                    update_request()
                codec = RAW_CODEC if self.accepts_ranges or read_stream else "json"
                body = encode_request(request, codec, bool(read_stream))
                self._write_request(connection, procedure, f"connect+{codec}" if read_stream else codec, body, deadline)
                response_deadline = time.monotonic() + response_timeout + len(body) * _REPLICATION_SECONDS_PER_BYTE
                # A detached node leaves most of the call's time to the others.
                detached_seconds = min(len(body) * _DETACHED_SECONDS_PER_BYTE, (deadline - time.monotonic()) / 4)
                detached_deadline = time.monotonic() + response_timeout + detached_seconds
                # After several attempts, it is likely that no node has a quorum.
                needs_quorum = unanswered_count < min(2, len(self._addresses) - 1)
                self._wait_for_response(
                    connection, silence_timeout, min(deadline, response_deadline), detached_deadline, needs_quorum
                )
                return (read_stream or read_response)(connection)
            except _SlowResponseError:
                last_error = FurrowError("UNAVAILABLE", f"node at {address} did not answer {procedure} in time")
                response_timeout *= _TIMEOUT_GROWTH_FACTOR
                if procedure == "Fetch":  # The node is receiving a large result, and continues that for the next call.
                    slow_addresses.add(address)
                    # A configured node may be on this machine, and have a replica.
                    others = [other for other in self._configured_addresses if other not in slow_addresses]
                    is_late = deadline - time.monotonic() < self._timeout_seconds / 2
                    rotation_count = self._addresses.index(others[0]) if others and is_late else 0
            except (OSError, http.client.HTTPException) as error:
                last_error = FurrowError("UNAVAILABLE", f"node at {address} did not answer: {error}")
                timeout_counts[address] += isinstance(error, TimeoutError)
                unanswered_count += 1
                should_search = unanswered_count > 1 and len(self._addresses) > 2
            except FurrowError as error:
                if error.code not in RETRYABLE_CODES:
                    raise
                last_error = error
            self.close()
            self._addresses.rotate(-rotation_count)
            if should_search and time.monotonic() < deadline:
                self._search_live_node(_limit_timeout(self._get_silence_timeout(), deadline))
            if time.monotonic() + retry_delay > deadline:
                raise last_error
            time.sleep(retry_delay)
            retry_delay = min(max(0.5, self._failure_timeout_seconds), 2 * retry_delay)

    def _get_silence_timeout(self) -> float:
        fade_seconds = _FAILURE_TIMEOUTS_PER_SILENCE_TIMEOUT * self._failure_timeout_seconds
        return max(_INITIAL_SILENCE_TIMEOUT_SECONDS, fade_seconds)

    def _wait_for_response(
        self,
        connection: http.client.HTTPConnection,
        silence_timeout: float,
        deadline: float,
        detached_deadline: float,
        needs_quorum: bool,
    ) -> None:
        """Probe the node on a second connection meanwhile, which tells a slow request from a failed node."""
        with selectors.DefaultSelector() as selector, ExitStack() as cleanup:
            selector.register(connection.sock, selectors.EVENT_READ)
            probe = None
            while not selector.select(_limit_timeout(silence_timeout / 2, deadline)):
                if time.monotonic() >= deadline:
                    raise _SlowResponseError
                silence_deadline = time.monotonic() + silence_timeout / 2
                try:
                    if probe is None:
                        probe = self._open_connection(self._addresses[0], silence_timeout / 2)
                        cleanup.callback(probe.close)
                        _check_local_address(connection.sock, probe.sock)
                    if self._send_request(probe, "Discover", {}).get("isDetached"):
                        if needs_quorum:
                            raise TimeoutError("it has no contact with a majority of the voters")
                        deadline = min(deadline, detached_deadline)
                except (OSError, http.client.HTTPException, FurrowError):
                    if not selector.select(silence_deadline - time.monotonic()):
                        raise

    def _search_live_node(self, timeout_seconds: float) -> None:
        """Continue with the first to answer of the next addresses and the configured ones, or else after the former.

        A detached node is chosen only if no other answers.
        """
        detached_addresses: list[str] = []

        def probe_node(address: str) -> Any:
            with (
                suppress(OSError, http.client.HTTPException, FurrowError),
                closing(self._open_connection(address, timeout_seconds)) as connection,
            ):
                answer = self._send_request(connection, "Discover", {})
                if not answer.get("isDetached"):
                    return answer
                detached_addresses.append(address)
            return None

        addresses = list(self._addresses)[:-1][:_SEARCH_ADDRESS_COUNT]
        configured = [address for address in self._configured_addresses if address != self._addresses[-1]]
        sampled = random.SystemRandom().sample(configured, min(len(configured), _SEARCH_ADDRESS_COUNT))
        if self._ask_nodes(list(dict.fromkeys(addresses + sampled)), probe_node) is not None:
            return
        if detached_addresses:
            self._addresses.rotate(-self._addresses.index(detached_addresses[0]))
        elif len(addresses) == _SEARCH_ADDRESS_COUNT:
            self._addresses.rotate(-len(addresses))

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
        return self._ask_nodes(list(self._addresses), lambda address: self._ask_connected_node(address, request))

    def _ask_nodes(self, addresses: list[str], get_answer: Callable[[str], Any]) -> Any:
        """Return the first result of get_answer that is not None, and continue with its address.

        Each call costs a handshake, and a narrow link cannot carry many. So the next call starts after a failure, and
        the number of calls doubles after half a failure timeout without one.
        """
        answers: queue.SimpleQueue[tuple[str, Any]] = queue.SimpleQueue()

        def ask_node(address: str) -> None:
            answer = None
            try:
                answer = get_answer(address)
            finally:
                answers.put((address, answer))

        started_count, finished_count, allowed_count = 0, 0, 1
        while finished_count < len(addresses):
            for address in addresses[started_count:allowed_count]:
                threading.Thread(target=ask_node, args=(address,), daemon=True).start()
            started_count = min(allowed_count, len(addresses))
            try:
                address, answer = answers.get(timeout=self._failure_timeout_seconds / 2)
            except queue.Empty:
                allowed_count = 2 * started_count
                continue
            finished_count, allowed_count = finished_count + 1, started_count + 1
            if answer is not None:
                self.close()
                self._addresses.rotate(-self._addresses.index(address))
                return answer
        return None

    def _ask_connected_node(self, address: str, request: dict[str, Any]) -> Any:
        """Return the pipeline or a NOT_FOUND error if the node at address has a quorum, and otherwise None."""
        try:
            with closing(self._open_connection(address, self._get_silence_timeout())) as connection:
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
        if hasattr(socket, "TCP_NOTSENT_LOWAT"):  # A write then returns when the link has taken it, not a large buffer.
            with suppress(OSError):
                tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 2 * _WRITE_BYTES)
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
        self.accepts_ranges = response.get("acceptsRanges", False)
        if not response.get("isDetached"):
            announced_seconds = response.get("failureTimeoutMs", 0) / 1000
            self._failure_timeout_seconds = max(_MIN_FAILURE_TIMEOUT_SECONDS, announced_seconds)
        addresses = dict.fromkeys([self._addresses[0], *response.get("addresses", []), *self._addresses])
        self._addresses = deque(dict.fromkeys(list(addresses)[: 2 * _MAX_ADDRESS_COUNT] + self._configured_addresses))
        self._revocations.add_names(response.get("revokedNodes", []), self._peer_certificate)
        self._revocations.verify_peer(self._peer_certificate)

    def _send_request(self, connection: http.client.HTTPConnection, procedure: str, request: dict[str, Any]) -> Any:
        self._write_request(connection, procedure, "json", encode_request(request, "json"), math.inf)
        return read_response(connection)

    def _write_request(
        self, connection: http.client.HTTPConnection, procedure: str, subtype: str, body: bytes, deadline: float
    ) -> None:
        path = f"/furrow.v1.{procedure}" if "/" in procedure else f"/furrow.v1.FurrowService/{procedure}"
        headers = {**self._headers, "Content-Type": f"application/{subtype}", "Content-Length": str(len(body))}
        connection.request("POST", path, body[:_WRITE_BYTES], headers)
        for offset in range(_WRITE_BYTES, len(body), _WRITE_BYTES):
            if time.monotonic() > deadline:
                raise TimeoutError(f"timeout_seconds passed after {offset} of the request's {len(body)} bytes")
            connection.send(body[offset : offset + _WRITE_BYTES])


def _check_local_address(request_socket: socket.socket, probe_socket: socket.socket) -> None:
    """Raise if this machine's address has changed since the request. An idle socket of the old one gets no error."""
    request_host, probe_host = request_socket.getsockname()[0], probe_socket.getsockname()[0]
    if request_host != probe_host and request_socket.getpeername() == probe_socket.getpeername():
        raise ConnectionError(f"the local address has changed from {request_host} to {probe_host}")


def _limit_timeout(timeout_seconds: float, deadline: float) -> float:
    return min(timeout_seconds, max(0.1, deadline - time.monotonic()))
