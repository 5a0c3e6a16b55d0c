# Not fixed: the upgrade from 53e6b59 can stop an unchanged stage

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** on 53e6b59, another stage was updated while a stateful task's node was off. After the upgrade, the task stops and
  asks for `replays_revision`.
- **Cause:** that release overwrote the spec, and its steps name only a revision of the pipeline. Nothing stored says whether this
  stage changed.
- **Why it remains:** a changed and an unchanged stage leave the same disks. Replaying with the current code would silently change
  the state of the changed one, against P3. Comparing outputs proves nothing for a task that accumulates without emitting, and
  that release logged no checksum.
- **Remedy:** set the `replays_revision` that the status names; nothing is lost. To avoid the stop, let all tasks run after the
  last update and before the upgrade.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits).
`TestStepsBeforeAnUpdateOfProtocolVersion1NeedReplaysRevision` requires the stop, and that the remedy loses nothing.
