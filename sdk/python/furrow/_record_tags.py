"""Identifies the calls of Context.record from other threads than the handler's, whose order a replay cannot repeat.

The tag follows the pickle of the recorded value.
"""

import contextlib
import dataclasses
import dis
import enum
import functools
import numbers
import os
import struct
from collections.abc import Callable
from typing import Any, NamedTuple

from furrow._checksum import compute_checksum

# A pickle ends with a period instead.
_TAG_SUFFIX = b"#"
_MAX_SIGNATURE_LENGTH = 16
_MAX_VALUE_BYTES = 1 << 20
# It exceeds the largest payload of one request. A larger value does not distinguish calls.
_MAX_IMMUTABLE_BYTES = 17 << 20
# The lowest bit of an element of a signature.
_MUTABLE_FLAG = 1


class Tag(NamedTuple):
    """start_index calls had started before this one, and finished_count of them had returned."""

    start_index: int
    finished_count: int
    signature: list[int]


def compute_signature(compute: Callable[..., Any]) -> list[int]:
    """Return checksums of the identity of compute, and of each value that it has bound."""
    values: list[Any] = []
    while isinstance(compute, functools.partial):
        values += *compute.args, *compute.keywords.values()
        compute = compute.func
    values += getattr(compute, "__self__", None), *(getattr(compute, "__defaults__", None) or ())
    code = getattr(compute, "__code__", None)
    closure = getattr(compute, "__closure__", None) or ()
    for name, cell in zip(getattr(code, "co_freevars", ()), closure, strict=False):
        if name not in _list_assigned_names(code):  # A replay skips those assignments.
            with contextlib.suppress(ValueError):  # The variable has no value.
                values.append(cell.cell_contents)
    values.insert(0, (getattr(compute, "__qualname__", ""), getattr(code, "co_firstlineno", 0)))
    return [_compute_element(value) for value in values[:_MAX_SIGNATURE_LENGTH]]


def _compute_element(value: object) -> int:
    if _is_immutable(value):
        return compute_checksum(value, _MAX_IMMUTABLE_BYTES) & ~_MUTABLE_FLAG
    return compute_checksum(value, _MAX_VALUE_BYTES) | _MUTABLE_FLAG


@functools.lru_cache
def _list_assigned_names(code: Any) -> list[str]:
    return [instruction.argval for instruction in dis.get_instructions(code) if instruction.opname == "STORE_DEREF"]


def _is_immutable(value: object) -> bool:
    if isinstance(value, tuple | frozenset):
        return all(map(_is_immutable, value))
    if dataclasses.is_dataclass(value) and getattr(getattr(type(value), "__dataclass_params__", None), "frozen", False):
        return all(_is_immutable(getattr(value, field.name, None)) for field in dataclasses.fields(value))
    if type(value).__module__ in ("datetime", "decimal", "fractions", "ipaddress", "uuid"):
        return True
    return value is None or isinstance(value, numbers.Number | range | str | bytes | enum.Enum | os.PathLike)


def encode_tag(start_index: int, finished_count: int, signature: list[int]) -> bytes:
    fields = start_index, finished_count, *signature
    return struct.pack(f"<{len(fields)}IB", *fields, len(fields)) + _TAG_SUFFIX


def decode_tag(value: bytes) -> Tag | None:
    if not value.endswith(_TAG_SUFFIX):
        return None
    start_index, finished_count, *signature = struct.unpack_from(
        f"<{value[-2]}I", value, len(value) - 2 - 4 * value[-2]
    )
    return Tag(start_index, finished_count, signature)


def select_record(tags: dict[int, Tag], signature: list[int]) -> int:
    """Return the index, among tags, of the earliest call with the same function and immutable values.

    tags is sorted by start_index.
    Mutable values may be stale in a replay, so they decide only between that call and those that overlapped it.
    """

    first_index = next(iter(tags))
    if tags[first_index].signature == signature:
        return first_index

    def count_differences(index: int, flag: int) -> int:
        pairs = zip(tags[index].signature, signature, strict=False)
        return sum(logged != actual for logged, actual in pairs if actual & _MUTABLE_FLAG == flag)

    ranks = {index: (tag.signature[0] != signature[0], count_differences(index, 0)) for index, tag in tags.items()}
    earliest = min(tags, key=lambda index: (ranks[index], tags[index].start_index))
    candidates = (index for index in tags if ranks[index] == ranks[earliest] and tags[index].finished_count <= earliest)
    return min(candidates, key=lambda index: (count_differences(index, _MUTABLE_FLAG), tags[index].start_index))
