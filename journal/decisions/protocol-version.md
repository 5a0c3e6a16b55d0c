# Agreeing on a protocol version

## Problem

Keeping replaced code needs a new control operation. A node of `53e6b59` skips the rest of a command at an unknown operation,
and drops unknown fields from the snapshots that it writes, so its state would differ from the others' permanently. The
operation reached main before any gate did, and the rolling upgrade test then failed in 4 of 6 runs with
`skipping malformed control command`.

## Options

None was measured; they were judged by their counterexamples.

| Option | Outcome |
| --- | --- |
| The version of each session's handshake | Commands reach nodes that the proposer never talks to. |
| A new field in the node record | An old node drops it from its stored snapshot. The last node to be upgraded would see all others as old, and compute another version than they do. |
| The minimum over the node records, computed at each use | It falls again when an old node joins, and an operation may read only the records that its conflict keys name. |
| A command that the operator runs | It adds a step to the documented upgrade, and fixes stay off until somebody remembers it. |
| **The minimum, latched at a barrier** | Chosen. A barrier is ordered against every command, so any operation may read the result. |

A node's versions travel as its last handler name, which old nodes keep. From version 2, a `Join` of an older node fails, and
its control messages are ignored. It could still receive a snapshot through consensus, store it without the new fields, and use it after its
upgrade. Version 1 has no version field to check, so such a snapshot starts with an empty pipeline record, for which it refuses the whole.

## Cost

A machine that is off during the whole upgrade is refused until it is upgraded. Only the members log the cause, because the old
release has no message for it.
