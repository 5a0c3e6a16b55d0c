"""Publishes messages once, and reports success only for those that are stored."""

import logging
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import accumulate, groupby, takewhile
from operator import itemgetter
from typing import Any, NamedTuple

from furrow._connection import RETRYABLE_CODES, Connection
from furrow._error import FurrowError
from furrow._messages import (
    PENDING_CALL_MESSAGE,
    Message,
    Payload,
    Position,
    Publication,
    Publications,
    draw_producer_name,
    encode_message,
    encode_messages,
    format_messages,
)
from furrow._metadata import EventTime
from furrow._staging import MAX_INLINE_BYTES, MAX_UNSTAGED_BYTES, StagedMessage, is_large
from furrow._xxhash import compute_hash

_BATCH_BYTES = 256 << 10
# The messages are stored by the end of a run, so an unreachable cluster delays it only this long.
_CLOSE_TIMEOUT_SECONDS = 3.0
# Hashing a key takes longer than all other work on a small message.
_hash_key = lru_cache(maxsize=4096)(compute_hash)


def _decode_position(fields: dict[str, str]) -> Position:
    return Position(int(fields.get("sequence", 0)), int(fields.get("hash", 0)))


class _RunStart(NamedTuple):
    """One partition's answer to GetProducer."""

    stored: Position
    run_id: int
    max_deleted_run_id: int


@dataclass
class _Partition:
    index: int
    stored: Position
    # How far this run has repeated the stored messages; None if there are no more to repeat.
    repeated: Position | None
    run_id: int
    # The messages of the batch that is being sent, which follow stored.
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
        self._pipeline, self._name = pipeline, name or draw_producer_name()
        bound = connection.confirm_pipeline(pipeline)
        self._pipeline_id = bound["id"]
        self._has_ttl = any("ttlMs" in stage for stage in bound.get("spec", {}).get("stages", ()))
        # No quorum confirmed the pipeline at the start of this run or, once it has ended, at its end.
        self.is_unconfirmed = bool(bound.get("isUnconfirmed"))
        self._target = {"pipeline": pipeline, "pipelineId": self._pipeline_id, "stage": stage, "producer": self._name}
        self._is_ordered = append and self._is_named
        starts = self._get_stored_positions()
        if self._is_ordered:  # After this, no message that an earlier run left in flight can be stored.
            starts = self._get_stored_positions([start.run_id for start in starts])
        self._partitions = [
            _Partition(index, stored, Position() if stored.sequence and not append else None, run_id)
            for index, (stored, run_id, _) in enumerate(starts)
        ]
        # A message moves from _enqueued, with its partition's index, to _batches, and then to _Partition.pending.
        self._enqueued: list[tuple[int, Message]] = []
        self._batches: deque[tuple[_Partition, list[Message]]] = deque()
        self._pending_bytes = 0
        self._has_failed_send = self._has_messages = False
        # The messages of the last publish_all that are not in a batch yet.
        self._remainder: Iterator[Message] = iter(())

    @property
    def stored_count(self) -> int:
        """The number of messages that are known to be stored under this producer's name, in all of its runs.

        If all runs had append=True, its value at the start of a run is the index at which to resume the input.
        """
        return sum(partition.stored.sequence for partition in self._partitions)

    def publish(
        self,
        payload: Payload,
        key: str = "",
        *,
        event_time: EventTime | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        """Return when the message is fsynced on three nodes. After a timeout it stays pending: retry with flush."""
        self.publish_all([Publication(key, payload, event_time, headers)])

    def publish_all(self, messages: Publications) -> None:
        """Publish (key, payload) pairs or Publications in batches, and return when all are fsynced on three nodes.

        After a timeout, flush completes the call. It then also reads the rest of an iterator.
        """
        self._check_no_failed_send()
        self._remainder = encode_messages(messages)
        self.flush()

    def enqueue(
        self,
        payload: Payload,
        key: str = "",
        *,
        event_time: EventTime | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        """Add a message to the next batch. It is known to be stored only after flush, or the end of the with block."""
        self._check_no_failed_send()
        self._add_message(encode_message(key, payload, event_time, headers))

    def _check_no_failed_send(self) -> None:
        if self._has_failed_send:
            raise FurrowError("CONFLICT", PENDING_CALL_MESSAGE)

    def _add_message(self, message: Message) -> None:
        self._has_messages = True
        partition_count = len(self._partitions)
        partition = self._partitions[_hash_key(message.key) % partition_count if partition_count > 1 else 0]
        if partition.repeated is not None:
            self._repeat_message(partition, partition.repeated.add_message(message))
            return
        self._enqueued.append((partition.index, message))
        self._pending_bytes += message.count_bytes()
        if self._pending_bytes >= _BATCH_BYTES:
            self._send_pending()

    def flush(self) -> None:
        """Return when all messages of this run are stored.

        Only a complete repetition of an earlier run can be verified, so a partial one raises PRODUCER_MISMATCH.
        """
        # The iterator may itself call flush. Any exception other than a failed request ends its call.
        remainder, self._remainder = self._remainder, iter(())
        try:
            if self._has_failed_send:
                self._send_pending()
            for message in remainder:
                self._add_message(message)
            self._check_repetition()
            self._send_pending()
        except FurrowError as error:
            if self._has_failed_send or error.code in RETRYABLE_CODES:
                self._remainder = remainder
            raise
        self._check_repetition()  # A late commit of an earlier run may have extended it.

    def _check_repetition(self) -> None:
        for partition in self._partitions:
            if partition.repeated is not None and self._has_messages:
                raise self._create_mismatch(
                    partition, f"the {partition.repeated.sequence} of this run cannot be verified"
                )

    def _repeat_message(self, partition: _Partition, position: Position) -> None:
        partition.repeated = None if position == partition.stored else position
        if partition.repeated is not None and position.sequence >= partition.stored.sequence:
            raise self._create_mismatch(partition, "those of this run differ")

    def _create_mismatch(self, partition: _Partition, reason: str) -> FurrowError:
        remedy = "or open the producer with append=True for new messages"
        if any(item.has_acknowledgement for item in self._partitions):
            remedy += "; this run has stored some messages in other partitions, which that would store again"
        return FurrowError(
            "PRODUCER_MISMATCH",
            f"producer {self._name!r} has {partition.stored.sequence} messages stored in partition {partition.index}, "
            f"and {reason}; repeat the complete input with enqueue or one publish_all, {remedy}",
        )

    def _send_pending(self) -> None:
        self._has_failed_send = True
        if not self._batches:
            # Only the order of the input makes the stored messages of an interrupted run a prefix of it.
            ordered = self._enqueued if self._is_ordered else sorted(self._enqueued, key=itemgetter(0))
            groups = groupby(ordered, itemgetter(0))
            batches = deque((self._partitions[index], [message for _, message in group]) for index, group in groups)
            self._batches, self._enqueued = batches, []
        with self._explain_deletion():
            while self._batches:
                partition, batch = self._batches[0]
                partition.pending = batch  # The same list, so a retry finds only what is left of it.
                while partition.pending:
                    self._send_batch(partition)
                self._batches.popleft()
        self._has_failed_send, self._pending_bytes = False, 0

    def _send_batch(self, partition: _Partition) -> None:
        first, staged = partition.pending[0], None
        max_bytes = MAX_UNSTAGED_BYTES if self._connection.accepts_ranges else MAX_INLINE_BYTES
        batch = list(takewhile(lambda message: not is_large(message, max_bytes), partition.pending)) or [first]
        if is_large(first, max_bytes):
            staged = StagedMessage(first, partition.stored, self._send_range)
            staged.send_missing_ranges()
        request: dict[str, Any] = {
            **self._target,
            "firstSequence": partition.stored.sequence + 1,
            "previousHash": str(partition.stored.running_hash),
            "runId": str(partition.run_id),
            "messages": staged.format_messages() if staged else format_messages(batch),
        }

        def update_ages() -> None:
            for fields, message in zip(request["messages"], batch, strict=True):
                fields["ageMs"] = int((time.monotonic() - message.creation_time) * 1000)

        try:
            extra_seconds = staged.replication_seconds if staged else 0
            response = self._connection.call_procedure(
                "Publish", request, extra_seconds=extra_seconds, update_request=update_ages if self._has_ttl else None
            )
        except FurrowError as error:
            if staged and error.code == "CONFLICT" and staged.send_missing_ranges():
                return
            if error.code != "PRODUCER_MISMATCH" or not self._resolve_mismatch(partition):
                raise
            return
        stored = _decode_position(response["position"])
        partition.stored, partition.pending[: len(batch)], partition.has_acknowledgement = stored, [], True

    def _send_range(self, fields: dict[str, Any]) -> Any:
        return self._connection.call_procedure("StagePayload", {**self._target, **fields})

    def _resolve_mismatch(self, partition: _Partition) -> bool:
        """Adopt messages that an earlier run had in flight, and that have committed since. Return False otherwise."""
        stored, run_id, max_deleted_run_id = self._get_stored_positions(partition=partition.index)[partition.index]
        if partition.run_id <= max_deleted_run_id:
            return False
        positions = partition.list_positions()
        if stored in positions:
            del partition.pending[: positions.index(stored)]
        elif not self._is_appending and stored.sequence > positions[-1].sequence:
            partition.repeated, partition.pending[:] = positions[-1], []
        elif not self._is_appending or partition.has_acknowledgement or stored.sequence <= partition.stored.sequence:
            return False
        # A later run that has ended this one may only have read the position.
        partition.stored, partition.run_id = stored, max(partition.run_id, run_id)
        return True

    def _get_stored_positions(self, min_run_ids: Iterable[int] = (), partition: int | None = None) -> list[_RunStart]:
        """Return the answers of all partitions. If partition is given, only that one is asked, and is meaningful."""
        request = {**self._target, "minRunIds": list(map(str, min_run_ids))}
        if partition is not None:
            request["partition"] = partition
        response = self._connection.call_procedure("GetProducer", request)
        self._target.update(stage=response["stage"], groupIndex=response["groupIndex"])
        return [
            _RunStart(_decode_position(position), int(run.get("id", 0)), int(run.get("maxDeletedId", 0)))
            for position, run in zip(response["positions"], response["runs"], strict=True)
        ]

    @contextmanager
    def _explain_deletion(self) -> Iterator[None]:
        try:
            yield
        except FurrowError as error:
            if error.code == "NOT_FOUND":
                self._confirm_pipeline()  # It returns if only the source stage was removed.
            raise

    def _finish_run(self) -> None:
        self.flush()
        if not self.stored_count:
            return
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
                raise FurrowError(
                    "NOT_FOUND",
                    f"pipeline {self._pipeline!r} was deleted, which discarded its unconsumed messages; "
                    f"it had stored {self.stored_count} of producer {self._name!r}",
                ) from error
            return False
        return not pipeline.get("isUnconfirmed")
