# A timer that sets itself shares a checksum

## Problem

Every batch with effects [ends with a state checksum](../bugs/wrong-4-large-state-divergence.md). A timer entered the queue only when its step was logged, so each step of a timer
that sets itself without a delay was a batch, and needed its own checksum.

## Decision

The id of a timer derives from that of the step that sets it, so the ids of a series are known in advance. Once a timer has repeated itself, the selector adds its next expiries to its batch.
The executor runs each only if the previous step's only timer change has set that timer without a delay, and skips the rest. The result is an ordinary batch of timers:
one record, one checksum, the same limits of steps, time and bytes, and no new format.

Order and fairness stay: a series is added only while no message waits and no other timer has expired. It ends at the next deadline of another timer, and with a step that changes another timer.

**Rejected without a measurement:** keeping steps unlogged across calls. The selector would need the timers of unlogged steps, and every checkpoint, restart and layout change would have to complete the open batch first.

## Measurement

A Python task with 10,000 dataclasses emits one result in each step. Three real nodes and the client share two cores of a busy machine.

| Version | Results in the first 20 s | Checksums for 300 steps in the simulator |
| --- | --- | --- |
| `bbb3013`, from the earlier measurement | 20,715 | |
| Before | 433 | 301 |
| After, three runs | 124,443, 124,444 and 132,666 | fewer than 30 |

The counts advance in batches of 1,024 steps, which is why two are so close. The third run also checked that the results are consecutive.

## What remains

- A timer with a short but positive delay still needs a checksum for each step. So does one whose step changes another timer. Several timers that set themselves share one only within a round.
- A message that arrives during a series waits for its batch, which aims at eight times the duration of the checksum. The steps of a batch see the same time.

**Tests.** `TestTimerThatSetsItselfSharesASlowChecksum`, `TestFailedRepetitionOfATimerRepeatsNoEarlierOne`, `TestTimerSeriesYieldsToOtherTimersAndMessages`.
