"""Publish messages and consume results. A Client, with its producers and consumers, belongs to one thread."""

import base64
import os
import time
import uuid
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from furrow._config_file import read_config_file
from furrow._connection import Connection
from furrow._download import download_payload
from furrow._error import FurrowError
from furrow._local_consumer import LocalConsumer, LocalResult, decode_content, decode_metadata
from furrow._messages import Publication
from furrow._metadata import NO_HEADERS
from furrow._producer import Producer
from furrow._spool import DEFAULT_SPOOL_ADDRESS, SpoolProducer
from furrow._status import PipelineStatus, Quantiles, StageLatency, decode_status

__all__ = [
    "Client",
    "Consumer",
    "FurrowError",
    "LocalConsumer",
    "LocalResult",
    "PipelineStatus",
    "Producer",
    "Publication",
    "Quantiles",
    "Result",
    "Secret",
    "SpoolProducer",
    "StageLatency",
]


class Result(NamedTuple):
    """A committed output of a final stage, or a dead letter. sequence counts the results of its partition from 1."""

    id: str
    key: str
    payload: bytes
    stage: str
    partition: int
    sequence: int
    event_time: datetime | None = None
    headers: Mapping[str, str] = NO_HEADERS


class Secret(NamedTuple):
    """Describes a secret without its value. used_by has each stage as PIPELINE/STAGE."""

    name: str
    version: int
    used_by: list[str]


class Consumer:
    """Reads results from durable cursors. See Client.create_consumer."""

    def __init__(self, connection: Connection, pipeline: str, stage: str, name: str, dead_letters: bool) -> None:
        self._connection = connection
        self._pipeline, self._stage = pipeline, stage
        self._cursor_name = {"consumer": name, "deadLetters": dead_letters}
        # They keep a late request from recreating a deleted cursor, or from moving its successor.
        self._cursor_indexes: dict[str, str] = {}
        # They keep results that a forced recovery has replaced from acknowledging their replacements.
        # By id prefix and epoch, the highest sequence that a fetch has returned.
        self._received_sequences: dict[str, dict[int, int]] = {}
        # By id prefix. A response omits the partitions that did not answer, were deleted, or have an acknowledgement.
        self._missed_counts: dict[str, int] = {}
        self.missed_count = 0
        """The results that the other consumers had acknowledged before this one first subscribed."""

    @cached_property
    def _target(self) -> dict[str, Any]:
        """The first request binds the consumer to the pipeline that has the name at that time."""
        pipeline_id = self._connection.confirm_pipeline(self._pipeline)["id"]
        return {"pipeline": self._pipeline, "pipelineId": pipeline_id, **self._cursor_name}

    def fetch(self, max_count: int = 100, wait_seconds: float = 0) -> list[Result]:
        """Return the oldest unacknowledged results, or none if none arrives within wait_seconds."""
        deadline = time.monotonic() + wait_seconds
        while True:
            # Short polls tell a failed node from one that has no results.
            wait_ms = round(1000 * min(1, max(0, deadline - time.monotonic())))
            request = {**self._target, "stage": self._stage, "maxCount": max_count, "waitMs": wait_ms}
            request.update(cursorIndexes=self._cursor_indexes, acceptsRanges=True)
            response = self._connection.call_procedure("Fetch", request)
            self._cursor_indexes.update(response.get("cursorIndexes", {}))
            for cursor in response.get("cursors", []):
                prefix, epoch = _get_id_prefix(cursor.get("resultId", "")), int(cursor.get("receivedEpoch", 0))
                sequences = self._received_sequences.setdefault(prefix, {})
                sequences[epoch] = max(sequences.get(epoch, 0), int(cursor["sequence"]))
            for prefix, count in response.get("missedCounts", {}).items():
                self._missed_counts[prefix] = max(self._missed_counts.get(prefix, 0), int(count))
            missed_count = max(sum(self._missed_counts.values()), int(response.get("missedCount", 0)))
            if missed_count > self.missed_count:
                self.missed_count = missed_count
                warnings.warn(
                    f"consumer {self._cursor_name['consumer']!r} missed {missed_count} results, "
                    "which the other consumers had acknowledged before it subscribed",
                    stacklevel=2,
                )
            results = response.get("results", [])
            if results or time.monotonic() >= deadline:
                return [_decode_result(self._complete_result(result)) for result in results]

    def _complete_result(self, result: dict[str, Any]) -> dict[str, Any]:
        if "payloadBytes" in result:
            request = {**self._target, "cursorIndex": self._cursor_indexes[_get_id_prefix(result["id"])]}
            result["payload"] = download_payload(self._connection, request, result)
        return result

    def acknowledge(self, results: Iterable[Result]) -> None:
        """Durably move the cursors past results, and past all earlier results of their partitions."""
        last_results: dict[str, Result] = {}
        for item in results:
            prefix = _get_id_prefix(item.id)
            if item.sequence >= last_results.get(prefix, item).sequence:
                last_results[prefix] = item
        cursors = [
            {
                "stage": item.stage,
                "partition": item.partition,
                "sequence": item.sequence,
                "resultId": item.id,
                "cursorIndex": self._cursor_indexes.get(prefix, "0"),
                "receivedEpoch": str(self._find_received_epoch(item)),
            }
            for prefix, item in last_results.items()
        ]
        self._connection.call_procedure("Acknowledge", {**self._target, "cursors": cursors})

    def _find_received_epoch(self, result: Result) -> int:
        sequences = self._received_sequences.get(_get_id_prefix(result.id), {})
        return max((epoch for epoch, sequence in sequences.items() if sequence >= result.sequence), default=0)


def _get_id_prefix(result_id: str) -> str:
    return result_id.rpartition("/")[0] + "/"


def _decode_result(fields: dict[str, Any]) -> Result:
    (key, payload), partition, sequence = decode_content(fields), fields.get("partition", 0), int(fields["sequence"])
    return Result(fields["id"], key, payload, fields["stage"], partition, sequence, *decode_metadata(fields))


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
    def open_producer(
        self, pipeline: str, name: str = "", *, stage: str = "", append: bool = False
    ) -> Iterator[Producer]:
        """Start a run of a producer.

        With append, it continues after the messages that earlier runs of that name have stored. Otherwise it must first
        repeat those, with enqueue or one publish_all. It skips them, and raises PRODUCER_MISMATCH if they differ.
        """
        producer = Producer(self._connection, pipeline, stage, name, append)
        yield producer
        producer._finish_run()

    @contextmanager
    def open_spool(
        self,
        pipeline: str,
        name: str = "",
        *,
        stage: str = "",
        append: bool = False,
        address: str = DEFAULT_SPOOL_ADDRESS,
        min_spooled_count: int = 0,
        min_spooled_pipeline_id: int = 0,
    ) -> Iterator[SpoolProducer]:
        """Start a run of a producer that needs only the node at address, by default the one on this machine.

        name and append are as in open_producer, but a name belongs to that node. min_spooled_count is the spooled_count
        of an earlier run, if the program has kept it on another disk; SPOOL_LOST is raised if the node has fewer.
        min_spooled_pipeline_id, the pipeline_id of that run, tells a count of a deleted pipeline from a lost one.
        """
        with closing(self._connection.copy_for_node(address)) as connection:
            minimum = min_spooled_count, min_spooled_pipeline_id
            producer = SpoolProducer(connection, pipeline, stage, name, append, *minimum)
            yield producer
            producer._finish_run()

    def create_consumer(self, pipeline: str, name: str, *, stage: str = "", dead_letters: bool = False) -> Consumer:
        """Read the results, or the dead letters, of stage or of all stages that have any."""
        return Consumer(self._connection, pipeline, stage, name, dead_letters)

    @contextmanager
    def open_local_consumer(
        self,
        pipeline: str,
        name: str,
        *,
        stage: str = "",
        dead_letters: bool = False,
        address: str = DEFAULT_SPOOL_ADDRESS,
    ) -> Iterator[LocalConsumer]:
        """Read the outputs of a per-node stage on the node at address, which needs no other node for that."""
        with closing(self._connection.copy_for_node(address)) as connection:
            yield LocalConsumer(connection, pipeline, stage, name, dead_letters)

    def get_pipeline_status(self, pipeline: str) -> PipelineStatus:
        """Return the health of a pipeline, and the backlog and the queue, handler and commit time of each stage."""
        return decode_status(self._connection.call_procedure("GetPipelineStatus", {"name": pipeline}))

    def get_state(self, pipeline: str, stage: str, key: str, *, name: str | None = None) -> dict[str, bytes]:
        """Return the committed entries of key in a keyed stage, or only the named one. It needs the admin role.

        The values are as the task has encoded them, which for Python is pickle. state.value has the name "".
        Up to 1,000 entries or 4 MiB are from one step.
        """
        texts = {"key": key} if name is None else {"key": key, "startName": name, "endName": name + "\0"}
        request = {"pipeline": pipeline, "stage": stage}
        for field, text in texts.items():
            request[field] = base64.b64encode(text.encode(errors="surrogateescape")).decode()
        entries = {}
        while True:
            response = self._connection.call_procedure("StateService/GetState", request)
            for entry in response.get("entries", []):
                entry_name = base64.b64decode(entry.get("name", "")).decode(errors="surrogateescape")
                entries[entry_name] = base64.b64decode(entry.get("value", ""))
            if "nextStartName" not in response:
                return entries
            request["startName"] = response["nextStartName"]

    def set_secret(self, name: str, value: str) -> None:
        """Create a secret, or replace its value and so restart the tasks that use it."""
        self._change_secret("SetSecret", {"name": name, "value": value})

    def list_secrets(self) -> list[Secret]:
        """Describe all secrets, ordered by name."""
        secrets = self._connection.call_procedure("SecretService/ListSecrets", {}).get("secrets", [])
        return [Secret(fields["name"], int(fields["version"]), fields.get("usedBy", [])) for fields in secrets]

    def delete_secret(self, name: str) -> None:
        """Delete a secret. CONFLICT is raised while a stage uses it."""
        self._change_secret("DeleteSecret", {"name": name})

    def _change_secret(self, procedure: str, request: dict[str, str]) -> None:
        """The id and the epoch keep a retry from undoing a later change."""
        epoch = self._connection.call_procedure("Discover", {}).get("requestEpoch", "0")
        request = {**request, "requestId": str(uuid.uuid4()), "requestEpoch": epoch}
        self._connection.call_procedure(f"SecretService/{procedure}", request)

    def close(self) -> None:
        """Close the socket."""
        self._connection.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
