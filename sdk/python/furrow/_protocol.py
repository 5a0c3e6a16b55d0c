"""The task's side of docs/subprocess-protocol.md."""

import os
import socket
import struct
import sys
import traceback

from furrow._checksum import describe_runtime
from furrow._context import Config, Effects, Message, Record, Step
from furrow._instance import Definition, Instance

_START_VERSION = 1
_VERSION = 2
_SOCKET_VARIABLE = "FURROW_TASK_FD"
_HEADER = struct.Struct("<cI")
_UINT32 = struct.Struct("<I")
_TRAITS = struct.Struct("<I??")
_DETERMINANTS = struct.Struct("<qQQ?I")
_TIMER = struct.Struct("<q?")


class _Decoder:
    def __init__(self, body: bytes) -> None:
        self._body = body
        self._offset = 0

    def read_uint32(self) -> int:
        value: int = _UINT32.unpack_from(self._body, self._offset)[0]
        self._offset += 4
        return value

    def read_bytes(self) -> bytes:
        start = self._offset + 4
        self._offset = start + _UINT32.unpack_from(self._body, self._offset)[0]
        return self._body[start : self._offset]

    def read_string(self) -> str:
        return self.read_bytes().decode("utf-8", "surrogateescape")

    def read_config(self) -> Config:
        if (version := self.read_uint32()) != _START_VERSION:
            raise ValueError(f"the node uses subprocess protocol version {version}; expected {_START_VERSION}")
        identity = self.read_string(), self.read_string(), self.read_uint32(), self.read_uint32()
        return Config(*identity, {self.read_string(): self.read_string() for _ in range(self.read_uint32())})

    def read_step(self) -> Step:
        read_string = self.read_string
        message = Message(read_string(), read_string(), self.read_bytes(), read_string(), read_string())
        time_ns, seed, epoch, is_replay, record_count = _DETERMINANTS.unpack_from(self._body, self._offset)
        self._offset += _DETERMINANTS.size
        records = [Record(self.read_bytes(), read_string()) for _ in range(record_count)]
        return Step(message, time_ns, seed, epoch, is_replay, records)


def _encode_string(value: str) -> bytes:
    encoded = value.encode("utf-8", "surrogateescape")
    return _UINT32.pack(len(encoded)) + encoded


def _encode_effects(effects: Effects) -> list[bytes]:
    parts = [_UINT32.pack(len(effects.outputs))]
    for key, payload, stage in effects.outputs:
        parts += _encode_string(stage), _encode_string(key), _UINT32.pack(len(payload)), payload
    parts.append(_UINT32.pack(len(effects.timer_delays_ns)))
    for name, delay_ns in effects.timer_delays_ns.items():
        parts += _encode_string(name), _TIMER.pack(delay_ns or 0, delay_ns is None)
    parts.append(_UINT32.pack(len(effects.records)))
    for value, error in effects.records:
        parts += _UINT32.pack(len(value)), value, _encode_string(error)
    return parts


class _Server:
    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._reader = connection.makefile("rb")
        self._writer = open(connection.fileno(), "wb", closefd=False)  # noqa: SIM115

    def _read_frame(self) -> tuple[bytes, bytes]:
        header = self._reader.read(_HEADER.size)
        if not header:
            sys.exit(0)
        frame_type, size = _HEADER.unpack(header)
        return frame_type, self._reader.read(size)

    def write_frame(self, frame_type: bytes, *body_parts: bytes) -> None:
        self._writer.write(_HEADER.pack(frame_type, sum(map(len, body_parts))))
        self._writer.writelines(body_parts)  # Joining them would double the memory of a large step.
        self._writer.flush()

    def answer_requests(self, definition: Definition) -> None:
        instance = Instance(definition, _Decoder(self._read_frame()[1]).read_config())
        traits = _TRAITS.pack(_VERSION, instance.is_stateless, instance.has_start)
        self.write_frame(b"s", traits + _encode_string(describe_runtime()))
        while True:
            frame_type, body = self._read_frame()
            if frame_type == b"P":
                decoder = _Decoder(body)
                for _ in range(decoder.read_uint32()):
                    self.write_frame(b"p", *_encode_effects(instance.run_step(decoder.read_step())))
            elif frame_type == b"C":
                self.write_frame(b"c", instance.take_snapshot())
            elif frame_type == b"R":
                instance.restore_snapshot(body)
                self.write_frame(b"r", b"")
            elif frame_type == b"H":
                self.write_frame(b"h", _UINT32.pack(instance.compute_checksum()))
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
