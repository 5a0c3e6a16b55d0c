"""What a node needs to compare a replay with the first run."""

import contextlib
import pickle
import sys
import zlib

# Bounds the delay that a checksum adds to a step.
_MAX_STATE_BYTES = 1 << 20


class _StateTooLargeError(Exception):
    pass


class _ChecksumWriter:
    def __init__(self) -> None:
        self.checksum = 0
        self._byte_count = 0

    def write(self, data: bytes) -> None:
        view = pickle.PickleBuffer(data).raw()
        self._byte_count += view.nbytes
        if self._byte_count > _MAX_STATE_BYTES:
            raise _StateTooLargeError
        self.checksum = zlib.crc32(view, self.checksum)


def compute_checksum(value: object, pickle_protocol: int) -> int:
    """Return a checksum of value that includes the order of its sets, or 0 if value is too large or not picklable."""
    # Without the memo, it is irrelevant whether equal strings are one object. Only a cyclic value needs the memo.
    for uses_memo in False, True:
        writer = _ChecksumWriter()
        pickler = pickle.Pickler(writer, pickle_protocol)
        pickler.fast = not uses_memo
        try:
            with contextlib.suppress(ValueError, RecursionError):
                pickler.dump(value)
                return writer.checksum or 1
        except Exception:  # The next snapshot reports a value that is not picklable.
            break
    return 0


def describe_runtime() -> str:
    """Name what decides the order of a set: the interpreter, its word size, and its hash function with the seed."""
    return f"{sys.implementation.cache_tag}, {sys.hash_info.width}-bit, string hash {hash('furrow') & 0xFFFFFFFF:08x}"
