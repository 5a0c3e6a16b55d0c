"""Run a task without a cluster, for unit tests."""

import io
import random
from collections.abc import Mapping
from typing import Any

from furrow._callbacks import run_callback
from furrow._context import START_TIMER, Config, Effects, Message, Output, Step, encode_payload
from furrow._instance import Instance
from furrow._keyed import EXPIRY_TIMER_PREFIX, KeyedState
from furrow._metadata import NO_HEADERS, EventTime, convert_event_time, copy_headers
from furrow._task import Task


class _MemoryEntries(dict[str, dict[str, bytes | None]]):
    def read_value(self, key: str, name: str) -> bytes | None:
        return self.get(key, {}).get(name)

    def list_names(self, key: str) -> list[str]:
        return [name for name, value in self.get(key, {}).items() if value is not None]

    def list_range(self, key: str, start: str, stop: str) -> tuple[list[str], str]:
        return [name for name in self.list_names(key) if name >= start and (not stop or name < stop)], ""

    def read_values(self, key: str, names: list[str]) -> list[bytes | None]:
        return [self.read_value(key, name) for name in names]


class Driver:
    """Calls a task as a node would, with a virtual clock that starts in 1970 and repeatable random numbers."""

    def __init__(self, task: Task[Any], config: Config | None = None) -> None:
        self._task = task
        self._config = config or Config()
        self._entries = _MemoryEntries()
        self._instance = Instance(task, self._config, self._entries)
        self._logged_steps: list[tuple[Step, Effects]] = []
        self.take_checkpoint()
        self._deadlines_ns = {("", START_TIMER): 0} if self._instance.has_start else {}
        self._time_ns = 0
        self._step_count = 0
        self._epoch = 1

    @property
    def state(self) -> Any:
        """The task's current state."""
        return self._instance.state

    def get_keyed_state(self, key: str) -> KeyedState[Any]:
        """Return a keyed task's state under key. Changes to it are not stored."""
        return self._instance.open_keyed_state(key, {})

    def process(
        self,
        payload: bytes | str,
        key: str = "",
        stage: str = "",
        *,
        event_time: EventTime | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> list[Output]:
        """Run the timers that are due and then one message. If the handler raises, the state is rolled back.

        Otherwise the callbacks of Context.on_commit run at once.
        """
        metadata = convert_event_time(event_time), copy_headers(headers) or NO_HEADERS
        return self.process_message(Message("", key, encode_payload(payload), stage, "", *metadata))

    def process_message(self, message: Message) -> list[Output]:
        """Like process, for a message with further fields, such as a window or a match."""
        return self.advance_time(0) + self._run_step(message)

    def advance_time(self, seconds: float) -> list[Output]:
        """Run the timers that expire within seconds."""
        end_ns = self._time_ns + round(seconds * 1e9)
        outputs = []
        while due := [(deadline, timer) for timer, deadline in self._deadlines_ns.items() if deadline <= end_ns]:
            self._time_ns, (key, name) = min(due)
            del self._deadlines_ns[key, name]
            if name.startswith(EXPIRY_TIMER_PREFIX):
                self._entries[key].pop(name.removeprefix(EXPIRY_TIMER_PREFIX), None)
            else:
                outputs += self._run_step(Message(key=key, timer=name))
        self._time_ns = end_ns
        return outputs

    def take_checkpoint(self) -> None:
        """Take a snapshot and keep the instance. A later fail_over replays only the steps after it."""
        self._instance.write_snapshot(stream := io.BytesIO())
        self._snapshot, self._logged_steps = stream.getvalue(), []
        self._instance.restore_snapshot(io.BytesIO(self._snapshot))

    def fail_over(self) -> None:
        """Recover in a new instance by replay, and then once more from a snapshot of the result.

        Raise AssertionError if the replay emits other keys or another number of outputs, or if it has other effects
        and reaches another state. Each of these stops a task on a node.
        """
        checksum = self._instance.inspect_state()[1]
        if not self._replay_log() and self._instance.inspect_state()[1] != checksum:
            raise AssertionError("the replay reached another state: state must depend only on messages and the context")
        self.update_code(self._task)
        self._epoch += 1

    def update_code(self, task: Task[Any]) -> None:
        """Pass the state to another version of the task, as `furrow pipeline update` does."""
        self.take_checkpoint()
        self._task = task
        self._replay_log()

    def _replay_log(self) -> bool:
        """Return whether the effects show that the replay is equivalent to the first run."""
        self._instance = Instance(self._task, self._config, self._entries)
        self._instance.restore_snapshot(io.BytesIO(self._snapshot))
        is_equivalent = True
        for step, logged in self._logged_steps:
            replayed = self._call_instance(step)
            keys, expected_keys = ([output.key for output in effects.outputs] for effects in (replayed, logged))
            if keys != expected_keys:
                raise AssertionError(f"the replay of a step emitted the keys {keys}; expected {expected_keys}")
            is_equivalent &= vars(replayed) == vars(logged) and not logged.records
        return is_equivalent

    def _call_instance(self, step: Step) -> Effects:
        random_state = random.getstate()  # A step seeds the module, which the calling test may use too.
        try:
            return self._instance.run_step(step)
        finally:
            if not self._instance.is_stateless:
                random.setstate(random_state)

    def _run_step(self, message: Message) -> list[Output]:
        self._step_count += 1
        step = Step(message._replace(id=str(self._step_count)), self._time_ns, self._step_count, self._epoch)
        try:
            effects = self._call_instance(step)
        except Exception:
            self._replay_log()
            raise
        if not self._instance.is_stateless:
            self._logged_steps.append((step._replace(is_replay=True, records=effects.records), effects))
        key = message.key if self._instance.is_keyed else ""
        self._entries.setdefault(key, {}).update(effects.writes)
        expiring = [
            name.removeprefix(EXPIRY_TIMER_PREFIX)
            for name in effects.timer_delays_ns
            if name.startswith(EXPIRY_TIMER_PREFIX)
        ]
        missing = [name for name in (*effects.writes, *expiring) if self._entries[key].get(name) is None]
        canceled = {EXPIRY_TIMER_PREFIX + name: None for name in missing}
        for name, delay_ns in (effects.timer_delays_ns | canceled).items():
            if delay_ns is None:
                self._deadlines_ns.pop((key, name), None)
            else:
                self._deadlines_ns[key, name] = self._time_ns + delay_ns
        while effects.commit_callbacks:  # A replay has none, so the logged effects must not keep them.
            run_callback(effects.commit_callbacks.pop(0))
        return [_inherit_metadata(output, message) for output in effects.outputs]


def _inherit_metadata(output: Output, message: Message) -> Output:
    headers = message.headers if output.headers is None else output.headers
    return output._replace(event_time=output.event_time or message.event_time, headers=headers or None)
