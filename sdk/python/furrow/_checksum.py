"""What a node needs to compare a replay with the first run."""

import contextlib
import pickle
import sys
import zlib
from typing import Any

# Fixed, so that nodes with different Python versions read each other's snapshots.
PICKLE_PROTOCOL = 5
_SET_TYPES = (set, frozenset)
# Bounds the delay that a checksum adds to a step.
_MAX_STEP_CHECKSUM_BYTES = 1 << 20
# The canonical form repeats an object for each reference. Beyond this multiple of the plain pickle, that is used.
_MAX_EXPANSION_FACTOR = 16


class _StateTooLargeError(Exception):
    pass


class _ChecksumWriter:
    def __init__(self, max_bytes: int) -> None:
        self.checksum = 0
        self.byte_count = 0
        self._max_bytes = max_bytes

    def write(self, data: bytes) -> None:
        view = pickle.PickleBuffer(data).raw()
        self.byte_count += view.nbytes
        if self.byte_count > self._max_bytes:
            raise _StateTooLargeError
        self.checksum = zlib.crc32(view, self.checksum)


class _CanonicalPickler(pickle.Pickler):
    """Its output depends neither on the order of sets, nor on whether equal values are one object."""

    def __init__(self, writer: _ChecksumWriter) -> None:
        super().__init__(writer, PICKLE_PROTOCOL)
        self.fast = True  # Disables the memo.
        self._writer = writer

    def persistent_id(self, value: Any) -> object:
        if not isinstance(value, _SET_TYPES):
            return None
        if set(map(type, value)) in ({str}, {bytes}, {int}):
            return sorted(value)
        writer, pickler = self._writer, _CanonicalPickler(self._writer)
        outer_checksum, checksum_sum = writer.checksum, 0
        for element in value:
            writer.checksum = 0
            pickler.dump(element)
            checksum_sum += writer.checksum**2  # CRC-32 is linear, so plain sums of similar elements would collide.
        writer.checksum = outer_checksum
        return checksum_sum


def compute_checksum(value: object, max_bytes: int = _MAX_STEP_CHECKSUM_BYTES) -> int:
    """Return a checksum of value, or 0 if value exceeds max_bytes or is not picklable."""
    with contextlib.suppress(Exception):  # The next snapshot reports a value that is not picklable.
        try:
            _CanonicalPickler(writer := _ChecksumWriter(max_bytes)).dump(value)
        except (ValueError, RecursionError):  # A cyclic value needs the memo.
            pickle.dump(value, writer := _ChecksumWriter(max_bytes), PICKLE_PROTOCOL)
        return writer.checksum or 1
    return 0


def compute_unbounded_checksum(value: object) -> int:
    """Return a checksum of value, in a time that is proportional to its snapshot, or 0 if value is not picklable."""
    with contextlib.suppress(Exception):  # The next snapshot reports a value that is not picklable.
        pickle.dump(value, writer := _ChecksumWriter(sys.maxsize), PICKLE_PROTOCOL)
        max_bytes = _MAX_EXPANSION_FACTOR * max(writer.byte_count, _MAX_STEP_CHECKSUM_BYTES)
        return compute_checksum(value, max_bytes) or writer.checksum or 1
    return 0


def describe_runtime() -> str:
    """Name what decides the order of a set: the interpreter, its word size, and its hash function with the seed."""
    return f"{sys.implementation.cache_tag}, {sys.hash_info.width}-bit, string hash {hash('furrow') & 0xFFFFFFFF:08x}"
