"""Publish messages and consume results. A Client, with its producers and consumers, belongs to one thread."""

import base64
import os
import secrets
import struct
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from furrow._config_file import read_config_file
from furrow._connection import Connection, FurrowError
from furrow._context import encode_payload
from furrow._xxhash import compute_hash

__all__ = ["Client", "Consumer", "FurrowError", "Producer", "Result"]

_MAX_PAYLOAD_BYTES = 16 << 20
_MAX_KEY_BYTES = 4 << 10
_BATCH_BYTES = 256 << 10
_MESSAGE_OVERHEAD_BYTES = 64


class Result(NamedTuple):
    """A committed output of a final stage, or a dead letter. sequence counts the results of its partition from 1."""

    id: str
    key: str
    payload: bytes
    stage: str
    partition: int
    sequence: int


class _Position(NamedTuple):
    sequence: int = 0
    running_hash: int = 0


@dataclass
class _Partition:
    stored: _Position = field(default_factory=_Position)
    last: _Position = field(default_factory=_Position)
    pending: list[dict[str, str]] = field(default_factory=list)


class Producer:
    """Publishes to one stage. Sequence numbers make each retry add no duplicates. See Client.open_producer."""

    def __init__(self, connection: Connection, pipeline: str, stage: str, name: str) -> None:
        self._connection = connection
        self._is_named = bool(name)
        self._target = {"pipeline": pipeline, "stage": stage, "producer": name or secrets.token_hex(16)}
        self._partitions = [_Partition(stored) for stored in self._get_stored_positions()]
        self._pending_bytes = 0

    def publish(self, payload: bytes | str, key: str = "") -> None:
        """Return when the message is fsynced on three nodes. After a timeout it stays pending: retry with flush."""
        self.publish_all([(key, payload)])

    def publish_all(self, messages: Iterable[tuple[str, bytes | str]]) -> None:
        """Publish (key, payload) pairs in batches."""
        if self._pending_bytes:
            raise FurrowError("CONFLICT", "messages of a failed call are pending; call flush to retry them")
        for key, payload in messages:
            self._enqueue_message(key, encode_payload(payload))
            if self._pending_bytes >= _BATCH_BYTES:
                self.flush()
        self.flush()

    def flush(self) -> None:
        """Send the pending messages, and wait for their acknowledgement."""
        for partition in self._partitions:
            if partition.pending:
                first_sequence = partition.last.sequence - len(partition.pending) + 1
                request = {**self._target, "firstSequence": first_sequence, "messages": partition.pending}
                self._connection.call_procedure("Publish", request)
                partition.pending = []
        self._pending_bytes = 0

    def _enqueue_message(self, key: str, payload: bytes) -> None:
        encoded_key = key.encode()
        for name, value, limit in (("payload", payload, _MAX_PAYLOAD_BYTES), ("key", encoded_key, _MAX_KEY_BYTES)):
            if len(value) > limit:
                raise FurrowError("TOO_LARGE", f"message {name} of {len(value)} bytes exceeds the limit of {limit}")
        partition = self._partitions[compute_hash(encoded_key) % len(self._partitions)]
        sequence, running_hash = partition.last
        if self._is_named:
            running_hash = compute_hash(struct.pack("<QQ", running_hash, len(encoded_key)) + encoded_key + payload)
        position = _Position(sequence + 1, running_hash)
        if position.sequence == partition.stored.sequence:
            self._verify_position(position, partition.stored)
        elif position.sequence > partition.stored.sequence:
            partition.pending.append({"key": key, "payload": base64.b64encode(payload).decode()})
            self._pending_bytes += len(encoded_key) + len(payload) + _MESSAGE_OVERHEAD_BYTES
        partition.last = position

    def _get_stored_positions(self) -> list[_Position]:
        positions = self._connection.call_procedure("GetProducer", self._target)["positions"]
        return [_Position(int(position.get("sequence", 0)), int(position.get("hash", 0))) for position in positions]

    def _verify_position(self, published: _Position, stored: _Position) -> None:
        if published != stored:
            raise FurrowError(
                "PRODUCER_MISMATCH",
                f"the {published.sequence} messages of producer {self._target['producer']!r} to one partition differ "
                f"from the {stored.sequence} that it stores; repeat the same input, or use another producer name",
            )

    def _finish_run(self) -> None:
        self.flush()
        if self._is_named:
            for partition, stored in zip(self._partitions, self._get_stored_positions(), strict=True):
                self._verify_position(partition.last, stored)
        else:
            used = [index for index, partition in enumerate(self._partitions) if partition.last.sequence]
            with suppress(FurrowError):  # A failure costs only a few bytes in the checkpoints of the partitions.
                self._connection.call_procedure("ForgetProducer", {**self._target, "partitions": used})


class Consumer:
    """Reads results from durable cursors. See Client.create_consumer."""

    def __init__(self, connection: Connection, pipeline: str, stage: str, name: str, dead_letters: bool) -> None:
        self._connection = connection
        self._stage = stage
        self._target = {"pipeline": pipeline, "consumer": name, "deadLetters": dead_letters}

    def fetch(self, max_count: int = 100, wait_seconds: float = 0) -> list[Result]:
        """Return the oldest unacknowledged results, or none if none arrives within wait_seconds."""
        deadline = time.monotonic() + wait_seconds
        while True:
            # Short polls tell a failed node from one that has no results.
            wait_ms = round(1000 * min(1, max(0, deadline - time.monotonic())))
            request = {**self._target, "stage": self._stage, "maxCount": max_count, "waitMs": wait_ms}
            results = self._connection.call_procedure("Fetch", request).get("results", [])
            if results or time.monotonic() >= deadline:
                return [_decode_result(result) for result in results]

    def acknowledge(self, results: Iterable[Result]) -> None:
        """Durably move the cursors past results, and past all earlier results of their partitions."""
        cursors = [{"stage": item.stage, "partition": item.partition, "sequence": item.sequence} for item in results]
        self._connection.call_procedure("Acknowledge", {**self._target, "cursors": cursors})


def _decode_result(fields: dict[str, Any]) -> Result:
    key = fields.get("key") or base64.b64decode(fields.get("binaryKey", "")).decode("utf-8", "surrogateescape")
    payload = base64.b64decode(fields.get("payload", ""))
    return Result(fields["id"], key, payload, fields["stage"], fields.get("partition", 0), int(fields["sequence"]))


class Client:
    """A connection to a cluster. It learns further addresses, and retries each request for timeout_seconds."""

    def __init__(
        self,
        addresses: Sequence[str],
        token: str,
        authority: str,
        *,
        timeout_seconds: float = 60,
        use_discovery: bool = True,
        revoked_nodes_path: Path | None = None,
    ) -> None:
        self._connection = Connection(addresses, token, authority, timeout_seconds, use_discovery, revoked_nodes_path)

    @classmethod
    def from_config(cls, path: str | Path | None = None, *, timeout_seconds: float = 60) -> "Client":
        """Read a client.yaml, by default the one that FURROW_CONFIG names."""
        if not (path := path or os.environ.get("FURROW_CONFIG")):
            raise ValueError("set path or FURROW_CONFIG to the client.yaml that `furrow init` or `furrow dev` wrote")
        values = read_config_file(Path(path))
        credentials = values["token"][0], "\n".join(values["authority"])
        use_discovery = values.get("disable_discovery") != ["true"]
        return cls(
            values["addresses"],
            *credentials,
            timeout_seconds=timeout_seconds,
            use_discovery=use_discovery,
            revoked_nodes_path=Path(f"{path}.revoked"),
        )

    @contextmanager
    def open_producer(self, pipeline: str, name: str = "", *, stage: str = "") -> Iterator[Producer]:
        """Start a run of a producer.

        A run with the name of an earlier one must publish the same messages again, from the first. It skips those that
        are stored. If they differ, it raises PRODUCER_MISMATCH, at the latest when the with block ends.
        """
        producer = Producer(self._connection, pipeline, stage, name)
        yield producer
        producer._finish_run()

    def create_consumer(self, pipeline: str, name: str, *, stage: str = "", dead_letters: bool = False) -> Consumer:
        """Read the results, or the dead letters, of stage or of all stages that have any."""
        return Consumer(self._connection, pipeline, stage, name, dead_letters)

    def close(self) -> None:
        """Close the socket."""
        self._connection.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
