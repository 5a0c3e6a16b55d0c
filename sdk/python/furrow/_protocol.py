"""The task's side of docs/subprocess-protocol.md."""

import io
import os
import pickle
import signal
import socket
import struct
import sys
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from types import FrameType
from typing import Any

from furrow._callbacks import run_callback
from furrow._checksum import describe_runtime
from furrow._codec import UINT32, Decoder, encode_effects, encode_string
from furrow._context import Effects, Retry, Step
from furrow._instance import Definition, Instance
from furrow._keyed import VALUE_NAME
from furrow._secrets import redact_text

_UNNUMBERED_VERSION = 2
_LIMIT_VERSION = 4
_VERSION = 4
_VERSION_VARIABLE = "FURROW_TASK_PROTOCOL"
_SOCKET_VARIABLE = "FURROW_TASK_FD"
_HEADER = struct.Struct("<cI")
_TRAITS = struct.Struct("<I??")
_BATCH_TRAITS = struct.Struct("<IQ")
# A result starts with its step number and flags. Earlier versions have a part of that.
_RESULT_PREFIX = struct.Struct("<QB")
_HAS_CALLBACKS_FLAG = 2
_HAS_METADATA_FLAG = 4
_RETRY_PREFIX = struct.Struct("<QQ")
_MAX_RETRY_DELAY_SECONDS = 2**32
_MAX_RETRY_TEXT_LENGTH = 2048
_RESULT_PREFIX_BYTES = {3: 8, 4: 9}


class _BodyReader(io.RawIOBase):
    """The body of one frame, which is never in memory as a whole."""

    def __init__(self, source: io.BufferedReader, size: int) -> None:
        self._source = source
        self._remaining_bytes = size

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        count = self._source.readinto(memoryview(buffer)[: self._remaining_bytes])
        self._remaining_bytes -= count
        return count


class _SnapshotWriter:
    def __init__(self, server: "_Server") -> None:
        self._server = server

    def write(self, data: bytes) -> None:
        self._server.write_frame(b"d", pickle.PickleBuffer(data).raw())


@contextmanager
def _defer_alarm() -> Iterator[None]:
    """Run the SIGALRM handler after the block. A signal mask is insufficient, because any thread can receive it."""
    handler = signal.getsignal(signal.SIGALRM)
    if not callable(handler) or threading.current_thread() is not threading.main_thread():
        yield
        return
    frames: list[FrameType | None] = []
    try:
        signal.signal(signal.SIGALRM, lambda _, frame: frames.append(frame))
        yield
    finally:
        signal.signal(signal.SIGALRM, handler)
        if frames:
            handler(signal.SIGALRM, frames[0])


class _Server:
    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._process_id = os.getpid()
        self._version = min(int(os.environ.get(_VERSION_VARIABLE, _UNNUMBERED_VERSION)), _VERSION)
        self._step_count = 0
        self._reader = connection.makefile("rb")
        self._writer = open(connection.fileno(), "wb", closefd=False)  # noqa: SIM115
        self._later_steps: deque[Step] = deque()
        self._prefetched_values: dict[str, bytes | None] = {}
        self._is_request_incomplete = False
        self._commit_callbacks: deque[tuple[int, list[Callable[[], object]]]] = deque()

    def _read_header(self) -> tuple[bytes, int]:
        header = self._reader.read(_HEADER.size)
        if not header:
            sys.exit(0)
        frame_type, size = _HEADER.unpack(header)
        return frame_type, size

    def _read_body(self) -> Decoder:
        return Decoder(self._reader.read(self._read_header()[1]))

    def write_frame(self, frame_type: bytes, *body_parts: bytes | memoryview) -> None:
        self._write_parts(_HEADER.pack(frame_type, sum(map(len, body_parts))), body_parts)

    def _write_parts(self, header: bytes, body_parts: Sequence[bytes | memoryview]) -> None:
        if os.getpid() != self._process_id:
            raise RuntimeError("a forked process can neither read keyed state nor return from the handler")
        self._writer.write(header)
        self._writer.writelines(body_parts)  # Joining them would double the memory of a large step.
        self._writer.flush()

    def _check_requests_complete(self) -> None:
        if self._is_request_incomplete:
            raise RuntimeError("an exception interrupted a read of keyed state, so the step cannot continue")

    def _send_request(self, frame_type: bytes, *body_parts: bytes) -> Decoder:
        """Return the reply. It has no id, so an interrupted request fails the step, and SIGALRM is deferred."""
        self._check_requests_complete()
        with _defer_alarm():
            self._is_request_incomplete = True
            self.write_frame(frame_type, *body_parts)
            reply = self._read_body()
            self._is_request_incomplete = False
        return reply

    def _request_values(self, keys: list[str], name: str) -> dict[str, bytes | None]:
        encoded_name = encode_string(name)
        encoded_keys = encoded_name.join(map(encode_string, keys))
        reply = self._send_request(b"g", UINT32.pack(len(keys)), encoded_keys, encoded_name)
        return {key: reply.read_entry_value() for key in keys[: reply.read_uint32()]}

    def read_value(self, key: str, name: str) -> bytes | None:
        """One request fetches state.value for the later steps of the batch too."""
        if name != VALUE_NAME:
            return self._request_values([key], name)[key]
        if key not in self._prefetched_values:
            keys = dict.fromkeys([key, *(step.message.key for step in self._later_steps)])
            self._prefetched_values = self._request_values(list(keys), name)
        return self._prefetched_values[key]

    def list_names(self, key: str) -> list[str]:
        reply = self._send_request(b"l", encode_string(key))
        return [reply.read_string() for _ in range(reply.read_uint32())]

    def list_range(self, key: str, start: str, stop: str) -> tuple[list[str], str]:
        reply = self._send_request(b"n", *map(encode_string, (key, start, stop)))
        *names, next_start = (reply.read_string() for _ in range(reply.read_uint32()))
        return names, next_start

    def read_values(self, key: str, names: list[str]) -> list[bytes | None]:
        encoded_key = encode_string(key)
        reply = self._send_request(
            b"g", UINT32.pack(len(names)), encoded_key, encoded_key.join(map(encode_string, names))
        )
        return [reply.read_entry_value() for _ in range(reply.read_uint32())]

    def _run_batch(self, instance: Instance, request: Decoder) -> None:
        timeout_ns, remaining_bytes = request.read_batch_limit() if self._version >= _LIMIT_VERSION else (0, 0)
        deadline_ns = time.monotonic_ns() + timeout_ns
        prefix_bytes = _RESULT_PREFIX_BYTES.get(self._version, 0)
        self._later_steps.extend(request.read_step() for _ in range(request.read_uint32()))
        while self._later_steps:
            step = self._later_steps.popleft()
            try:
                effects = instance.run_step(step, self._later_steps)
            except Retry as retry:
                if self._version < _LIMIT_VERSION:
                    raise
                instance.batch_results.clear()
                self._send_retry(retry)
                break
            self._check_requests_complete()
            if VALUE_NAME in effects.writes:
                self._prefetched_values[step.message.key] = effects.writes[VALUE_NAME]
            self._step_count += 1
            parts = encode_effects(effects, instance.is_keyed)
            size = sum(map(len, parts))
            remaining_bytes -= size
            may_end = timeout_ns > 0 and not instance.batch_results
            ends_batch = may_end and (remaining_bytes <= 0 or time.monotonic_ns() >= deadline_ns)
            if ends_batch:
                self._later_steps.clear()
            flags = self._apply_flags(effects) if effects.commit_callbacks or effects.has_metadata else 0
            prefix = _RESULT_PREFIX.pack(self._step_count, flags | ends_batch)[:prefix_bytes]
            self._write_parts(_HEADER.pack(b"p", prefix_bytes + size) + prefix, parts)
            del effects, parts  # Frees the outputs before the next step runs.
        self._prefetched_values.clear()

    def _send_retry(self, retry: Retry) -> None:
        self._check_requests_complete()
        self._later_steps.clear()
        self._step_count += 1
        delay_ns = round(min(max(0, retry.delay_seconds), _MAX_RETRY_DELAY_SECONDS) * 1e9)
        text = str(retry) or str(retry.__context__ or "the handler has requested a retry")
        text = redact_text(text)[:_MAX_RETRY_TEXT_LENGTH]  # The node would not recognize a truncated secret.
        encoded = text.encode("utf-8", "replace")
        self.write_frame(b"w", _RETRY_PREFIX.pack(self._step_count, delay_ns), UINT32.pack(len(encoded)), encoded)

    def _apply_flags(self, effects: Effects) -> int:
        """Return the flags of the result of the last step, and keep its callbacks."""
        if self._version < _LIMIT_VERSION:
            feature = "on_commit" if effects.commit_callbacks else "emit with event_time or headers"
            raise RuntimeError(f"{feature} needs subprocess protocol {_LIMIT_VERSION}: upgrade the node")
        if effects.commit_callbacks:
            self._commit_callbacks.append((self._step_count, effects.commit_callbacks))
        return _HAS_CALLBACKS_FLAG * bool(effects.commit_callbacks) | _HAS_METADATA_FLAG * effects.has_metadata

    def _run_commit_callbacks(self, request: Decoder) -> None:
        for committed_number in request.read_step_numbers():
            while self._commit_callbacks and self._commit_callbacks[0][0] <= committed_number:
                step_number, callbacks = self._commit_callbacks.popleft()
                for callback in callbacks if step_number == committed_number else ():
                    run_callback(callback)
        self.write_frame(b"a")

    def _restore_snapshot(self, instance: Instance, size: int) -> None:
        stream = io.BufferedReader(_BodyReader(self._reader, size))
        try:
            instance.restore_snapshot(stream)
        finally:
            while stream.read(io.DEFAULT_BUFFER_SIZE):  # The node reads a reply only after it has written the request.
                pass
        self.write_frame(b"r")

    def answer_requests(self, definition: Definition) -> None:
        instance = Instance(definition, self._read_body().read_config(), self)
        traits = _TRAITS.pack(self._version, instance.is_stateless, instance.has_start)
        traits += encode_string(describe_runtime()) + bytes([instance.is_keyed])
        if self._version > _UNNUMBERED_VERSION:
            traits += bytes([instance.has_random_initial_state])
        if self._version >= _LIMIT_VERSION:
            _, max_size, max_wait_seconds = instance.batch_function or (None, 0, 0)
            traits += _BATCH_TRAITS.pack(max_size, round(max_wait_seconds * 1e9))
        elif instance.batch_function is not None:
            raise RuntimeError(f"on_batch needs subprocess protocol {_LIMIT_VERSION}: upgrade the node")
        self.write_frame(b"s", traits)
        while True:
            frame_type, size = self._read_header()
            if frame_type == b"P":
                self._run_batch(instance, Decoder(self._reader.read(size)))
            elif frame_type == b"A":
                self._run_commit_callbacks(Decoder(self._reader.read(size)))
            elif frame_type == b"C":
                instance.write_snapshot(_SnapshotWriter(self))
                self.write_frame(b"k")
            elif frame_type == b"R":
                self._restore_snapshot(instance, size)
            elif frame_type == b"O":
                self.write_frame(b"o", struct.pack("<?I", *instance.inspect_state()))
            elif frame_type == b"H":
                is_partial = self._reader.read(size) or self._version == _UNNUMBERED_VERSION
                checksum = instance.compute_partial_checksum() if is_partial else instance.compute_checksum()
                self.write_frame(b"h", UINT32.pack(checksum))
            else:
                raise ValueError(f"unknown frame type {frame_type!r}")


def serve_node(definition: Definition) -> int:
    """Answer the node's requests until one fails, and return the exit code. Exit when the node disconnects."""
    if _SOCKET_VARIABLE not in os.environ:
        sys.exit(f"{_SOCKET_VARIABLE} is not set: a node starts this program as the command of a stage")
    connection = socket.socket(fileno=int(os.environ.pop(_SOCKET_VARIABLE)))
    connection.set_inheritable(False)
    connection.settimeout(None)
    server = _Server(connection)
    try:
        server.answer_requests(definition)
    except Exception as error:
        traceback.print_exc()
        location = traceback.extract_tb(error.__traceback__)[-1]
        text = f"{type(error).__name__}: {error} ({os.path.basename(location.filename)}, line {location.lineno})"
        server.write_frame(b"e", text.encode("utf-8", "replace"))
    return 1
