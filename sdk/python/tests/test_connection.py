"""Tests of the timeouts and the failover of Connection, with fake sockets on a virtual clock."""

import io
import json
import math
import threading
import unittest
from collections.abc import Callable
from typing import Any
from unittest import mock

from furrow._connection import Connection


class FakeNetwork:
    """Only waits of the main thread advance the clock."""

    def __init__(self) -> None:
        self.now = 0.0
        self.live_addresses = {"mast:1"}
        self.announced_addresses: list[str] = []
        self.detached_hosts: set[str] = set()
        self.seconds_per_byte = self.publish_seconds = 0.0
        self.publish_requests: list[bytes] = []
        self.address_change_time = math.inf
        self.failure_timeout_ms, self.connection_count, self.fade_seconds = 400, 0, 0.0

    def advance_clock(self, seconds: float) -> None:
        if threading.current_thread() is threading.main_thread():
            self.now += max(0, seconds)

    def create_connection(self, address: tuple[str, int], timeout: float) -> "FakeSocket":
        self.connection_count += 1
        self.advance_clock(min(self.fade_seconds, timeout))
        if self.fade_seconds > timeout:
            raise TimeoutError
        if f"{address[0]}:{address[1]}" not in self.live_addresses:
            self.advance_clock(timeout)
            raise TimeoutError
        sock = FakeSocket(self, timeout)
        sock.host = address[0]
        sock.getpeername.return_value = address
        sock.getsockname.return_value = ("old" if self.now < self.address_change_time else "new", 1)
        return sock


class FakeSocket(mock.MagicMock):
    def __init__(self, network: FakeNetwork, timeout: float) -> None:
        super().__init__()
        self.network, self.timeout, self.delay, self.response_time = network, timeout, 0.0, 0.0
        self.__enter__.return_value = self

    def _get_child_mock(self, **arguments: Any) -> mock.MagicMock:
        return mock.MagicMock(**arguments)

    def settimeout(self, timeout: float) -> None:
        self.timeout = timeout

    def block_for(self, seconds: float) -> None:
        self.network.advance_clock(min(seconds, self.timeout))
        if seconds > self.timeout:
            raise TimeoutError

    def sendall(self, data: bytes) -> None:
        if data.startswith(b"POST /furrow.v1.FurrowService/Publish"):
            self.network.publish_requests.append(data)
            self.delay = 1000 if self.host in self.network.detached_hosts else self.network.publish_seconds
        if data.startswith(b"POST /furrow.v1.FurrowService/Fetch") and self.host == "mast":
            self.delay = 1000
        self.block_for(len(data) * self.network.seconds_per_byte)
        self.response_time = self.network.now + self.delay
        if self.getsockname()[0] == "old" and self.response_time > self.network.address_change_time:
            self.response_time = math.inf

    def makefile(self, _mode: str) -> io.BytesIO:
        self.block_for(self.response_time - self.network.now)
        is_detached = self.host in self.network.detached_hosts
        answer = {"addresses": self.network.announced_addresses, "isDetached": is_detached}
        body = json.dumps({**answer, "failureTimeoutMs": self.network.failure_timeout_ms})
        return io.BytesIO(f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())


class FakeSelector:
    def __enter__(self) -> "FakeSelector":
        return self

    def __exit__(self, *_: object) -> None:
        pass

    def register(self, sock: FakeSocket, _events: int) -> None:
        self.sock = sock

    def select(self, timeout: float) -> bool:
        remaining_seconds = self.sock.response_time - self.sock.network.now
        self.sock.network.advance_clock(min(timeout, remaining_seconds))
        return remaining_seconds <= timeout


class InlineThread:
    """Runs its target within start, so that probes answer in the order of their addresses."""

    def __init__(self, target: Callable[..., None], args: tuple[Any, ...], daemon: bool) -> None:
        self.start = lambda: target(*args)


def create_connection(addresses: list[str], token: str = "secret") -> Connection:
    return Connection(addresses, token, "", 60, True, None)


class ConnectionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.network = network = FakeNetwork()
        for name, replacement in {
            "time.monotonic": lambda: network.now,
            "time.sleep": network.advance_clock,
            "socket.create_connection": network.create_connection,
            "selectors.DefaultSelector": FakeSelector,
            "ssl.SSLContext": lambda _: mock.Mock(wrap_socket=lambda sock, **_: sock),
            "furrow._connection.RevocationList": mock.Mock(),
        }.items():
            patch = mock.patch(name, replacement)
            patch.start()
            self.addCleanup(patch.stop)
        # No probe may outlive the patches, and reach the real network.
        earlier_threads = set(threading.enumerate())
        self.addCleanup(lambda: [thread.join() for thread in set(threading.enumerate()) - earlier_threads])

    def test_slow_upload_is_sent_once(self) -> None:
        self.network.seconds_per_byte = 4e-6
        create_connection(["mast:1"]).call_procedure("Publish", {"payload": "x" * 7_000_000})
        self.assertEqual(1, len(self.network.publish_requests))

    def test_announced_fade_does_not_repeat_request(self) -> None:
        self.network.failure_timeout_ms = 3200
        connection = create_connection(["mast:1"])
        connection.call_procedure("Discover", {})
        self.network.fade_seconds, self.network.publish_seconds = 3, 6
        connection.call_procedure("Publish", {})
        self.assertEqual(1, len(self.network.publish_requests))

    def test_search_ends_at_first_live_node(self) -> None:
        addresses = [f"node{index}:1" for index in range(30)]
        self.network.live_addresses = set(addresses[3:])
        with mock.patch("threading.Thread", InlineThread):
            create_connection(addresses).call_procedure("Discover", {})
        self.assertEqual(5, self.network.connection_count, "three silent nodes, one probe and the call")

    def test_slow_replication_does_not_repeat_request(self) -> None:
        self.network.publish_seconds = 25
        create_connection(["mast:1"]).call_procedure("Publish", {"payload": "x" * 7_000_000})
        self.assertEqual(1, len(self.network.publish_requests))

    def test_three_transfers_at_500_kbit_do_not_repeat_request(self) -> None:
        self.network.publish_seconds = 3 * 800_000 * 8 / 500e3
        create_connection(["mast:1"]).call_procedure("Publish", {"payload": "x" * 800_000})
        self.assertEqual(1, len(self.network.publish_requests))

    def test_large_request_does_not_wait_for_replication_on_detached_node(self) -> None:
        self.network.live_addresses, self.network.detached_hosts = {"rover:1", "mast:1"}, {"rover"}
        connection = create_connection(["silent:1", "silent:2", "rover:1", "mast:1"])
        with mock.patch.object(connection, "_search_live_node"):
            connection.call_procedure("Publish", {"payload": "x" * 800_000})
        self.assertLess(self.network.now, 20)

    def test_largest_request_leaves_detached_node_before_its_deadline(self) -> None:
        self.network.live_addresses, self.network.detached_hosts = {"rover:1", "mast:1"}, {"rover"}
        connection = create_connection(["silent:1", "silent:2", "rover:1", "mast:1"])
        with mock.patch.object(connection, "_search_live_node"):
            connection.call_procedure("Publish", {"payload": "x" * 20_000_000})
        self.assertLess(self.network.now, 40)

    def test_node_that_fails_after_large_request_is_left_after_three_seconds(self) -> None:
        connection = create_connection(["mast:1", "rover:1"])
        connection.call_procedure("Discover", {})
        self.network.publish_seconds, self.network.live_addresses = 25, {"rover:1"}
        connection.call_procedure("Publish", {"payload": "x" * 7_000_000})
        self.assertAlmostEqual(3 + 25, self.network.now, delta=0.1)

    def test_request_is_repeated_after_local_address_changes(self) -> None:
        self.network.publish_seconds, self.network.address_change_time = 5, 0.5
        create_connection(["mast:1"]).call_procedure("Publish", {"payload": "x" * 800_000})
        self.assertEqual(2, len(self.network.publish_requests))
        self.assertLess(self.network.now, 10)

    def test_search_prefers_node_with_quorum_to_faster_detached_one(self) -> None:
        self.network.live_addresses, self.network.detached_hosts = {"rover:1", "mast:1"}, {"rover"}
        for mast_is_detached, expected_address in [(False, "mast:1"), (True, "rover:1")]:
            if mast_is_detached:
                self.network.detached_hosts.add("mast")
            connection = create_connection(["silent:1", "rover:1", "mast:1", "silent:2"])
            with mock.patch("threading.Thread", InlineThread):
                connection._search_live_node(3)
            self.assertEqual(expected_address, connection._addresses[0])

    def test_silent_nodes_do_not_lengthen_timeouts_of_others(self) -> None:
        create_connection([f"silent:{port}" for port in range(6)] + ["mast:1"]).call_procedure("Publish", {})
        self.assertLess(self.network.now, 6 * 3 + 1)

    def test_configured_address_outlasts_learned_ones(self) -> None:
        connection = create_connection(["mast:1"])
        for round_index in range(5):
            self.network.announced_addresses = [f"rover{round_index}:{port}" for port in range(32)]
            connection.call_procedure("Publish", {})
            connection.close()
            self.network.live_addresses = set(self.network.announced_addresses)
        self.network.live_addresses, start_time = {"mast:1"}, self.network.now
        connection.call_procedure("Publish", {})
        self.assertLess(self.network.now - start_time, 10)

    def test_token_is_trimmed_and_never_quoted(self) -> None:
        create_connection(["mast:1"], " secret\n").call_procedure("Publish", {})
        self.assertIn(b"Authorization: Bearer secret\r\n", self.network.publish_requests[0])
        with self.assertRaises(ValueError) as raised:
            create_connection(["mast:1"], "secret\u200b").call_procedure("Publish", {})
        self.assertNotIn("secret", repr(raised.exception))

    def test_slow_fetch_stays_for_half_of_its_timeout(self) -> None:
        self.network.live_addresses = {"mast:1", "rover:1"}
        create_connection(["mast:1", "rover:1"]).call_procedure("Fetch", {})
        self.assertGreaterEqual(self.network.now, 30)
