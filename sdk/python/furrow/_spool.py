"""Hands messages to one node, which needs no other node to accept them, and uploads them once and in order."""

import secrets
from collections.abc import Iterator, Mapping
from typing import Any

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
from furrow._staging import StagedMessage, is_large

DEFAULT_SPOOL_ADDRESS = "127.0.0.1:7401"
# This keeps a request below the limit of 10,000 messages.
_BATCH_BYTES = 512 << 10


class SpoolProducer:
    """Spools messages for one stage. See Client.open_spool.

    A spooled message is fsynced on one node. It is acknowledged only later, when three nodes have fsynced it.
    """

    def __init__(
        self,
        connection: Connection,
        pipeline: str,
        stage: str,
        name: str,
        append: bool,
        min_spooled_count: int,
        min_spooled_pipeline_id: int = 0,
    ) -> None:
        if min_spooled_count and not name:
            raise FurrowError("INVALID_ARGUMENT", f"min_spooled_count {min_spooled_count} needs a producer name")
        self._connection, self._is_named = connection, bool(name)
        # The first response replaces these fields.
        self._minimum: dict[str, int | str] = {"minSpooledCount": min_spooled_count}
        if min_spooled_pipeline_id:
            self._minimum["minSpooledPipelineId"] = str(min_spooled_pipeline_id)
        self._target = {"pipeline": pipeline, "stage": stage, "producer": name or draw_producer_name()}
        self._target["runId"] = str(secrets.randbits(64))
        self._run_flags = {"mayRepeat": bool(name) and not append, "isAppending": bool(name) and append}
        self._spooled = Position()
        self._send_messages([])
        # How far this run has repeated the spooled messages; None if there are no more to repeat.
        self._repeated = Position() if self._spooled.sequence and not append else None
        self._pending: list[Message] = []
        self._pending_bytes = 0
        self._is_outcome_unknown = False
        # The messages of the last spool_all that are not in a batch yet.
        self._remainder: Iterator[Message] = iter(())

    @property
    def spooled_count(self) -> int:
        """The number of messages that are known to be spooled under this producer's name, in all of its runs."""
        return self._spooled.sequence

    @property
    def pipeline_id(self) -> int:
        """The id of the pipeline to which spooled_count refers."""
        return int(self._target["pipelineId"])

    def get_acknowledged_count(self) -> int:
        """Ask the node how many of those messages three nodes have fsynced."""
        return int(self._send_request({}).get("acknowledgedCount", 0))

    def spool(
        self,
        payload: Payload,
        key: str = "",
        *,
        event_time: EventTime | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        """Return when the message is fsynced on the node. See flush for the errors."""
        self.spool_all([Publication(key, payload, event_time, headers)])

    def spool_all(self, messages: Publications) -> None:
        """Spool (key, payload) pairs or Publications in batches, and return when all are fsynced on the node."""
        self._check_outcome_known()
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
        """Add a message to the next batch. It is known to be spooled only after flush, or the end of the with block."""
        self._check_outcome_known()
        self._add_message(encode_message(key, payload, event_time, headers))

    def _check_outcome_known(self) -> None:
        if self._is_outcome_unknown:
            raise FurrowError("CONFLICT", PENDING_CALL_MESSAGE)

    def _add_message(self, message: Message) -> None:
        if self._repeated is not None:
            position = self._repeated.add_message(message)
            self._repeated = None if position == self._spooled else position
            if self._repeated is not None and position.sequence >= self._spooled.sequence:
                raise self._create_mismatch(position)
            return
        self._pending.append(message)
        self._pending_bytes += message.count_bytes()
        if self._pending_bytes >= _BATCH_BYTES:
            self._send_pending()

    def flush(self) -> None:
        """Return when all enqueued messages are spooled.

        After SPOOL_FULL, the messages beyond spooled_count are dropped, and later ones may succeed. After any other
        error they stay pending, and the next flush retries them and the rest of a spool_all. SPOOL_LOST is
        permanent: open the spool again.
        """
        # The iterator may itself call flush. Any exception other than a failed request ends its call.
        remainder, self._remainder = self._remainder, iter(())
        try:
            if self._is_outcome_unknown:
                self._send_pending()
            for message in remainder:
                self._add_message(message)
            self._send_pending()
        except FurrowError as error:
            if self._is_outcome_unknown or error.code in RETRYABLE_CODES:
                self._remainder = remainder
            raise
        if self._repeated is not None and self._repeated.sequence:
            raise self._create_mismatch(self._repeated)

    def _send_pending(self) -> None:
        if not self._pending:
            return
        self._is_outcome_unknown = True
        try:
            if len(self._pending) > 1 and is_large(self._pending[-1]):  # Only the last one can have filled the batch.
                self._send_messages(self._pending[:-1])
                del self._pending[:-1]
            self._send_messages(self._pending)
        except FurrowError as error:
            if error.code == "SPOOL_FULL":
                self._send_messages([])  # An earlier attempt may have spooled the first of the refused messages.
                self._clear_pending()
            raise
        self._clear_pending()

    def _clear_pending(self) -> None:
        self._pending, self._pending_bytes, self._is_outcome_unknown = [], 0, False

    def _create_mismatch(self, repeated: Position) -> FurrowError:
        return FurrowError(
            "PRODUCER_MISMATCH",
            f"producer {self._target['producer']!r} has {self._spooled.sequence} messages spooled, and the "
            f"{repeated.sequence} of this run are not the same; repeat the complete input with enqueue or one "
            "spool_all, or open the spool with append=True for new messages",
        )

    def _send_messages(self, messages: list[Message]) -> None:
        staged = None
        if messages and is_large(messages[0]):
            staged = StagedMessage(messages[0], self._spooled, self._send_range)
        request = {
            "firstSequence": self._spooled.sequence + 1,
            "previousHash": str(self._spooled.running_hash),
            "messages": staged.format_messages() if staged else format_messages(messages),
        }
        while True:
            try:
                if staged:
                    staged.send_missing_ranges()
                response = self._send_request(request)
                break
            except FurrowError as error:
                if error.code != "CONFLICT" or not messages:
                    raise
            self._send_request({})  # Another run may only have read the count, or the node lacks the payload.
        self._target.update(pipelineId=response["pipelineId"], stage=response["stage"])
        self._spooled = Position(int(response.get("spooledCount", 0)), int(response.get("hash", 0)))
        self._minimum = {"minSpooledCount": self._spooled.sequence}

    def _send_range(self, fields: dict[str, Any]) -> Any:
        target = {name: value for name, value in self._target.items() if name != "runId"}
        return self._connection.call_procedure("SpoolService/StageSpoolPayload", {**target, **fields})

    def _send_request(self, fields: dict[str, Any]) -> Any:
        return self._connection.call_procedure(
            "SpoolService/Spool",
            {**self._target, **self._minimum, **self._run_flags, **fields},
        )

    def _finish_run(self) -> None:
        self.flush()
        self._send_request({"isFinal": not self._is_named})
