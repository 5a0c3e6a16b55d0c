# HANG-78 (open): a timer whose step does not fit delays the timers that would free its space

- **Found by** a model developer, in the simulator, from the lead of [HANG-77](hang-77-batch-exceeds-disk.md).
- **Symptom.** A keyed timer stores 700 KB with 500 KB free. The later timers of other keys would delete 5 MB, but the task stays `blocked` until the disk has more space.
- **Cause.** Timers run in the order of their deadlines. They may precede a message, but not each other.
- **Why it is open.** Timers of the same key must not pass it, because a later one may delete what it reads. Skipping keys needs another order of the
  timer queue, and changes the order of outputs. None was attempted.
- **Test.** `TestExpiryTimersPrecedeATimerThatDoesNotFit` is an expected failure.
