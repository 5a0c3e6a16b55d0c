"""Exposes sets whose order depends on memory addresses."""

import contextlib
import dataclasses
import math
import os
import pickle
import random
from typing import Any

from furrow._checksum import PICKLE_PROTOCOL


def _is_hashed_by_address(value: Any) -> bool:
    hash_function: object = type(value).__hash__
    if hash_function is object.__hash__:  # Includes None before Python 3.12.
        return True
    if isinstance(value, (tuple, frozenset)):
        return _has_address_hashed_element(value)
    if dataclasses.is_dataclass(value):
        fields = (field for field in dataclasses.fields(value) if (field.compare if field.hash is None else field.hash))
        return _has_address_hashed_element([getattr(value, field.name, 0) for field in fields])
    return isinstance(value, float) and math.isnan(value)


def _has_address_hashed_element(elements: Any) -> bool:
    return not set(map(type, elements)) <= {str, bytes, int} and any(map(_is_hashed_by_address, elements))


class _SetInspector(pickle.Pickler):
    has_address_order = False

    def persistent_id(self, value: Any) -> None:
        if isinstance(value, (set, frozenset)) and not self.has_address_order:
            # Dataclasses that refer to each other have a __hash__ of their own, which cannot be inspected.
            with contextlib.suppress(RecursionError):
                self.has_address_order = _has_address_hashed_element(value)


def has_address_order(value: object) -> bool:
    """Return whether value contains a set with an element whose hash depends on a memory address."""
    with open(os.devnull, "wb") as null_file:
        inspector = _SetInspector(null_file, PICKLE_PROTOCOL)
        with contextlib.suppress(Exception):  # The next snapshot reports a value that is not picklable.
            inspector.dump(value)
    return inspector.has_address_order


def randomize_addresses() -> list[object]:
    """Shuffle the free blocks of the allocator, and return objects that the caller must retain.

    Without address space randomization, all replays would otherwise agree on an order that the first run did not have.
    """
    blocks: list[object] = [bytes(size) for size in range(8, 128, 16) for _ in range(128)]
    blocks += [object() for _ in range(128)]
    random.Random().shuffle(blocks)
    return blocks[: len(blocks) // 2]
