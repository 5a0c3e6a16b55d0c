# Timers could not delete the keyed state that had filled a disk

- **Found by:** a developer, in the simulator, from a lead in the code.
- **Symptom:** a task whose entries expire after a minute stayed `blocked` for good.
- **Cause:** a state that has [grown on a full disk](hang-6-keyed-log-fills-disk.md) blocked every step. So did a message that did not fit.
- **Fix:** the expired timers of a blocked keyed task run first, unless a consumer or garbage retains its log. That ends when they have
  added 16 KiB to the state. A step that has waited 10 s for space is discarded for them, without a restart.
- **Second cause:** compaction could not copy a value that was larger than the free space, and the timers waited for compaction. They no longer do then.
  Making each step leave space for its own values did not suffice.
- **Cost:** such a step runs again. While the disk stays full, each step still waits for a compaction of the whole state.
- **Test:** `TestTimersDeleteKeyedStateThatHasFilledTheDisk`.
