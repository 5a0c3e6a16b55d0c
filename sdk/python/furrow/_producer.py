"""Publishes messages once, and reports success only for those that are stored."""

import logging
import secrets
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from itertools import accumulate

from furrow._connection import Connection, FurrowError
from furrow._messages import (
    MESSAGE_OVERHEAD_BYTES,
    PENDING_CALL_MESSAGE,
    Message,
    Position,
    encode_message,
    encode_messages,
    format_messages,
)
from furrow._xxhash import compute_hash

_BATCH_BYTES = 256 << 10
# The messages are stored by the end of a run, so an unreachable cluster delays it only this long.
_CLOSE_TIMEOUT_SECONDS = 3.0


def _decode_position(fields: dict[str, str]) -> Position:
    return Position(int(fields.get("sequence", 0)), int(fields.get("hash", 0)))


@dataclass
class _Partition:
    index: int
    stored: Position
    # How far this run has repeated the stored messages; None if there are no more to repeat.
    repeated: Position | None
    # The messages that follow stored.
    pending: list[Message] = field(default_factory=list)
    has_acknowledgement: bool = False

    def list_positions(self) -> list[Position]:
        """Return stored, and the position after each pending message. Hashing is slow, so nodes usually do it."""
        return list(accumulate(self.pending, Position.add_message, initial=self.stored))


class Producer:
    """Publishes to one stage. Sequence numbers make each retry add no duplicates. See Client.open_producer."""

    def __init__(self, connection: Connection, pipeline: str, stage: str, name: str, append: bool) -> None:
        self._connection = connection
        self._is_named, self._is_appending = bool(name), append
        self._pipeline, self._name = pipeline, name or secrets.token_hex(16)
        bound = connection.confirm_pipeline(pipeline)
        self._pipeline_id = bound["id"]
        # No quorum confirmed the pipeline at the start of this run or, once it has ended, at its end.
        self.is_unconfirmed = bool(bound.get("isUnconfirmed"))
        self._target = {"pipeline": pipeline, "pipelineId": self._pipeline_id, "stage": stage, "producer": self._name}
        self._partitions = [
            _Partition(index, stored, repeated=Position() if stored.sequence and not append else None)
            for index, stored in enumerate(self._get_stored_positions())
        ]
        self._pending_bytes = 0
        self._has_failed_send = False
        # The messages of the last publish_all that are not in a batch yet.
        self._remainder: Iterator[Message] = iter(())

    @property
    def stored_count(self) -> int:
        """The number of messages that are known to be stored under this producer's name, in all of its runs."""
        return sum(partition.stored.sequence for partition in self._partitions)

    def publish(self, payload: bytes | str, key: str = "") -> None:
        """Return when the message is fsynced on three nodes. After a timeout it stays pending: retry with flush."""
        self.publish_all([(key, payload)])

    def publish_all(self, messages: Iterable[tuple[str, bytes | str]]) -> None:
        """Publish (key, payload) pairs in batches, and return when all are fsynced on three nodes.

        After a timeout, flush completes the call. It then also reads the rest of an iterator.
        """
        self._check_no_failed_send()
        self._remainder = encode_messages(messages)
        self.flush()

    def enqueue(self, payload: bytes | str, key: str = "") -> None:
        """Add a message to the next batch. It is known to be stored only after flush, or the end of the with block."""
        self._check_no_failed_send()
        self._add_message(encode_message(key, payload))

    def _check_no_failed_send(self) -> None:
        if self._has_failed_send:
            raise FurrowError("CONFLICT", PENDING_CALL_MESSAGE)

    def _add_message(self, message: Message) -> None:
        partition = self._partitions[compute_hash(message.key) % len(self._partitions)]
        if partition.repeated is not None:
            self._repeat_message(partition, partition.repeated.add_message(message))
            return
        partition.pending.append(message)
        self._pending_bytes += len(message.key) + len(message.payload) + MESSAGE_OVERHEAD_BYTES
        if self._pending_bytes >= _BATCH_BYTES:
            self._send_pending()

    def flush(self) -> None:
        """Return when all messages of this run are stored.

        Only a complete repetition of an earlier run can be verified, so a partial one raises PRODUCER_MISMATCH.
        """
        try:
            if self._has_failed_send:
                self._send_pending()
            for message in self._remainder:
                self._add_message(message)
            self._send_pending()
        finally:
            if not self._has_failed_send:
                self._remainder = iter(())
        for partition in self._partitions:
            if partition.repeated is not None and partition.repeated.sequence:
                raise self._create_mismatch(
                    partition, f"the {partition.repeated.sequence} of this run cannot be verified"
                )

    def _repeat_message(self, partition: _Partition, position: Position) -> None:
        partition.repeated = None if position == partition.stored else position
        if partition.repeated is not None and position.sequence >= partition.stored.sequence:
            raise self._create_mismatch(partition, "those of this run differ")

    def _create_mismatch(self, partition: _Partition, reason: str) -> FurrowError:
        return FurrowError(
            "PRODUCER_MISMATCH",
            f"producer {self._name!r} has {partition.stored.sequence} messages stored in partition {partition.index}, "
            f"and {reason}; repeat the complete input with enqueue or one publish_all, "
            "or open the producer with append=True for new messages",
        )

    def _send_pending(self) -> None:
        self._has_failed_send = True
        with self._explain_deletion():
            for partition in self._partitions:
                while partition.pending:
                    self._send_batch(partition)
        self._has_failed_send, self._pending_bytes = False, 0

    def _send_batch(self, partition: _Partition) -> None:
        request = {
            **self._target,
            "firstSequence": partition.stored.sequence + 1,
            "previousHash": str(partition.stored.running_hash),
            "messages": format_messages(partition.pending),
        }
        try:
            response = self._connection.call_procedure("Publish", request)
        except FurrowError as error:
            if error.code != "PRODUCER_MISMATCH" or not self._resolve_mismatch(partition):
                raise
            return
        # A node of protocol version 1 reports no position.
        stored = _decode_position(response["position"]) if "position" in response else partition.list_positions()[-1]
        partition.stored, partition.pending, partition.has_acknowledgement = stored, [], True

    def _resolve_mismatch(self, partition: _Partition) -> bool:
        """Adopt messages that an earlier run had in flight, and that have committed since. Return False otherwise."""
        stored, positions = self._get_stored_positions()[partition.index], partition.list_positions()
        if stored in positions:
            del partition.pending[: positions.index(stored)]
        elif not self._is_appending and stored.sequence > positions[-1].sequence:
            partition.repeated, partition.pending = positions[-1], []
        elif not self._is_appending or partition.has_acknowledgement or stored.sequence <= partition.stored.sequence:
            return False
        partition.stored = stored
        return True

    def _get_stored_positions(self) -> list[Position]:
        return list(map(_decode_position, self._connection.call_procedure("GetProducer", self._target)["positions"]))

    @contextmanager
    def _explain_deletion(self) -> Iterator[None]:
        try:
            yield
        except FurrowError as error:
            if error.code != "NOT_FOUND":
                raise
            raise FurrowError(
                "NOT_FOUND",
                f"pipeline {self._pipeline!r} was deleted, which discarded its unconsumed messages; "
                f"it had stored {self.stored_count} of producer {self._name!r}",
            ) from error

    def _finish_run(self) -> None:
        self.flush()
        if not self.stored_count:
            return
        with self._explain_deletion():
            self.is_unconfirmed = not self._confirm_pipeline()
        if self.is_unconfirmed:
            logging.getLogger("furrow").warning(
                "no quorum confirmed that pipeline %r still exists; if it was deleted, the messages are discarded",
                self._pipeline,
            )
        if not self._is_named:
            request = {**self._target, "partitions": [item.index for item in self._partitions if item.stored.sequence]}
            with suppress(FurrowError):  # A failure costs only a few bytes in the checkpoints of the partitions.
                self._connection.call_procedure("ForgetProducer", request, _CLOSE_TIMEOUT_SECONDS)

    def _confirm_pipeline(self) -> bool:
        try:
            pipeline = self._connection.confirm_pipeline(self._pipeline, self._pipeline_id, _CLOSE_TIMEOUT_SECONDS)
        except FurrowError as error:
            if error.code == "NOT_FOUND":
                raise
            return False
        return not pipeline.get("isUnconfirmed")
