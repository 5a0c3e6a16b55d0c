# A state above 1 MiB changed silently in a failover

- **Found by:** an independent model tester of documented limits.
- **Symptom:** a task that counted by local date failed over to another time zone. A day's count fell from 12 to 3, and the task
  kept running.
- **Cause:** no checksum was logged above 1 MiB, and replays that agreed with each other were accepted although they contradicted
  the log.
- **Fix:** checksums are logged at any size, within 2% of the time, and always after the first outputs that follow a start or a
  snapshot. If steps after the last checksum have other effects that are equal in all replays, the task stops, unless an earlier
  checksum has shown that its effects differ for an equal state. Python state with many references to one object has a checksum
  too.
- **Rejected:** stopping whenever all replays differ from the log in the same way, which stops every task that emits its host
  name; and a checksum for every batch, which makes large states unusable.
- **Limit:** after the last checksum, a task whose payloads are nondeterministic as well can still diverge undetected. One whose
  first node-dependent payload since a checkpoint lies there stops, although its state may be right.
- **Cost:** a large state is read again after each checkpoint and before the first output of a new owner. Checksums are in a new
  field, because the SDKs now cover more values; old nodes see none.
- **Regression:** at first, a mismatch with an old checksum led to the new rule. A tester of the fix showed that an upgrade then
  stopped a correct task. The SDKs now compute the old checksum for old steps
  (`TestReplayRepeatsThePartialChecksumOfAnEarlierRelease`, `TestPartialChecksumOfPythonIgnoresPickleMethods`).
- **Test:** `TestLargeStateThatDependsOnItsNodeStopsTheTask`, `TestOtherEffectsAfterTheLastChecksumNeedEvidenceOfNondeterminism`,
  `TestChecksumOfProtocolVersion2IsCompared`.

**Narrowed.** Under load, the 2% left most batches of any state without a checksum. Up to 1 MiB, each batch of messages with effects now
has one (now `TestEveryBatchWithEffectsHasAChecksum`).

- **Cost:** one checksum per batch on the owner and on a hot standby: in Python 2.3 ms for 10,000 strings, and 16 ms at 1 MiB. It is 60 ms for 10,000 dataclasses.
- **Regression:** a tester of the fix found a handler of 6 ms eight times slower, because each of its messages was a batch. A batch now runs
  eight times as long as its checksum, up to 1 s (`TestMessagesOfABacklogShareASlowChecksum`).

## Timers and large states

**Found by** an independent model reviewer: these cases had been left open for speed alone.

**Fix.** Timers with effects now require the checksum too. The timers of a burst share a batch, and the executor skips one that an earlier step of that batch has set or
canceled (`TestTimersOfABurstShareASlowChecksum`). The exemption of large states now depends on time: a batch waits for a checksum of up to 0.1 s, or of up to 1 s once the instance has
used `record` or has replayed a step with other effects. One slow checksum exempts nothing (`TestOneSlowChecksumExemptsNoBatch`).

**Cost.** Those outputs wait for the checksum, and a busy task spends its idle time on it. A batch of a backlog may now run for 4 s, so that checksums take at most a fifth of the time.

**Failed attempts.** We built both complete fixes: a checksum after every batch, whatever it costs, and one after every step. The table has results a second of a correct
Python task, on four local nodes. Each figure is one run on a heavily loaded 8-core VM, so only large ratios are significant. A message takes 6 ms.

| State and input | Before | Now | Every batch | Every step |
| --- | --- | --- | --- | --- |
| 10,000 dataclasses, messages | 109 | 107 | | 6.5 |
| 10,000 dataclasses, a burst of 3,000 timers | 390 | 2,367 | | 7.5 |
| 10,000 dataclasses, a timer that sets itself without a delay | 323 | 569 | 19 | |
| 200,000 strings, messages with `record` | 36 | 72 | | |
| A million strings, messages with `record`: results in the first 30 s | 50 | 242 | 1 | |

**What remains, and why.** If no checksum follows a step, a correct task with a timestamp and a diverged one leave equal logs and equal replays, so no rule of the successor can stop only the
second. The owner would have to withhold the outputs until a checksum, and with either attempt correct programs of 005bf5f no longer keep up with their input. That leaves:

- A checksum above 1 s, and a series of short timers. The first owner of a task has replayed nothing and cannot know that its payloads vary, so its limit is 0.1 s unless it uses `record`.
  That gap is [closed](#closed-every-batch-with-effects-has-a-checksum), and its expected failure is deleted.
- Some batches that are cut short, as described below.

**Regression of the timer batches.** An independent model tester found that a fast periodic timer raised their size, so that 60 slow timers ran as one batch, and
held back outputs and messages for 30 s. A batch of timers now ends with its checksum after 2 s, and the rest return to the queue with their deadlines
(`TestBatchOfSlowTimersEndsWithAChecksumAtItsTimeout`, `TestTimersAfterTheTimeoutOfTheirBatchStayPending`).
The same tester found that they ignored the throttle's limit of bytes, so that a task on a nearly full disk was restarted every 11 s. They now
end at that limit, as batches of messages do (`TestBatchOfTimersFitsOnASmallDisk`).

## Batches that are cut short

**Symptom.** A successor adopted the first steps of a batch without the last, which has the checksum. In the simulator, a count then jumped by the successor's offset, and the task kept running.

**Fix for failovers.** From protocol 3, the steps of a batch with a checksum are one record, which has all their outputs. Delivery and trimming already handled records with many outputs, and a record that
a failover cuts short does not exist. So only the writer and recovery had to change (`TestFailoverWithinABatchHidesNoDivergence`, `TestBatchIsRecoveredAsItsSteps`, `TestStepsOfABatchShareARecord`).
`TestBatchesUnderRandomFaults` aims faults at such records, and requires that each replay ends with a checksum. Without the fix, two did not in 100 seeds.

**Cost.** A batch's outputs and acknowledgements wait until all of it has committed. On the simulated field radio, a backlog of 3,000 outputs of 4 KB took 3.6% longer, over ten seeds.
With the usual fragments of 256 KiB it took 12 to 22% longer, because the send window was freed too rarely. Those of a batch therefore have 30 KiB.

**Regressions.** An independent model tester found [reordered timers](wrong-41-order-of-batched-timers.md), and that a batch whose steps were far larger than the previous ones became a record of 15 MB.
No result then left for 25 s at 10 Mbit/s, and 128 MiB would take minutes. Batches aim at 1 MiB, and one above 2 MiB now commits step by step again (`TestUnexpectedlyLargeBatchDeliversItsOutputsStepByStep`).

**Failed attempt for failed steps.** The state after the completed steps is gone when the next one has failed, so no checksum of it exists. We built the only alternative: the owner discards the batch, and a new instance
runs it again, with the failed message alone. That detected the divergence. But one bad message then made 40 of the 100 messages before it run twice, with their external effects and without the loss of any node.
The bad message itself ran five times with `max_attempts: 4`. Every stateful task with a bad input would pay that, so we did not keep it.
Logging the attempt at once instead would stop a task with `max_attempts: 1` before the earlier messages. A checksum before each step is the attempt measured above.

**What remains** (`TestDivergenceInABatchWithoutItsLastStepIsDetected`, an expected failure). The task's first node-dependent change since its checkpoint must lie in the failed step's batch, and the task must
move before its next checksum or checkpoint. The same holds for a batch above 2 MiB that a failover cuts short.

## Closed: every batch with effects has a checksum

Correctness now precedes the rate of large states. The three gaps above are closed as follows.

| Gap | Fix | Cost |
| --- | --- | --- |
| Slow checksums and short timers | No exemption. | The column "Every batch" above, except that a batch may now run for as long as its checksum if that exceeds 4 s. |
| A batch above 2 MiB | A batch ends at 1 MiB of results ([OTHER-30](other-30-slow-messages-in-large-batch.md)), and is always one record. | None measured: `TestUnexpectedlyLargeBatchDeliversItsOutputsStepByStep` passes unchanged. |
| A failed step | The completed steps are withheld. The next instance replays them; if it repeats their effects, they commit with its checksum. Otherwise they run as new steps. The failed attempt is kept in memory, and logged after them. | One more restart. Only a task with `record` or varying payloads repeats first runs. |

Measured on three real nodes on two cores, one run each, as results in the first 20 s of a Python task. A message takes 6 ms.

| State and input | `bbb3013` | Now |
| --- | --- | --- |
| 10,000 dataclasses, messages | 2,528 | 2,513 |
| A million strings, messages | 2,045 | 1,706 |
| 10,000 dataclasses, a timer that sets itself without a delay | 20,715 | 462 |

The last row was a regression, which [timer series](../decisions/timer-series.md) removed.

The third fix answers both objections to the failed attempt above: a deterministic task runs each good message once, and the bad one `max_attempts` times (`TestFailedStepRepeatsNoFirstRunOfADeterministicTask`).
A task that declares checksums but returns none commits each further step with a snapshot.

**Rejected.** Logging the outputs of the replay instead of the first run: a task may skip its payloads when `is_replay` is set. A snapshot for every step of a task that declares no
checksum: it would cost every Go task with custom snapshots most of its rate, and `task.Checksummer` is the documented way to get the check.

**Tests.** `TestEveryBatchWithEffectsHasAChecksum`, `TestDivergenceInABatchWithoutItsLastStepIsDetected`, `TestStepsWithoutAChecksumDoNotDivergeDespiteVaryingPayloads`,
`TestFailoverWithinABacklogOfSixMegabytesHidesNoDivergence`. The rules for steps after the last checksum remain for stored logs.
