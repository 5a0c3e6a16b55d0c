# Tests that were changed, or that failed now and then

A model that wrote none of the earlier changes judged them. "Seeds" of a test with a fixed seed are offsets to that seed, added in a
temporary build. [Earlier checks](independent-check.md) cover the time up to `005bf5f`.

## Changes from `005bf5f` to `3cd1378`

These had become weaker. Each restored test passes.

| Commit | What was lost | Now |
| --- | --- | --- |
| `3cd1378` | The planted defect "leave a damaged entry unrepaired" passed on any under-replicated task, so nothing showed that the check of the disks can fail. | The simulator checks the disks before the status. The old pattern is back, and matches. |
| `cb23ccd` | The paused nodes of a discarded generation were also isolated, and so had no queued messages when they resumed. | Restored. |
| `3ceb476` | A follower had 30 s to return, although its three probes need at most 20. | 20 s. |
| `1d4dc81` | An unplaced log had to keep its owner for 15 s instead of 30. | 30 s in each of the four rounds. |
| `bd4f367` | An evicted producer name was no longer reused without a run id. | Both cases. |
| `075e9c0` | A consumer with a cursor no longer asked for results beyond the end. | Both cases. |
| `de0e51c` | Timers were no longer imported with equal parallelism. | `TestImportWithEqualParallelismMovesNoTimer`. |
| `ec25fcc` | Python's diverging state of 2 MiB was replaced by a larger one. | Both sizes. |

These are sound, by reading. The other edits add cases or follow a signature.

| Commit | Change | Reason |
| --- | --- | --- |
| `877b7af` | A restarted founder needs `bootstrap` again. One proposal has 7 s more. | The first is the fix. The second is the documented wait for a silent third voter. |
| `b906430`, `3e3fcdc`, `bd855af` | Other error codes, `--force`, and appending in a setup. | Each follows a new refusal, which a test asserts. |
| `82498a3`, `c9c8817` | `TestHealth` waits for `stalled`. | The second commit bounds the wait, and allows only `unknown` during it. |
| `df83af2` | Two gateway tests were rewritten. | The originals passed without their fixes. |
| `7132d5d`, `6a1b6f6` | No packet loss in a test of round trips. A consumer stops before its deletion. | The limits are the same. The race between a deletion and a running consumer needs a test of its own. |
| `2347a1f`, `6bdb1c5`, `1d4dc81` | Assertions of a limitation were reversed, or became an expected failure. | Stricter. |

## Older changes

| Test | Verdict | Evidence |
| --- | --- | --- |
| Forced recoveries in random trials | Strict again | `9044d32` removed them. |
| `TestTwoRolledBackVoters…` | As strict as the documented promise | Without its waits, 6 of 12 seeds still fail. That takes five losses, in the second that marks miss. `TestMarksOfBusyVoters…` checks that bound. |
| `requireRecovery` | Restored | With claims too, every log must accept entries within 10 s. The 6 s for pending assignments follow that check. |
| `checkThreeCopies` | Stricter than ever | It skips only messages that were published before a disk's loss or rollback, instead of the rest of the run. 100 seeds check about 3,000 acknowledgements instead of about 1,100. |
| The testbed's P3 rule for snapshots | Sound, by reading | It ignores only a repeated snapshot of an instance that has run no new step. Such an instance starts no checkpoint. |
| Its rule after generated seed 5 | Sound, by reading | It excuses only a new planned epoch (`TestOnlyANewPlannedEpoch…`). Messages keep their deadline. |
| P1 in `quorum_loss`, seeds 311 to 314 | **Not traced** | The suspected bug of the testbed was real (`TestWriteThatSurvivesAnInterruptedSync…`). Nothing ties the two messages to it. All four seeds pass on `da677ea`. |
| `replog`'s `TestRandomFaults` | Fixed earlier | `TestLostWriteToAFollowerThatAnswers…` covers the cause of seeds 68 and 465. 500 seeds pass, with and without claims. |
| `TestSeedReproducesTheRun` | Sound, by reading | The order of a map changes no answer. The update's fingerprint uses a deterministic encoding, and the chunks of a snapshot carry its id or checksum. |
| `TestFullDownlinkDoesNotSlowTheUplink` | Was too weak | No test of `congestion` failed without the discount for delayed acks. `TestSampleCountsAckDelayOnlyUpToThePacketsOwn` does, always. The other bounds of the transport are not promises, and were not measured again. |
| Placement | No promise | The limits on peers and balance describe a heuristic. The checks of zones and colocation after placement are exact. |
| `TestProducerRetriesAfterBackpressure` | As strict | It bounds the retries, and allows one message in each. |
| `TestClusterOutlivesAllOriginalNodes`, dashboard sampling | As strict as the manual | It states the 7 s and the two minutes. |
| `TestAllFaultsOnTwoWorkers` | **Not traced** | The suspected clock error has a test (`TestOnlyAContradictingClockSample…`). On `da677ea` it passes 4 of 4 runs on two cores. |
| Ports of `test/audit` and `test/e2e` | Fixed earlier, for new clusters | `portlease` holds the ports of a stopped node. A resumed `furrow dev` takes no lease for its stored ports. |
| Audit seeds 7 and 12 | **Not traced** | They timed out at a load average above 120, and a seed does not fix the timing. Both pass on `da677ea`. |

## Tests that failed with the transport's model

| Test | Cause | Now |
| --- | --- | --- |
| `TestFaultCase17…`, 6 of 40 seeds | The simulated producer resent its backlog of 6 MB every 2 s, on a link of 2.5 MB/s. A real client has a window. | It runs with both models, and has a window of 32 messages with the transport. 40 of 40 seeds pass. |
| `TestArtifactCopiesAreCollected…`, 1 of 24 seeds | It allowed five copies on six nodes. Three holders, the owner and two standbys can be six nodes. | It runs with both models on nine nodes, and allows three copies beside those of the task's nodes. 20 of 20 seeds pass. |
| `TestRetriesOfAWholeFleet…` | HANG-59, a bug of the product. | `TestBurstOfRequestsExecutesOnCongestedLinks` has the same load with the transport. |

## Tests that failed on other seeds, and gaps of the checkers

| Test | Cause | Now |
| --- | --- | --- |
| `TestOwnerIsReplacedForEachGrayFault/slow_cpu`, 5 of 24 | [OTHER-23](../bugs/other-23-clients-stay-on-starved-node.md), a bug of the product. | The test is unchanged. 24 of 24 pass. |
| `TestFailoverEntryNames…`, 5 of 40 | It measured until the assignment, but a claimant runs the task before that. | It measures until the log is open and replayed, with the same 50 ms. 60 of 60 pass. |
| `TestNothingMovesWhenAllNodesAreEquallySlow`, 2 of 24 | Failovers after fades: two adjacent ones of 392 ms in all, and one of 287 ms at 40% loss. No node was degraded. | With fades it allows the failover of one node, which is **weaker**. Each fault also runs without fades, where no verdict or move is allowed. 12 of 12 pass, including those two. |
| `TestSpoolUnderRandomFaults`, seed 30259 | The producer got `SPOOL_LOST`, and the disk was lost before the report to the operator. | That error counts as the report, only for the messages of its run, and only after the loss of that disk. |
| `checkHealth` | It demanded seven voters in zones of four, two and one nodes. | It has its own rule for zones (`TestClusterWithOneLargeZone…`). |
| The testbed's check for restarts | It missed a restart after a ballot increase without a step, and accepted a ballot of 0. | It reports both (`checker/restart_test.go`). The simulator's check still has the first gap. |
| The testbed's check for rewinds | In a run of 300 nodes, it reported a hot standby that had replayed while its owner lived. It read the last checkpoint at the first replayed step, which can be seconds after the restore. | It reads it at the restore. The first new step must also lie beyond the checkpoint at that time (`TestStandbyIsComparedWith…`). That run was not checked again. |
| `moveEveryTask` of the audit, once in CI | It required a move to any node to succeed, although a starved or stalled node is rightly degraded, and refuses. One cause was [OTHER-27](../bugs/other-27-degraded-for-outage.md). | It repeats that move while the refusal names a degraded target, within the usual timeout. The move must then succeed as before. An independent model checker rated this **weaker**: it would no longer notice OTHER-27, which has its own test. |
| `TestNewStandbyOfALongReplay…`, seed 6 | The first checkpoint followed the reset of its count, so the owner crashed before a standby was hot. | It first waits for that checkpoint. Seeds 0 to 23 pass. |
| `TestForcedRecoveryFindsAManifestThatNoSurvivingWitnessHas` | It also passed without the replicas' manifests, on `3cd1378` too. | Its body is `TestForcedRecoveryResumesWithAFollowerThatNoSurvivingWitnessNames`. The name belongs to a new test, which fails without them. |
| `TestEveryBatchOfMessagesWithOutputsHasAChecksumUnlessTheStateIsLarge` | It asserted the exemption that is WRONG-4. | `TestEveryBatchWithOutputsHasAChecksumUnlessThatIsTooSlow` requires more checksums. |
| `checkHealth`, seed 44 of `TestGraphChangesUnderRandomFaults` | It demanded nine voters, counting four nodes that were rightly degraded: the trial had reduced their disks while they ran. The others, in zones of five, two and two, allow seven. | It accepts the count that the zones allow without such nodes. An independent model checker found that justified, but weaker, because it omitted every degraded node with a small disk. It now omits only those that have run since before the reduction. Seeds 0 to 1199 pass. |

## Changes after `0f54287`

An independent model checker judged these, and saw a test fail without each fix. It wrote the two replacements, which another model read.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestBatchesUnderRandomFaults`, 5 of its first 2,000 seeds | `7f9dc3e` removed `checkpoint: every_step` from the new trial. Such a task with 120 KB of state runs five steps a second, and cleared the bursts up to 115 s after the timeout, on `0f54287` too. | That was weaker. The workload is restored. After the timeout, the trial now waits while those tasks run at least a step a second. |
| `TestStaleAndLostSpoolDisksAreReported` | It waited for the reports of the stages together with the new one of the disk. | That was weaker. The former must again exist at once. |
| `TestFirstUploadRemovesTheDiskRecord`, `TestReplacedDiskOfADrainedNodeIsNoLoss`, `TestUpdateRetryReportsAnExistingRevision` | Deleted or reversed. | They asserted the causes of LOSS-29 and WRONG-40. |
| `TestBatchThatExceedsTheDiskRunsInSmallerOnes` | After the fix of OTHER-30 it reached no discard, so it has more small messages, and requires one. | As strict. |

No test fails without the condition on a lagging log in `takeBatch`.

## Changes after `bbb3013`

An independent model reviewer read every changed line of an existing test, checker or scenario. The verdicts are by reading unless they give a result.

These had become weaker.

| Test | What was lost | Now |
| --- | --- | --- |
| `TestRecoveredNodeReceivesOneTaskAtATime` | Its fades. With them it fails: one fade causes a failover, which suspends the rebalancing for a minute by design. | It also runs with fades, for that minute longer, and passes the same assertions. |
| `TestConcurrentPlansSpread…` | A mean replaced the maximum of 8, so nothing bounded the worst case. | The 80th percentile must be at most 8, and the maximum 10. That is **still weaker**: 3 of 30 seeds reach 9. Its author measured that 11% of seeds exceeded 8 before, too. |
| `TestTreeReachesAllUsersUnderRandomFaults` | With a restart during the upload, its faults began 4 s after it instead of at once. | Both forms run, and pass. |
| `TestPublishTokenCannotUseTheProducerOfAnotherToken` | It was deleted as fixed, but its replacement uses a new option. The original still fails. | Restored, with the row [SECURITY-7](../bugs/security-7-producer-names.md). |
| `TestUnchangedCodeReplaysAfterAnUpdateInProtocolVersion1`, `TestLateSurplusResultOfVersion2IsRefused` | Two expected failures were deleted, although stored data can still show HANG-56 and WRONG-25. | Both are documented limits, and have [tests again](#restored-assertions-of-bbb3013). |

| Test | Verdict |
| --- | --- |
| `TestEveryBatchWithEffectsHasAChecksum`, `slow_batch_test.go`, the former expected failures of WRONG-4, 11 and 14, LOSS-13, 39, 40 and 43, and OTHER-30 and 32 | Stricter. |
| The rolling upgrade | Stricter in its faults, and from `bbb3013` only. It had lost four checks, which are [restored](#restored-assertions-of-bbb3013). |
| The upgrade's `task move` | As strict for the upgrade. It repeats a move after `CONFLICT`, which prepares a fault, so it would no longer notice a needless conflict. |
| `TestAPI/deleted_pipeline`, `TestStageThatFitsNoNodeIsRefused` | As strict, with one more case each. |
| `TestOutageAcrossALostQuorum…`, `TestGraphChangesUnderRandomFaults` | Stricter: six seeds, and more of the rarest events. |
| `TestStandbysOfANodeCatchUpInTurn` | As strict for catch-ups: their exact count is unchanged, and every remaining standby must be hot. It no longer limits the roles that the scheduler moves. That bound fails now, with 2 of 6. |
| `TestTwoRolledBackVoters…`, `TestRequestsOfAWaitingProducer…`, `TestUpdateIsRetryableWhileAnOwner…`, `TestFatalFactory…`, `steplog`'s random records | As strict. Each now establishes the premise that it had assumed. |
| `requireRecovery` in `replog` | As strict: the same 10 s now also cover the restoration of a damaged entry. |
| The tests of oversized batches, and of a log without checksums | As strict. A wrapper produces what older programs and releases still produce, and the new behavior has its own tests. |
| The planted defect in a spilled page | As strict, and independent of the seed. It no longer shows that the random trials can catch that defect. |
| The testbed's overdue messages, and its reporter of a running task | As strict. A late message still fails the run, as Liveness. |
| `TestOutagesThatEndDoNotInflateTimeout`, and two tests of the estimator | Justified: fades of up to 3 s must now be learned. Longer or rare outages still may not raise the timeout. |
| `TestWitnessesOfAllLogsAreReplacedByOneProposal` | Justified: 9 of 11 witnesses are no longer urgent, which has its own test. |
| Two deleted tests of consumers without epochs; the safe forms in `gateway`, the simulator's clients and the JSON driver | Justified by the refusals of LOSS-13, LOSS-43 and WRONG-14. A task that was created after a forced recovery refuses such a consumer too, although it has replaced nothing. |
| Six tests of held repetitions, now at protocol 3; `TestSpooledCountOfADeletedPipeline…` | Justified by the fixes of WRONG-11 and LOSS-40. Protocol 4 has its own tests, also of an evicted position. |
| `TestSlowStageIsLateByItsBacklog`, the limit of artifacts, format numbers, the timer of protocol 1 | Justified: exact values of new behavior, or a unit test of stored data. |
| Tests of mixed clusters with protocols 1 and 2 | Justified: such nodes are refused. |
| The Makefile | Every package still runs. `internal/node` runs without the race detector, and has no goroutine; the simulator's trials with it remain. 32-bit runs are new. |

## Changes after `cb45257d`

An independent model tester read the changed lines of existing tests, and the entries that the previous check had not reached. The verdicts are by reading unless they give a result.

These had become weaker. Each restored assertion passes.

| Test | What was lost | Now |
| --- | --- | --- |
| `TestLargeMessagesOnEqualNarrowLinksDegradeNoNode` | Any check of delivery in the runs that show OTHER-38. | Those runs must deliver too. They get more time, which is **still weaker** until that bug is fixed. |
| `TestTakeoversPrecedeRepairsAfterAMassFailure` | The limit of one round for the last copy of an empty log. | Both limits. |
| `TestBlockedEventLoopStopsTheSender` | A block of 10 s. Its successor has 4 s, because a loop that reads its own socket is silent meanwhile, and its peers then drop their queues. | `TestLongBlockOfTheEventLoop…` has the 10 s, and requires the report of that drop. That nothing is dropped **no longer holds**. |
| `TestLargeMessageCrossesSlowLinkOnce` | Protocol 4. | `TestUploadCrossesASlowLinkOnce` has the same payload and 20 s. |
| `TestPerNodeStagesUnderRandomFaults` | Its operator no longer discarded loss reports while timers were pending. That hid repeated outputs. | Another tester restored it, and fixed the product. |

| Test | Verdict |
| --- | --- |
| `TestDelayAndFadesInvolveNoThirdNode` | Justified: a handler that takes 2 s is now silence. The test asserts its premise, an inbox delay above 10 s. |
| The simulator's tests of drops and handshakes; `TestReadEndsAtDeadline…` | Justified: they described deleted code. The tests of the inbox and the system timer have only moved. |
| The application of the `epaxos` tests; `TestPowerLossDuringCheckpoint…` | As strict. They follow the new contract, and still crash or corrupt the stored state. |
| `TestFleetStateIsCompact` | Stricter: 1,000 witness sets instead of at most 600, within the same limits. |
| The tests of witnesses that now include the owner; `TestNoticesReachDependents…`; the collector's budgets | Justified: exact values of new behavior. |
| `TestWitnessesAreNearTheHome…` | Stricter for the loss of a cell, and one hop weaker for one witness. That distance is no promise. |
| `TestOverloadedVotersPrepareNoFailover…` | As strict for an overload. Without one, a successor's own intent now satisfies it too. |
| `serveSimulatedNode`, `TestSilentNodesAreNotLive…`, `TestOwnerWithALaggingView…` | As strict. Each now establishes the premise that it had assumed. |
| The former expected failures of HANG-4 and HANG-90 | Stricter, or the same limit. |
| `TestStatusReportsAMessageThatExceedsTheDisk`, and the sizes of oversized input | Justified by the new limits, whose refusals have tests. |
| `TestStepAboveTheLimit…`, `TestGroupWhoseResultsExceed…` | As strict: their outputs exceed the raised limit. |
| `TestMQTTSourceDropsWhatItHasCommitted…` | **Weaker** by design: a run of equal messages from the first packet id is now kept, and has its own test. That prefers a duplicate to a loss. |
| The 40 default seeds of the per-node trial | No failure caused that. 150 new seeds pass. |
| The testbed's checker | As strict for replicated stages: three copies, at the same events. |
| The tests of SECURITY-3 and of read-only artifacts | As strict. The remaining leak keeps its expected failure. |
| `TestLongRoundTripKeepsTheWindowsOfAFastLink` | It checks the estimate, as before. It would not notice if `replog` or `proxy` used the other one again. |

**Gap.** Every random trial ran on the ideal network, without cells. `TestMeshUnderRandomFaults` and `TestLargeMessagesOnTheTransportUnderRandomFaults` now use
the node's transport. The former found no bug in 734 seeds, and the latter found [OTHER-39](../bugs/other-39-longer-path-keeps-a-small-window.md) in one of 370. With `ShareCell` always false, the former fails in 1 of 40 seeds.

**The gate of protocol 4.** In 40 trials at protocol 3, half with large messages, we decoded the nodes' messages, control commands and unfragmented log records. Five fields were unknown to
`bbb3013`: `Forward.is_deferred`, `PollReply.depth`, `skips_reply` of a disk mark, and `is_suffix` of a read and its reply. That release may ignore each, and drops such a read for its empty range.

**Read without a finding:** the batches of a [timer series](timer-series.md), the fixes of SECURITY-3 and OTHER-37, delayed fsyncs, the WAL's cache and the readers that share its memory,
snapshots in short events, and claims on a local verdict. Reading found [an ignored fsync failure](../bugs/ignored-fsync-failure.md) and [payloads with equal CRCs](../bugs/staged-payloads-with-equal-crc.md).

**The testbed's wait for overdue large messages** (`22d0a20d`) was read by a model developer who did not write it. It is as strict: a missed deadline still fails the run, and a message
that never arrives is still reported under P1. Only the time after which a late message counts as lost has grown.

## Restored assertions of `bbb3013`

An independent model reviewer compared these with the release. Each passes without a change of the product.

| Test | What was lost | Now |
| --- | --- | --- |
| The rolling upgrade | 200 new results after each restart. | Required of both loaded pipelines, after each restart and also while a killed owner is down. |
| | Load and updates on stateful code. | A second loaded pipeline has it, with a hot standby. It is updated while releases are mixed, and right after a SIGKILL of its owner, both before and after the switch of the protocol. |
| | The versions in `node list`. | Each node must have that of its binary. The release is built from a clone, so that the two differ. |
| | The refusal of an old consumer after a rescale. | A consumer of `bbb3013` sets `group_index`, so it must get the result instead. A stream without that field must get the refusal, which had no test. |
| `TestStepsShareARecordOnlyFromProtocolVersion3` | The bound on the records of a batch, which was deleted with the half for protocol 2. | `TestStepsOfABatchShareARecord` has the same bound, at protocols 3 and 4. |
| `TestUnchangedCodeReplaysAfterAnUpdateInProtocolVersion1` (HANG-56) | The whole test. | `TestStepsBeforeAnUpdateOfProtocolVersion1NeedReplaysRevision` has its scenario. It requires the stop, and then all results after the remedy. |
| `TestLateSurplusResultOfVersion2IsRefused` (WRONG-25) | The whole test. | `TestLateSurplusResultIsRefusedFromVersion3` has its program, in versions 2 and 3. |

## Failover, meshes and the fixes of losses, after `d988ee97`

An independent model tester wrote none of these changes.

| Change | Judgement |
| --- | --- |
| `a6b567fa`: the testbed follows another owner in the same epoch | It is right to drop the sample of a successor that lost its epoch, and it shortens no sample. **It could omit a real one:** any later report of that successor took the task back, so a loss of the true owner before its next report, up to 1 s later, opened no outage. A test of the meter lost a failover of 4.1 s that way. An owner that reports its epoch as assigned now keeps it. |
| `bc008abb`: full hops are compared with their utilization | Stricter about which hops are reported. It has no bound on their number, but none below 50% may be. |
| `2eafa91a`: the same test measures from 12 to 17 s | **Weaker:** nothing required a report within 10 s. Restored, and it passes on 8 seeds. |
| `683cc3e4`: the defect "local verdict while an observer hears the suspect", and a renamed test | As strict under the new rule. The defect is caught, and the test's body is unchanged. |
| `273a2bb9`, `3e16b222`, `b7af0023`: two planted defects follow the source | The same defects, and both are caught. One did not compile between the last two commits. |
| `795e9041`: entries of `suffixBytes/24` | As strict: the log keeps its proportion to the suffix. |
| `2081b44f`: the rolling upgrade | Stricter. Each removed wait is in `waitForLiveProgress`. |
| The tests of WRONG-44, LOSS-32 and SECURITY-7 | Stricter: expected failures became assertions. The first now covers two stages only; between the revisions of one, the manual states the limit. We did not run the second on macOS. |
| `7d0f41aa`: the test of WRONG-36 | Only a fixture was extracted. It is still an expected failure, and its row remains. |

## The drone survey by event time

An independent model tester compared `TestDroneSurveyGivesTheSameRowsUnderFaults` at `d988ee97` and after `e7d71489`. **It had lost one fault, and is otherwise stricter.**

| Part | Verdict |
| --- | --- |
| Five killed owners, two reboots, two absences, the frames that stay on the drone, the position that is not finite, the comparison of two flights | Unchanged. |
| Rows | Stricter: also their times and positions equal an offline computation. |
| Maps | Stricter: each of 12 equals one that the database computes, and none may repeat. Before, only the last was compared, and its plots counted. |
| A drone that leaves the range during its upload | **Lost**: the third round now waits for that upload. `742b2d495` restores the fault in the fourth round, and the test passed. |

## Final snapshots, acks and large messages, after `d988ee97`

An independent model tester judged these. The verdicts are by reading unless they give a result.

| Test | Verdict | Now |
| --- | --- | --- |
| The checker's P1 for a source with final snapshots | **Weaker.** No fsync of the snapshot was checked, a step without outputs needed no copy, and one message in 256 was checked instead of one in 16. With a planted acknowledgement before the snapshot's commit, `smoke` reported no missing copy, only the loss after its power cut. | The exemption is deleted. The workload's snapshot carries the markers of the sampled messages that it may replace, which adds 2 bytes for each message on average. The defect is in the catalog, and is reported at the acknowledgement. |
| The checker's P3 for such a source, and `d74202d64` | Justified: several snapshots can be in flight, and a checkpoint can follow its committed step. A recovery from before a final snapshot whose step is fixed must run that step anew, which is reported under P1. | Unchanged. |
| `runGrayFault` | **Weaker.** It would have passed if no starved node were ever degraded. | Restored. It passes on seed offsets 0 to 7, except 6. |
| `TestNodeWithAFullLinkKeepsFewerRoles` | Justified: the added state restores the load that the test was written for. | It fails on one of offsets 0 to 7, as on `d988ee97`. |
| `TestAcksWaitLongerOnALongTimeScale` | Stricter: half as many acks. | |
| `TestLostReplyIsRepeatedAtTheProbeOfItsRequest` | Justified, with the same tolerance. It records a real cost: a lost reply in light traffic takes 120 ms instead of 70, unless an urgent message preceded it. | |
| The simulator's `containsAnyMarker` | As strict: it joins only adjacent fragments of one disk. It takes a message's output for the message, so it shows nothing about a final snapshot in another record. | |
| The three tests of backlog shares in `replog` | Justified: exact values of the new rule. No owner can report a load above `MaxLoad`. | |
| `TestLargeMessagesOnEqualNarrowLinksDegradeNoNode` | Stricter: no expected failure, and no added time. | |

## The views of latency

An independent model tester read both changes, and ran both tests.

| Test | Change | Verdict |
| --- | --- | --- |
| `testMetrics` (`5c094709`) | A pipeline with one task on a node has 52 series instead of 2. A second pipeline has a `ttl` and a window. | Accepted. The count is still exact, is taken before the second pipeline exists, and follows a documented feature. Every documented metric is still required, though now from any owner of the two pipelines. |
| `TestHealth` (`9f2c4164`) | Two patterns end with the new column of the priority. The remedy must name the quorum. | Stricter. Both patterns are still anchored, and the timeout is unchanged. |
