"""The inputs and the effects of one step."""

import copyreg
import pickle
import random
import threading
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, NamedTuple, TypeVar, cast

from furrow._metadata import NO_HEADERS, EventTime, convert_event_time, copy_headers, decode_time
from furrow._record_scope import is_in_executor, is_recording, open_scope
from furrow._record_tags import compute_signature, decode_tag, encode_tag, select_record
from furrow._secrets import redact_text

START_TIMER = "furrow.start"
_record_lock = threading.Lock()

Value = TypeVar("Value")


@dataclass(frozen=True)
class Config:
    """Identifies a task. settings is the config map of its stage.

    node names the node of a task of a stage with placement: per_node. It is "" for any other task, which can move.
    """

    pipeline: str = ""
    stage: str = ""
    partition: int = 0
    parallelism: int = 1
    settings: Mapping[str, str] = field(default_factory=dict)
    node: str = ""


class Message(NamedTuple):
    """One input of a task.

    id is the same in every retry and replay. stage is empty for published messages. timer is empty unless the message
    is the expiry of the timer of that name. event_time is in UTC.

    In a stage with the key window, the message has no payload, and window has the content. In one with the key join,
    match is the message of the right input that belongs to this one, if any.
    """

    id: str = ""
    key: str = ""
    payload: bytes = b""
    stage: str = ""
    timer: str = ""
    event_time: datetime | None = None
    headers: Mapping[str, str] = NO_HEADERS
    window: "Window | None" = None
    match: "Message | None" = None

    def __reduce__(self) -> tuple[Any, ...]:
        """A state that holds a message without the later fields keeps the checksum that earlier releases logged."""
        fields = self[:5] if self[5:] == (None, NO_HEADERS, None, None) else self
        return cast(Any, copyreg).__newobj__, (Message, *fields)


class Window(NamedTuple):
    """All messages of one key with start <= event_time < end, by event time and then by arrival. They have no id."""

    start: datetime
    end: datetime
    messages: list[Message]


class Output(NamedTuple):
    """An emitted message. An empty stage addresses every stage that reads this one."""

    key: str
    payload: bytes
    stage: str = ""
    event_time: datetime | None = None
    headers: Mapping[str, str] | None = None


class Record(NamedTuple):
    value: bytes
    error: str


class Step(NamedTuple):
    message: Message
    time_ns: int
    seed: int
    epoch: int
    is_replay: bool = False
    records: Sequence[Record] = ()


class Effects:
    """What one step commits. A delay of None cancels its timer, and a write of None deletes its entry."""

    has_metadata = False

    def __init__(self) -> None:
        self.outputs: list[Output] = []
        self.timer_delays_ns: dict[str, int | None] = {}
        self.records: list[Record] = []
        self.writes: dict[str, bytes | None] = {}
        self.commit_callbacks: list[Callable[[], object]] = []
        self.is_final = False


class RecordError(Exception):
    """The function given to Context.record raised an exception, in this run or in the logged one."""


class Retry(Exception):
    """Raise this if the message must wait, as for an external system that is down.

    The step's effects are discarded, and the message runs again without using an attempt. The task's status shows
    reason. Without delay_seconds, the delay starts at 0.1 s and doubles up to 5 s.
    """

    def __init__(self, reason: object = "", *, delay_seconds: float = 0) -> None:
        super().__init__(reason)
        self.delay_seconds = delay_seconds


class ReplayError(BaseException):
    """A replay diverged from the log. It is no Exception, so that a handler does not catch it by accident."""


class _LoggedRecords:
    """The records of a step that its replay has yet to use."""

    def __init__(self, records: Sequence[Record]) -> None:
        self._record_count = len(records)
        tags = sorted((tag, index) for index, record in enumerate(records) if (tag := decode_tag(record.value)))
        self._tags = {index: tag for tag, index in tags}
        self._untagged_indexes = deque(index for index in range(len(records)) if index not in self._tags)
        self._has_tags = bool(self._tags)  # Earlier releases logged none.

    def take_index(self, signature: list[int]) -> int:
        """Return the index of the record for a call. signature is empty on the handler's thread."""
        if signature and self._tags:
            index = select_record(self._tags, signature)
            del self._tags[index]
            return index
        if (signature and self._has_tags) or not self._untagged_indexes:
            raise ReplayError(f"replay calls record more than the {self._record_count} times that are logged")
        return self._untagged_indexes.popleft()


class Context:
    """A handler's access to the runtime. Its effects commit together, and not at all if the handler raises.

    epoch is a fencing token that never decreases, and is greater in each later instance of the task. is_replay means
    that the step is already logged, so its outputs are discarded.
    """

    batch_result: Any = None
    """What the function of Task.on_batch has returned for the message. It is None for a timer."""

    def __init__(self, config: Config, step: Step, effects: Effects, is_stateless: bool) -> None:
        self.config = config
        self.epoch = step.epoch
        self.is_replay = step.is_replay
        self._step = step
        self._effects = effects
        self._is_stateless = is_stateless
        self._random: random.Random | None = None
        self._handler_thread_id = threading.get_ident()
        self._is_handler_recording = False
        self._started_record_count = 0
        self._logged_records = _LoggedRecords(step.records) if step.is_replay else None
        # One more than the highest index of the records that have been returned.
        self._record_end_index = 0
        self._seed_random_module()

    def _seed_random_module(self) -> None:
        """Make the functions of module random repeat in replay, with other numbers than those of rand."""
        if not self._is_stateless:
            random.seed((self._record_end_index + 1) << 64 | self._step.seed)

    def _get_effects(self) -> Effects:
        if self._effects.is_final:
            raise RuntimeError(f"the context of message {self._step.message.id} is used after its handler returned")
        return self._effects

    @property
    def node(self) -> str:
        """config.node."""
        return self.config.node

    def emit(
        self,
        key: str,
        payload: bytes | bytearray | memoryview | str,
        *,
        stage: str = "",
        event_time: EventTime | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        """Send payload to stage, or to every stage that reads this one. A str is encoded as UTF-8.

        event_time and headers are by default those of the step's message.
        """
        if not isinstance(key, str):
            raise TypeError(f"key {key!r} must be a str")
        effects = self._get_effects()
        if event_time is not None or headers is not None:
            event_time, headers, effects.has_metadata = convert_event_time(event_time), copy_headers(headers), True
        effects.outputs.append(Output(key, encode_payload(payload), stage, event_time, headers))

    def set_timer(self, name: str, delay_seconds: float) -> None:
        """Set or replace a durable timer. When it expires, the handler receives a message whose timer is name."""
        self._get_effects().timer_delays_ns[name] = max(0, round(delay_seconds * 1e9))

    def cancel_timer(self, name: str) -> None:
        """Remove a timer, if it is set."""
        self._get_effects().timer_delays_ns[name] = None

    def on_commit(self, callback: Callable[[], object]) -> None:
        """Run callback after the step has committed, between two later steps and in the order of the calls.

        It runs at most once: not in replay, and not if the instance ends first. It must not use the context or the
        task's state. An exception restarts the instance.
        """
        if not callable(callback):
            raise TypeError(f"callback must be a function, not {type(callback).__name__}")
        if not self.is_replay:
            self._get_effects().commit_callbacks.append(callback)

    def now(self) -> datetime:
        """Return the time, in UTC, at which this step was first run."""
        return decode_time(self._step.time_ns)

    def rand(self) -> random.Random:
        """Return a generator whose seed is logged."""
        if is_recording() or (self._is_handler_recording and not is_in_executor()):  # A queue passes no scope.
            return random.Random()  # A replay skips the recorded function, so it must not affect later numbers.
        if self._random is None:
            self._random = random.Random(self._step.seed)
        return self._random

    def record(self, compute: Callable[[], Value]) -> Value:
        """Return a copy of the picklable result of compute, and log it. A replay returns the logged result."""
        self._get_effects()
        is_unlogged = self._is_stateless or is_recording()  # No replay repeats the call.
        is_ordered = is_unlogged or threading.get_ident() == self._handler_thread_id
        signature = [] if is_ordered else compute_signature(compute)
        if is_unlogged:
            record = _compute_record(compute)
        elif self._logged_records is None:
            record = self._run_and_log(compute, signature)
        else:
            with _record_lock:
                index = self._logged_records.take_index(signature)
                self._append_record(record := self._step.records[index], index)
        if record.error:
            raise RecordError(record.error)
        return cast(Value, pickle.loads(record.value))

    def _run_and_log(self, compute: Callable[[], object], signature: list[int]) -> Record:
        with _record_lock:
            start_index, finished_count = self._started_record_count, len(self._effects.records)
            self._started_record_count += 1
        is_handler_thread = not signature
        try:
            if is_handler_thread:
                self._is_handler_recording = True
            with open_scope():
                record = _compute_record(compute)
        finally:
            if is_handler_thread:
                self._is_handler_recording = False
        if signature:
            record = Record(record.value + encode_tag(start_index, finished_count, signature), record.error)
        with _record_lock:
            self._append_record(record, len(self._effects.records))
        return record

    def _append_record(self, record: Record, index: int) -> None:
        self._get_effects().records.append(record)
        self._record_end_index = max(self._record_end_index, index + 1)
        self._seed_random_module()


def _compute_record(compute: Callable[[], object]) -> Record:
    try:
        value = compute()
        if not isinstance(value, Awaitable | Generator | AsyncGenerator):
            return Record(pickle.dumps(value), "")
    except Exception as error:
        return Record(b"", redact_text(f"{type(error).__name__}: {error}"))
    raise TypeError(f"the function passed to record returned a {type(value).__name__}; expected a computed value")


def encode_payload(payload: bytes | bytearray | memoryview | str) -> bytes:
    if isinstance(payload, bytes):
        return payload
    if isinstance(payload, str):
        return payload.encode()
    if isinstance(payload, bytearray | memoryview):
        return bytes(payload)
    raise TypeError(f"payload must be bytes or str, not {type(payload).__name__}")
