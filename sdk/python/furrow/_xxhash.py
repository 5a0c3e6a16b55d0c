"""XXH64 with seed 0, which selects partitions and identifies a producer's messages. The standard library lacks it."""

import struct

_MASK = (1 << 64) - 1
_PRIME1, _PRIME2, _PRIME3 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9
_PRIME4, _PRIME5 = 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5


def _rotate_left(value: int, count: int) -> int:
    value &= _MASK
    return (value << count | value >> (64 - count)) & _MASK


def _mix_lane(accumulator: int, lane: int) -> int:
    return _rotate_left(accumulator + lane * _PRIME2, 31) * _PRIME1 & _MASK


def compute_hash(data: bytes) -> int:
    stripes_end, lanes_end, words_end = (len(data) - len(data) % size for size in (32, 8, 4))
    digest = _PRIME5
    if stripes_end:
        accumulators = [_PRIME1 + _PRIME2, _PRIME2, 0, -_PRIME1]
        for stripe in struct.iter_unpack("<4Q", data[:stripes_end]):
            accumulators = list(map(_mix_lane, accumulators, stripe))
        digest = sum(map(_rotate_left, accumulators, (1, 7, 12, 18)))
        for accumulator in accumulators:
            digest = (digest ^ _mix_lane(0, accumulator)) * _PRIME1 + _PRIME4
    digest += len(data)
    for (lane,) in struct.iter_unpack("<Q", data[stripes_end:lanes_end]):
        digest = _rotate_left(digest ^ _mix_lane(0, lane), 27) * _PRIME1 + _PRIME4
    for (word,) in struct.iter_unpack("<I", data[lanes_end:words_end]):
        digest = _rotate_left(digest ^ word * _PRIME1, 23) * _PRIME2 + _PRIME3
    for byte in data[words_end:]:
        digest = _rotate_left(digest ^ byte * _PRIME5, 11) * _PRIME1
    digest &= _MASK
    for shift, factor in ((33, _PRIME2), (29, _PRIME3), (32, 1)):
        digest = (digest ^ digest >> shift) * factor & _MASK
    return digest
