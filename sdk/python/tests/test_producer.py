"""Tests of Producer and SpoolProducer against an in-memory source stage."""

import unittest
from collections.abc import Iterator
from typing import Any
from unittest import mock

from furrow._connection import FurrowError
from furrow._producer import Producer
from furrow._spool import SpoolProducer
from furrow._xxhash import compute_hash


class FakeConnection:
    """Stores published and spooled payloads. Requests with messages fail once request_budget is used up."""

    def __init__(self, partition_count: int = 1) -> None:
        self.positions: list[dict[str, str]] = [{}] * partition_count
        self.payloads: list[bytes] = []
        self.request_budget = float("inf")
        self.error_code = "UNAVAILABLE"
        self.accepts_ranges = True

    def confirm_pipeline(self, *_: Any) -> Any:
        return {"id": "1"}

    def call_procedure(self, procedure: str, request: dict[str, Any], **options: object) -> Any:
        if procedure == "GetProducer":
            runs = [{"id": "1"}] * len(self.positions)
            return {"positions": self.positions, "runs": runs, "stage": "ingest", "groupIndex": 0}
        if messages := request["messages"]:
            if self.request_budget <= 0:
                raise FurrowError(self.error_code, "request_budget is 0")
            self.request_budget -= 1
        self.payloads += [message["payload"] for message in messages]
        position = {"sequence": request["firstSequence"] - 1 + len(messages)}
        return {"position": position, "pipelineId": "1", "stage": "ingest", "spooledCount": len(self.payloads)}


def create_messages(count: int, payload_bytes: int) -> list[tuple[str, bytes]]:
    return [(f"plot{index}", str(index).encode().ljust(payload_bytes)) for index in range(count)]


def open_producers() -> list[tuple[FakeConnection, Any, Any]]:
    """Return (connection, producer, send_all) for each kind of producer."""
    direct, spooling = FakeConnection(), FakeConnection()
    producer = Producer(direct, "survey", "", "camera", True)
    spool = SpoolProducer(spooling, "survey", "", "camera", True, 0)
    return [(direct, producer, producer.publish_all), (spooling, spool, spool.spool_all)]


class ProducerTest(unittest.TestCase):
    def test_flush_completes_failed_call(self) -> None:
        for is_iterator in (False, True):
            for connection, producer, send_all in open_producers():
                with self.subTest(call=send_all.__name__, is_iterator=is_iterator):
                    messages = create_messages(20, 200_000)
                    connection.request_budget = 1
                    self.assertRaises(FurrowError, send_all, iter(messages.copy()) if is_iterator else messages)
                    messages.clear()
                    self.assertRaisesRegex(FurrowError, "CONFLICT", send_all, [("", "99")])
                    connection.request_budget = 1
                    self.assertRaises(FurrowError, producer.flush)
                    connection.request_budget = float("inf")
                    producer.flush()
                    self.assertEqual(list(range(20)), list(map(int, connection.payloads)))

    def test_list_with_invalid_message_adds_nothing(self) -> None:
        for connection, producer, send_all in open_producers():
            with self.subTest(call=send_all.__name__):
                self.assertRaisesRegex(FurrowError, "TOO_LARGE", send_all, [("", "1"), ("k" * 5000, "2")])
                producer.flush()
                self.assertEqual([], connection.payloads)

    def test_full_spool_drops_rest_of_call(self) -> None:
        connection, spool, _ = open_producers()[1]
        connection.request_budget, connection.error_code = 1, "SPOOL_FULL"
        self.assertRaisesRegex(FurrowError, "SPOOL_FULL", spool.spool_all, create_messages(20, 200_000))
        connection.request_budget = float("inf")
        spool.spool("99")
        self.assertEqual([0, 1, 2, 99], list(map(int, connection.payloads)))

    def test_interrupted_appending_run_stores_a_prefix(self) -> None:
        connection = FakeConnection(partition_count=8)
        producer = Producer(connection, "survey", "", "camera", True)
        connection.request_budget = 5
        self.assertRaises(FurrowError, producer.publish_all, create_messages(100, 0))
        self.assertGreaterEqual(producer.stored_count, 5)
        self.assertEqual(list(range(producer.stored_count)), list(map(int, connection.payloads)))

    def test_flush_does_not_resume_interrupted_call(self) -> None:
        for connection, producer, send_all in open_producers():
            with self.subTest(call=send_all.__name__):
                with mock.patch.object(connection, "call_procedure", side_effect=KeyboardInterrupt):
                    self.assertRaises(KeyboardInterrupt, send_all, iter(create_messages(3, 600_000)))
                producer.flush()
                self.assertEqual([0], list(map(int, connection.payloads)))

    def test_iterator_may_call_flush(self) -> None:
        def generate_messages(producer: Any) -> Iterator[tuple[str, bytes]]:
            for message in create_messages(3, 0):
                yield message
                producer.flush()

        for connection, producer, send_all in open_producers():
            with self.subTest(call=send_all.__name__):
                send_all(generate_messages(producer))
                self.assertEqual([0, 1, 2], list(map(int, connection.payloads)))

    def test_flush_reports_iterator_that_a_timeout_has_ended(self) -> None:
        def generate_messages(call_cluster: Any) -> Iterator[tuple[str, bytes]]:
            for message in create_messages(3, 0):
                yield message
                call_cluster()

        fetch = mock.Mock(side_effect=FurrowError("UNAVAILABLE", "no node answered"))
        for is_own_flush in (True, False):
            for connection, producer, send_all in open_producers():
                with self.subTest(call=send_all.__name__, is_own_flush=is_own_flush):
                    connection.request_budget = 0
                    messages = generate_messages(producer.flush if is_own_flush else fetch)
                    self.assertRaisesRegex(FurrowError, "^UNAVAILABLE", send_all, messages)
                    connection.request_budget = float("inf")
                    self.assertRaisesRegex(FurrowError, "^CONFLICT.* first 1 messages", producer.flush)
                    send_all([("", "99")])
                    self.assertEqual([0, 99], list(map(int, connection.payloads)))

    def test_mismatch_is_resolved_while_another_partition_is_unavailable(self) -> None:
        connection = FakeConnection(partition_count=2)
        producer = Producer(connection, "survey", "", "camera", True)
        call_procedure, refusals = connection.call_procedure, [FurrowError("PRODUCER_MISMATCH", "run_id is too old")]

        def call_one_partition(procedure: str, request: dict[str, Any], **options: object) -> Any:
            if procedure == "GetProducer" and request.get("partition") != compute_hash(b"plot") % 2:
                raise FurrowError("UNAVAILABLE", "the other partition has no owner")
            if procedure == "Publish" and refusals:
                raise refusals.pop()
            return call_procedure(procedure, request)

        with mock.patch.object(connection, "call_procedure", call_one_partition):
            producer.publish("1", key="plot")
        self.assertEqual([b"1"], connection.payloads)

    def test_incomplete_repetition_stores_nothing(self) -> None:
        connection = FakeConnection(partition_count=8)
        connection.positions[0] = {"sequence": "1000"}
        producer = Producer(connection, "survey", "", "camera", False)
        self.assertRaisesRegex(FurrowError, "PRODUCER_MISMATCH", producer.publish_all, create_messages(100, 0))
        self.assertEqual([], connection.payloads)
        self.assertRaisesRegex(FurrowError, "has stored", producer.publish_all, create_messages(100, 10_000))
