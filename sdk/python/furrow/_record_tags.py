"""Identifies the calls of Context.record from other threads than the handler's, whose order a replay cannot repeat.

The tag follows the pickle of the recorded value. It holds the call's start index and a signature of its function.
"""

import contextlib
import functools
import struct
from collections.abc import Callable
from typing import Any

from furrow._checksum import compute_checksum

# A pickle ends with a period instead.
_TAG_SUFFIX = b"#"
_MAX_SIGNATURE_LENGTH = 16
_MAX_VALUE_BYTES = 1 << 20


def compute_signature(compute: Callable[..., Any]) -> list[int]:
    """Return checksums of the identity of compute, and of each value that it has bound."""
    values: list[Any] = []
    while isinstance(compute, functools.partial):
        values += *compute.args, *compute.keywords.values()
        compute = compute.func
    values += getattr(compute, "__self__", None), *(getattr(compute, "__defaults__", None) or ())
    for cell in getattr(compute, "__closure__", None) or ():
        with contextlib.suppress(ValueError):  # The variable is not assigned.
            values.append(cell.cell_contents)
    identity = getattr(compute, "__qualname__", ""), getattr(getattr(compute, "__code__", None), "co_firstlineno", 0)
    return [compute_checksum(value, _MAX_VALUE_BYTES) for value in [identity, *values][:_MAX_SIGNATURE_LENGTH]]


def encode_tag(start_index: int, signature: list[int]) -> bytes:
    return struct.pack(f"<{1 + len(signature)}IB", start_index, *signature, 1 + len(signature)) + _TAG_SUFFIX


def decode_tag(value: bytes) -> tuple[int, ...]:
    """Return the start index and the signature in the tag of value, or () if it has none."""
    if not value.endswith(_TAG_SUFFIX):
        return ()
    return struct.unpack_from(f"<{value[-2]}I", value, len(value) - 2 - 4 * value[-2])


def rank_tag(tag: tuple[int, ...], signature: list[int]) -> tuple[bool, int, int]:
    """Return a rank that is lowest for the earliest call among those with the most similar signature."""
    difference_count = sum(logged != actual for logged, actual in zip(tag[1:], signature, strict=False))
    return tag[1] != signature[0], difference_count, tag[0]
