# Independent check of the promises

A model that wrote none of the system listed its promises and checked them from outside. `test/audit` uses only the
`furrow` binary and package `client`.

```sh
go run ./test/audit/record --config client.yaml --duration 2m   # any running cluster; inject faults from elsewhere
go test ./test/audit -v                                         # 7 nodes, 11 faults, about 45 s
FURROW_AUDIT_FIRST_SEED=20 FURROW_AUDIT_SEEDS=5 FURROW_AUDIT_ROUNDS=2 go test ./test/audit -v -timeout 0 -artifacts
```

## Promises

| Promise | Source | Check |
| --- | --- | --- |
| An acknowledged message survives two losses | Brief | It reaches both final stages, on both paths, for both consumers. |
| It is fsynced on three nodes | Brief | Indirectly: two holders are wiped. SIGKILL keeps the page cache, so a missing fsync needs real power cuts. |
| Exactly once, in the sender's order | Brief | The counts of three stateful stages have no gap or repetition; each producer's indexes rise. |
| Recovery rewinds only the failed task | Brief | No count names two inputs. A rewind with identical output cannot be seen from outside. |
| One accepted instance | Brief | Result epochs never fall, an epoch has one owner, and all readers agree. |
| Without a quorum: explicit refusal, tasks continue | Brief | `NO_QUORUM`, and the pipeline never appears. A task whose three holders survive delivers. |
| A stale or empty disk changes no answer | guarantees.md | All of the above, after rollbacks, wipes and bit errors. |
| Stable ids, intact payloads, durable cursors | api.md, cli.md | Two consumers are compared. One commits and reconnects every 3 s. |
| Clients outlast their node | api.md | No producer, consumer or status call fails. |
| Failover in under a second | README | Gaps over 300 ms are printed, not asserted. |
| Repeatable `publish` and `consume`, limits, `dev` resume | cli.md | Tried from a shell. |

Not checked here: roles and tokens, subprocess tasks, timers, full disks, network partitions, forced recovery.

## Method

Three producers send 200 messages a second, with Zipf keys, through ten tasks. Each message reaches a counting stage
on two paths, so the counts record an order that no recomputation would repeat. A pipeline is submitted every second.
`faults_test.go` lists the faults. After each one, the cluster must become healthy within 90 s.

The checks can fail: 21 damaged histories each give their violation. A binary without deduplication of publishes
violated four promises. Two other planted defects (lost task state, trust in a rolled-back replica) gave no result,
because their clusters never became healthy enough to start the faults.

## Runs

The 8-core host was shared, at a load average of 35 to 190. The list of faults grew from 9 to 11 during these runs.

| Seeds | Result |
| --- | --- |
| 1-6 | Passed. |
| 7, 12 | Failed: not healthy within 90 s, at a load of 120-190. Seed 12 changed followers twice a second and kept a backlog. The same wait failed there in three runs before any fault. No history was checked. |
| 11 | Failed: a paused node vanished when the shell that had started the test in the background ended. A stopped `sleep` got SIGHUP in the same way. Run the test in the foreground. |
| 8, 13 | Stopped, to free the host. |
| 11, 12 again | Passed. |
| 13 again | **Violation**: finding 2. |
| 14 | `dev` did not start: finding 4. |
| 1, 7, 13-16, after fixes 1-3 | Passed: 64,076 messages. |

A seed fixes the faults and keys, not the timing, so a later pass does not explain an earlier failure.
In seed 1, killing or pausing one owner gave gaps of 472 and 499 ms, and killing all nodes 4.1 s.

## Findings

1. **A power loss and one empty disk ended the quorum for good.** Found by resuming `dev` with five nodes and one deleted
   directory; seven voters needed two. Restarted voters need a majority plus two, and a wiped voter never answered,
   although it is one of the two losses that this margin is for. It now counts (`internal/node/controlplane/epaxos/wiped.go`). The stuck
   directory then resumed with its data. 400 simulation seeds each of 3 and 5 voters passed with the wipe chance raised
   from 0.05 to 0.6, and with progress required in this case. Three voters, or five of which one never returns, still need forced recovery.
2. **A consumer failed with `CONFLICT: ... has trimmed the results`** after all nodes were killed. The other consumer got
   everything. The positions fit two overlapping streams, of which one acknowledged what the other then requested.
   Commit 6154a6e had just fixed that, and the failed build lacked it. The cause is inferred; the recorder now logs the
   positions that would prove it.
3. **A late packet from another address redirected a session.** Only the newest packet now sets the address.
4. **`dev` waited for its whole timeout when a node other than the first exited at the start.** It now reports that exit.
   Here two `dev` commands had chosen one free port at the same moment, which remains possible.
5. `consume --output-dir` overwrote the acknowledged results of another pipeline. A concurrent review fixed it too.
6. `--producer ""`, as from an unset variable, silently disabled deduplication; it is refused. `node revoke` reported only
   success for a mistyped name; it warns. An interrupted `consume` printed "context canceled"; it names the signal.
7. Now documented: a new consumer misses what all earlier ones acknowledged, and a result in a pipe counts as written.

As promised: 300,000 lines arrived exactly once after `publish` and `consume` were each interrupted three times; CRLF,
binary and empty lines; 16 MiB and one byte more; a closed pipe and a full output; delete and recreate; bad flags.

## Reading `internal/network/transport`

| Question | Result |
| --- | --- |
| Nonce reuse | None found. Each handshake and direction has its own key, and packet numbers never restart within a process. |
| Replay | Rejected. A packet that was lost can still be delivered late, once (finding 3). |
| Restarts | Messages carry the incarnation of their session. A delayed hello of an ended process resets the state for the live one; that costs a handshake and may lose or repeat messages, which `platform.Network` allows. |
| Memory | Bounded per peer, not per node: reassembly may hold about 38 MiB for each. An abandoned message stays until that lane's next fragment or 20 s of silence. Peer records are never deleted. Not changed. |
| Stalls | None found besides finding 3. |

## Changed tests

| Change | Judgement |
| --- | --- |
| 60abcd6, operation list | Stricter. |
| 60abcd6, repair order | As strict: it still fails when the sort by copy count is removed. |
| 60abcd6, rebalancing time | Follows the new warmup; the counts are unchanged. |
| 60abcd6, placement | **Not as strict.** Median peers may be 45 instead of 13 (measured: 33), and the standby bounds were reversed. They describe a new design, which spreads failovers over more links. |
| Degraded amplification of 1.25 | Stricter than the 1.4 that was committed before, looser than the first guess of 1.2. It rejects the old controller's 1.31-1.34; runs give 1.13-1.21. |

# Second check: quorums of three, forwarding and backlog shares

Another model, which wrote none of the changes since a1515d9, read them and repeated the audit. It wrote the fixes below.

## Method

The promises above still apply, and now cover two rollbacks in a cluster of three or four nodes. With `FURROW_AUDIT_SEEDS`
set, the audit runs three more scenarios: three nodes, four nodes, and five nodes with one message of 300 KiB in 40. They
add six faults (`scenarios_test.go`), among them rollbacks to the failure of an owner, and kills while a backlog drains.

- An instrumented build forwarded 18,529 writes in one run with large messages.
- Commit a1515d9 failed both runs of three nodes, at the fault that wipes one disk and rolls back another. It passed both
  runs of four nodes, so only the simulator shows the bug of that size.

## Runs

The binary was built without cgo. Each seed ran all four scenarios, at a load average of 12 to 16 on 8 cores.

| Commit | Seeds | Runs | Faults | Acknowledged messages | Result |
| --- | --- | --- | --- | --- | --- |
| 1e30a29 | 201-203 | 12 | 159 | 123,939 | Passed. |
| e3b1e91 | 301-303 | 12 | 159 | 131,123 | **One violation**, with three nodes and seed 303: finding 12. |
| e3b1e91 and the fix of finding 12 | 303, 304 | 8 | 106 | 85,898 | Passed. |

Every message arrived once and in order in all 32 runs. Seeds do not fix the timing, so `TestSubmissionOutcome` is the
evidence for the last fix, and not the later pass of seed 303.

## Findings

8. **An upgrade took a task from epoch 102 back to 2.** Three nodes had restarted once on a1515d9. The new binary replayed
   their assignments without the removed epoch skip, and the task stayed `recovering`. Such clusters now keep the skip (a9e2dd6).
9. **One rollback still split a cluster.** A founder's disk that listed three members, but one voter, let the isolated
   founder choose voters again under the same epoch. 10 of 12 seeds failed. Its restart now marks those members Down (0bffb10).
10. **A sole voter could acknowledge a submission**, just after the third node had joined. Its rollback then left the
    cluster stuck. Submissions now get `UNAVAILABLE`, which clients retry, until there are three voters (0bffb10).
11. **A lost reply and a lost write cost a new follower two timeouts of 4.5 s.** 3 of 1,000 `replog` seeds missed their
    limit, and none on a1515d9. The first guess was forwarding, because they passed without it, but their traces showed no
    forwarded write in flight. The owner now resends after the first timeout (e3b1e91).
12. **A refused pipeline existed.** It was submitted as a node was killed, and another node answered `INSUFFICIENT_REPLICAS`.
    After an unanswered attempt, the Go client turned only `NO_QUORUM` into `OUTCOME_UNKNOWN`. `BACKPRESSURE` had the same gap.

Forwarding and backlog shares showed no defect. 2,000 simulator seeds passed with the threshold for forwarding removed.

Not solved:

- Two new nodes that join a rolled-back founder form a second cluster. The founder cannot tell that from its first growth;
  only an operator's confirmation after each of its restarts could.
- Three or four voters need forced recovery if one is gone for good, and another restarts before it is replaced.
  `docs/guarantees.md` now says so.

## Changed tests

| Change | Judgement |
| --- | --- |
| `TestClusterOutlivesAllOriginalNodes` | **Had lost its three voters.** It runs with three and four. With three, proposals have 7 s more, as the design requires. |
| `TestSubmitNeedsThreeNodes` | **Had lost its three voters.** Restored: two of them commit, and the submission is not acknowledged. |
| Epoch skip in `controlstate` | **Deleted too early** (finding 8). Restored. The one in `epaxos` has a stricter replacement. |
| `TestLaggingVoter…`, `TestFaultCase07Removed…`, `TestFaultCase16…` | As strict: only the setup changed. |
| Quorum sizes, `epaxos` simulation | Stricter: three voters take two rollbacks. |
| `replog/backlog_test.go` | As strict: exact shares of a new formula. |
| `testTokensAndRoles`, `TestDiskFormat1Opens`, `virtualtime.RunTest` | The assertions are unchanged. |
| `TestProducerRetriesAfterBackpressure` | Stricter for each retry. The total may be about 140 messages instead of 120. |
| `TestFullDownlinkDoesNotSlowTheUplink` | Stricter in the steady state, 11 Mbit/s instead of 10. The first 3 s are no longer checked. |
| 5ea3f5d, `faultfs` | A true bug of the testbed. It reports only writes whose fsync had begun, and only at the cut, so an earlier acknowledgement still fails. |

Finding 10 changed two tests that submitted to a sole voter: one case of `TestClusterRestartsAfterEveryNodeLosesPower`
proposes instead, and `FuzzHandleEnvelope` records its seeds with three voters.

# Third check: detector timeouts, pacing after fades and publish throughput

Another model, which wrote none of the product code, repeated the audit on 279e66f, after the fixes of the second
[design review](design-review.md).

## Method

The brief and the documents have no new promise, so the list, the checker and the faults are unchanged, and so is what they
leave unchecked. The binary was built like a release: without cgo, with `-trimpath`, and stripped.

- The faults reach the new code of the client and the WAL. An instrumented build of 8331137 drained 215 replaced streams and
  allocated 202 WAL files in one run with large messages (seed 400). There is no radio, so pauses stand in for fades.
- The checks can fail. The 21 damaged histories each give their violation. Two defects were planted in 279e66f, and each
  violated four promises: a consumer that keeps the duplicates of overlapping streams, and a task that keeps duplicate publishes.

## Runs

Seeds 401-408 were new, and each ran once in each scenario, at a load average of 3 to 11 on 8 cores.

| Scenario | Runs | Faults | Acknowledged messages | Slowest acknowledgement, s | Result |
| --- | --- | --- | --- | --- | --- |
| Seven nodes | 8 | 88 | 55,997 | 8.4 | Passed. |
| Three nodes | 8 | 104 | 84,896 | 18.9 | Passed. |
| Four nodes | 8 | 104 | 78,959 | 7.4 | Passed. |
| Five nodes, large messages | 8 | 128 | 98,582 | 11.0 | Passed. |

Every published message was acknowledged, and arrived once and in order. No node logged a panic. Three nodes acknowledge
nothing while one is absent, and the run with 18.9 s had consecutive faults of about that length.

# Fourth check: overload fixes

Another model, which wrote none of the product code, read the changes since 9c07212 and repeated the audit on 92e57d6.

## Runs

The binary was built like a release. Seeds 601-606 were new, and each ran once in each scenario. Two clusters ran at a time,
at a load average of 3 to 20 on 8 cores.

| Scenario | Runs | Faults | Acknowledged messages | Slowest acknowledgement, s | Result |
| --- | --- | --- | --- | --- | --- |
| Seven nodes | 6 | 66 | 43,159 | 7.9 | Passed. |
| Three nodes | 6 | 78 | 62,710 | 24.3 | Passed. |
| Four nodes | 6 | 78 | 57,888 | 8.9 | Passed. |
| Five nodes, large messages | 6 | 86 | 68,157 | 12.3 | **Seed 606 failed**: finding 13. |

In the 23 runs that passed, all 231,914 messages arrived once and in order. The failed run ended before its history was
checked, and was not repeated. No node logged a panic.

Besides the omissions of the first check, the audit does not cover: radio delay and loss, the brief's scale and churn, nodes
that join or leave for good, log trimming, pipeline updates, artifacts, dead letters and the Python client. It limits no link,
so it does not test congestion or shedding, which most of these changes concern.

## Findings

None is fixed here. Reading found no safety defect and no unbounded wait.

13. **The status is healthy before lost witnesses are replaced.** One of five nodes was wiped, and another rolled back.
    0.5 s after the first had restarted, no task was under-replicated, so the audit killed all nodes and wiped two more. Eight tasks
    had then lost three of five witnesses, and stayed `data_unavailable`. These are three losses within one repair time, but
    nothing shows that the repair is incomplete: `Log.isUnderReplicated` ignores lost witnesses, whose replacement waits
    for `reviewDelay`. The simulator reproduces it in 3 of 20 seeds, on 279e66f too, and in none if the last fault comes 2 s later.
    On a copy of the disks, forced recovery resumed all ten tasks of the audited pipeline.
14. **Recovery writes now wait on a congested path.** 9a9db9d removed the exemption for `urgentBytes` from `sendEntries`.
    After a simulated follower failure, a commit took 200 ms, and 170 ms with the exemption.
15. **A child may wait 5 s for entries that are not queued**, after a lost broadcast or after its parent installed a snapshot.
    `isFetchRedundant` counts queued bytes of any service. The waits of the tree's levels can add up.
16. **A congested subscription may wait for its probe, 1 s or more**, if no message was queued when its last delivery was built.
    That delivery does not request progress. This is from reading only.

## Changed tests

| Change | Judgement |
| --- | --- |
| `TestRepeatedFetchWaitsForQueuedAnswer` | As strict for a peer that is no child: two planted defects fail it. **It no longer covers children.** With `answerDeadlines` ignored for them, it and both new tests of `control` pass. |
| Simulator's fault rounds | Every fault of 97b20cf remains, though each seed now draws another schedule. **Weaker than 9c07212**: the chance of congestion is 0.3 at most, instead of 1, so congestion is never sustained. |
| `QueuedBytes` in `sim` | Closer to the transport, and no assertion changed. It is 0 without `BytesPerSecond`, so random faults never suppress a fetch. |
| `TestCongestionDoesNotHideAnUnreachableFollower` | **Deleted without a replacement.** It still passes with `CongestionChance`. |
| `TestCongestedPathCarries…` | They follow the new design. The one in `replog` no longer asserts that the replicas stay, which still holds. |

With congestion throughout each fault round and a queue at every fetch, simulator seeds 601-640 passed.

## Outcome

120df79 fixes findings 13 and 14. `TestHealthyStatusToleratesTwoLosses` fails without the first fix. It also restores the tests of a child's
repeated fetch and of followers under congestion. The author then repeated seeds 601-606 with the unchanged audit, and all 24 runs passed.
Findings 15 and 16 remain.

## Fifth and sixth checks

Two model reviewers that had not written the code each ran the unchanged audit once: seeds 701-706 at `e5205e8`, and 801-806 at `3030af7`. Both passed 24 of 24.
The audit has no move, drain, partition or CPU overload. Findings 15 and 16 are fixed.

The fifth review reproduced four regressions, and the sixth confirmed their fixes: an overload postponed a repair (13.2 s, now 1.3), a superseded move assigned
an unready node, and [two in the sweep](scheduling.md#when-a-move-may-finish). These findings were fixed before the seventh check:

17. After an outage, a witness proposal can wait 5 s for its next resend.
18. One task that never becomes ready is chosen again after each penalty, and keeps the rebalancer from filling a new node.
19. The rebalancer can supersede an operator's move, which then fails with `CONFLICT`.
20. A retried move within a zone inherits the deadline of an abandoned one, and can fail with `CONFLICT`.

The backoff of inquiries, the readiness of a standby's instance and the timer that removes spare files had no test. Each now has one that fails without it.

# Seventh check: moves, drains, partitions and CPU starvation

A model that wrote none of the product code added a scenario with 17 such faults. Partitions use UDP relays on loopback, and starvation a
duty cycle of `SIGSTOP`. Five planted defects each failed a check: a move that does nothing, a drain that returns at once, a relay that drops
nothing, a commit on two replicas, and a missing `SIGSTOP`. Seeds 901-904 passed at `9cab21f`, and 905-907 at `7733b3b`.

21. **`node drain` returned while its node was still a needed witness.** It is [fixed](node-drain.md).
22. **A one-way partition stalls some tasks until it heals**, in every run. Three of seven nodes could send to the others, and received nothing.
    In the traced run, an owner replaced both followers by nodes of its own side, and the new owner could not open the log until the healing.
    We infer that the manifest had reached the witnesses, so waiting was required. A two-way partition cost at most 2.4 s. Not tried: to
    replace the last follower only after a witness quorum has answered a probe. That would put the witnesses' replies before each such replacement.

Another model repeated all scenarios at `51d1feb`, with seeds 1001-1004. All 20 runs passed, with 280 faults and 261,121 messages. The slowest
acknowledgement took 14.4 s.

The simulator's random faults now include slow processors and sustained congestion. A second reader found no changed test weaker. Each older
fault is drawn about 7% less often, and the six planted defects that depend on random trials are still caught.

At `6bbcbf8`, the author ran the unchanged audit with seeds 1005 and 1006, and all ten runs passed, as did 3,000 simulator seeds.
`soak`, `small_disks`, `degraded_radio` and the generated scenarios 1101-1120 had no violation. Seeds 1105, 1110, 1115 and 1120 ended with stopped tasks and an explicit error:
they destroy three replicas or five of nine voters at once, which is beyond the promises.

# Eighth check: tests changed between `53e6b59` and `1d704c3`

A model that wrote none of these changes read each one, and planted a defect where the reading left a doubt.

| Change | Needed? | Judgement |
| --- | --- | --- |
| `TestTwoRolledBackVoters…`: 12 seeds, two waits | Yes. Without the waits 6 of 12 seeds fail, in the documented residual case: five losses, in the second that marks miss. | Weaker than its first form, which asserted more than is promised. The idle wait **left the bound of one second untested**. `TestMarksOfBusyVoters…` now has no idle time and waits 1.1 s, which passed in 12 of 12 seeds. |
| `TestOverloadThatHasEnded…`: drops degradation messages | Yes. With them, none of 60 seeds has an owner that is still overloaded and keeps its task. | As strict: it fails when the round-trip time includes the queue delay again. **No test had the default configuration**, in which all 60 seeds repair in time. `TestHandoverOfAnOverloadedOwner…` runs three. |
| `TestRepairLeavesAFullFollower…` | Yes: repairs stop at 87.5% instead of 82%. | As strict. Full disks are 0.5 points above the limit instead of 1, and the target stays at 70%. |
| `TestLargestHeartbeatFits…` | Yes: at an MTU of 1,280 a heartbeat drops an ack that does not fit. | **Weaker**: it had lost IPv6, the largest packet number and the largest ack delay, and passed with a size check that was 20 bytes off. It has them again, tries each number of ack intervals, and fails with that defect. |
| `cli/lines_test.go` | No: a new input had replaced an old one. | **Had lost the empty CRLF line.** Both inputs are there. |
| `TestFailingMessageStopsOnlyItsTask` | Yes: the message's id moved into the text that only some roles see. | As strict: it matches the same id, attempt count and cause. |
| `runBacklogs` | No: a refactoring. | **Weaker**: it read the computed share instead of the log's window, and its three tests passed with a doubled window. Restored; they fail with it. |
| `TestStandbysOfANodeCatchUpInTurn` | Yes: hot standbys replaced the disk cache. | As strict: it counts hot standbys instead of cache streams. |
| `TestDamagedCachedInputIsFetchedAgain`, deleted | Yes: the cache is gone. | Nothing is left to test. |
| `TestReplayNeedsNoDelivery…` | Yes: a hot standby runs task code before its assignment. | **Weaker**: it allowed any step there. It now allows only a replay. |
| `TestNewRevisionKeepsStateWithoutReplay`: half the state | Partly: a hot standby replays the steps of the new code. | **Had lost large state.** It runs with both sizes, and no step of the old code may be replayed. |
| `TestFaultCase10…`, `15…`: unchanged | | Their 300 kB of state now gets a hot standby, so **they no longer replayed only after a failover**. Both also run with a cold standby. |
| Random trials: keyed stages, timers, hot standbys, damage, outages | Yes: new features. | The checks of state are stricter, and old faults about as frequent: 100 seeds had 37 stale disks, 104 lost disks and 32 stale quorums, against 40, 90 and 33. Stateless stages are half as frequent. **Any damaged record ended the count of synced copies**, which checked 807 acknowledgements instead of 1,125. A damaged entry now counts as a copy: 1,110 are checked, and 300 seeds passed. |

## The test of saturated links

`TestHeartbeatsAndSmallMessagesPassSaturatedLinks` ran in virtual time with fixed radio seeds, but had three sources of chance:

1. The runtime orders the timers of one instant at random, and with `-race` also the goroutines. A `sequencer` now runs the
   packets, flushes and timers of all transports in a fixed order.
2. QUIC handshakes have their own goroutines and random numbers. The test installs the sessions instead. Every second one
   starts with the round-trip time of a full queue, so that a bad first measurement stays covered.
3. Ack timestamps were rounded to milliseconds from the real time at which the process started. We missed this at first: `-count 4` gave
   four equal results, and only a second binary gave others. The origin is now a whole millisecond.

The links, loads, durations and limits are unchanged. Fourteen processes, two of them with `-race`, printed the same results.
A fixed window of 512 KiB fails the same five of seven cases in the old and the new test, and bulk data before small messages
fails both. Other tests of the package still have the first two sources.

## As a user

On five nodes, a named producer stored 100 messages and ended without closing. It then published fewer, as many and more other messages,
repeated its input, and appended. That ran through Python (`publish`, `publish_all`, `enqueue`), Go and the CLI with one and four
partitions, and the mismatches and appends also through JSON. Every confirmed message was stored once, and all other calls got `PRODUCER_MISMATCH`.

23. **A lagging Go consumer received whole windows of one partition.** With 10,000 small results in each of four partitions, its first 3,000
    came from two, and those of `furrow consume` from one. Python and JSON got 750 from each. `Receive` now serves the partitions
    round-robin, and the Go consumer got 733 to 773 from each.

# Ninth check: tests changed after `59f5e55`

A model that wrote none of these changes read each changed test, checker rule and meter, and planted a defect where the reading left a doubt.

| Change | Judgement |
| --- | --- |
| `TestClaimIsRepeated…`, formerly `TestTentativeFence…` | **It checked nothing.** A claim needs all three witnesses, and the test hid it from one. All of `replog` passed without `DiscardEnded`, and that planted defect had been deleted. The claim now completes and all three witnesses lose it. The defect is back, and fails with `no-loss`. |
| Other scenarios of `replog`: unchanged | **They covered only protocol version 1**, because their assignments do not enable claims. `TestAllScenariosPassWithClaims` repeats them with claims. One failed there by its own filter, which dropped the bid that a replacement of witnesses now needs. With claims it lifts the filter, after its check of safety. |
| `TestClaimantCommitsOnlyAfter…` and the `assignment` invariant, deleted | They contradict the commit on a claim. `one-writer`, `no-loss` and the order of tokens cover what they protected. |
| `requireRecovery` | As strict without claims. With them, recovery may take 16 s instead of 10. |
| `TestStandbysOfANodeCatchUpInTurn` | **Weaker**: standbys on any node counted. All but one must now be hot on the added node. |
| `testMetrics` | **Weaker**: series for each task would have passed. The number of series without a pipeline label must again be constant. |
| `TestSubmissionOutcome` | **Had lost** refusals by nodes that still report a quorum, and so the bound on their retries. Two cases restore them. |
| `TestCheckUpdateRefuses…` | Rescaling is now allowed. **Had lost the changed input**, so `CheckUpdate` could have skipped `CheckRewiring`. Restored. |
| `TestQueryRateIsIndependent…` | **Weaker**: five idle minutes instead of an hour. One case has the hour again. |
| `runner/failover_test.go` | Stricter: 75 ms instead of 150, and no delivery from the verdict on. Task code may run from the verdict, by design. |
| Tokens in the checker and both failover meters | As strict. Only an output above the lost instance's highest token ends an outage early, and a restart with a grown token is a violation. |
| Spooled messages in `checker/flow.go` and `runScenario` | Unchanged without a spool. Only unacknowledged messages of a disk in the fault log may be missing, and a node that returns must report them. |
| `checkThreeCopies` skips runs with a stale standby | Like the other rollbacks. Only the new standby trials have that fault. |
| Gray faults, `TestLargeStepsDrain…`, `trial_test.go` | Stricter: more faults, seeds and required counts. |
| `TestMemoryLimitFollowsLiveHeap`, `TestRepairLeavesAFullFollower…`, `TestNoticesReachDependents…`, `TestFailedPrecondition…`, `TestDecodeChecksInvariants`, dashboard, query | As strict: they follow changed constants or features. |
| `TestWitnessFenceStops…`, `TestReplacedOwnerCannotCommit…`: unchanged | **Since 07329e4 both passed with their planted defects.** They dropped only the rejections of a fenced follower. It now stays while it answers probes, so it blocked the commit instead of the witnesses. They now silence it, and assert that it was replaced. |
| `replog`'s random faults: unchanged | **Weaker for the same reason.** Without the witness fence, 4 of 40 seeds failed before 07329e4, and none after it. A round that drops rejections now also drops their senders' probe replies: 2 fail, and 10 instead of 5 with claims. 120 seeds of each pass without the defect. |
| Other replaced entries of `test/defects` | Each plants the same defect in moved code. With the fixes above, all 48 are caught. |

Reading diffs could not have found the loss in the tests of the witness fence, because a change of the product caused it. `make defects` did.

# Event time, windows and expiry

An independent model tester read this code, and used it through the CLI, Python and a Go subprocess, on real nodes and in the simulator.

| Finding | Shown by | Now |
| --- | --- | --- |
| **Loss.** A node of `bbb3013` acknowledged a new client's message, and dropped its event time and headers. An upgraded node already refused it. | `publish`, with and without `--spool` | The Go and Python clients refuse it until the node announces protocol 4. The rolling upgrade tests both. |
| **Wrong windows.** A source that emits from timers counted as idle, so its fastest partition closed the others' windows. | 83 of 200 messages were late | Its timers are a producer. |
| **Wrong windows.** Imported messages started no wait for producers. | A producer that started 7 s after the resume was late, with an `idle_timeout` of 12 s | They start one. |
| **Hang.** A node with continuous input never reported. If its keys selected other partitions, or its per-node code emitted nothing, it held all windows for `max_absence`, as a "silent node". | No window in a minute, from 5 messages a second with two partitions, and at 33 with a filter | It [reports its oldest event time](event-time.md#a-node-that-is-never-empty). |
| An event time such as `1.777896E9` was refused, although JSON allows that notation. | `--event-time-field` | Accepted. |
| **Hang.** Disks that fill during an absence. | The simulator | [Open](event-time.md#disks-that-fill-during-an-absence), as HANG-110. |

**Without a finding.**

- Two runs of all four operators in Python, on six nodes, with a client, a spool and a per-node filter, and times around 1970 and around the present. Each had two kills, a node stopped for 12 s, a pause, two rescales
  and an update. All 3,736 and 3,726 results equaled an offline computation, in order, without a dead letter.
- Event times of 0, -1.5 and both bounds; headers with control characters, at the limit, and 700 of them; payloads of 2 and 17 MiB. Each passed a producer, a spool, two per-node stages and both kinds of dead letters unchanged.
- Malformed times, headers and window keys; empty and longest keys; a window of 300,000 messages; a window that an update adds; a `ttl` across a pause, a reboot of the spool and a rescale.
- Expiry and range reads across a rescale. In the simulator: a source that is rescaled during an absence, a pause of a minute, and a window with a backlog of three minutes.

Connectors and batch functions were only read, apart from the drone survey's test. No dead letter was published again.

# Producer tokens, large payloads in Python, and failover

An independent model tester checked these changes after `d988ee97`. The host was busy, so no time is reported.

| Subject | Method | Result |
| --- | --- | --- |
| Names bound to tokens | Real nodes. A token was replaced and revoked while a spool held its messages out of range, across a rescale, failovers, restarts and a rolling upgrade from `bbb3013`. | Each accepted message arrived once, and each refusal named both tokens. An upgraded node's spool binds names before protocol 4. An admin's run binds a free name even without a message. |
| Roles | Every unary procedure with three roles and three invalid tokens, and `ReadPayload` with a foreign and a revoked one. | As the manual says. |
| Python, 20 to 100 MiB | In mid-payload, up and down: SIGKILL and SIGSTOP of the gateway and the owner, a restart of the fleet, a rescale. Also a spool's restart, and a changed, truncated or deleted file. | Each payload was intact, once and in order. After a changed file the producer cannot continue, but its error advised a `flush`; it now says what to do. |
| WAL files | 146 deletions on all of three nodes in 25 s under load, then SIGKILL. | All 971 messages, in order. |
| Artifacts | A task changed a shared file's mode and wrote to it, as root and as another user. | The other pipeline was unaffected. |
| Restored timers | Reading, then the simulator. | **A duplicate,** [now fixed](../bugs/per-node-restored-timers.md#timers-that-a-restored-timer-sets). Old state is an inherent limit. |
| Restart of a fleet | Nine real nodes, killed six times under load. Up to two stayed absent. | All tasks resumed, and all 11,068 messages arrived once, in the order of their keys. |
| Failover | Reading; 30 to 280 new seeds of each of the simulator's trials, 150 of `replog`'s two, seven generated scenarios, and the 12 planted defects of takeovers. | No broken promise. The testbed [could omit a sample](changed-tests.md#failover-meshes-and-the-fixes-of-losses-after-d988ee97). |

Only read: the replacement of slow voters, the relay's candidates, the decoding of snapshots, the client's shared probe, WRONG-36, and per-node state after a forced recovery.

# Large messages, priorities and expiry together

An independent model tester wrote `TestPromisesHoldWithLargeMessagesPrioritiesAndExpiry` in `test/audit`. Five nodes and the clients have their own network namespaces, on links of 100 Mbit/s.
Three pipelines each have two producers, a spool, payloads of up to 17 MiB, and a stage with a `ttl` of 2 s beside one without. Two of the sources have that `ttl` too, and two are stateful.
An update sets a random priority about every second. CI runs four faults. With `FURROW_AUDIT_SEEDS=1` there are 17: kills, pauses, disconnections, and wiped, damaged and rolled back disks. The spool's disk stays intact.

Each result must have its published bytes, arrive once and in order, and continue its key's count. The messages that end at a task must equal its expired count. Each of them must have been at least 2 s old
at its acknowledgement, and when the next message of its path became a result. Nothing checks that an old message is skipped, because an age is a lower bound.

| Code | Seeds | Messages | Large results | Violations |
| --- | --- | --- | --- | --- |
| Before `86d407b49`; each fault twice, also moves | 2, 3, 4 | 105,869 | 311 | One [changed payload](../bugs/overtaken-range-of-a-large-payload.md), on seed 3 |
| After it | 3, 5, 7, 8 | 118,501 | 371 | None |
| After it; more large messages, and only the faults that had reproduced the bug | 11 | 26,527 | 125 | None. The runs of this build discarded 15 overtaken ranges. |

Seed 2 also missed the audit's minimum of accepted moves, so this test now has no moves; a move waits for a large message. An early run of seed 5 ended with an error of the test.

**Wrong answer, by reading.** An export under load could have the timers from before the steps of a final snapshot, beside the state from after them. It then lacked timers, or had canceled ones.
It is fixed (`TestExportHasTheTimersThatTheStepsOfAFinalSnapshotSet`).

**Without a finding.**

- Final snapshots with timers, failing messages, nondeterministic payloads, updates, states on both sides of the hot standby's threshold, and protocol 3: 40 seeds of
  `TestFinalSnapshotsKeepTimersAndFailuresAcrossUpdatesAndFailovers`, with about 2,300 such snapshots. Rescales and subprocess tasks were not run with them.
- By reading only: a change of priority moves a flow to another lane, which reorders it once; logs and deliveries are safe under reordering. Each priority keeps its share in the scheduler and the inbox.
  A lazy ack only delays a retransmission. A follower delivers only the index and epoch that the owner names, and the owner names only committed messages.
- The rolling upgrade passed, in one run.

The [changed tests](changed-tests.md#final-snapshots-acks-and-large-messages-after-d988ee97) have their own verdicts.

# Reading one key, and the views of latency

An independent model tester read this code, and used it on five real nodes. No read was wrong.

- **`state get`.** Each step stored and emitted a random token, so a value that never committed differs from its result. Five Python clients, each bound to one node, made 5,288 reads during 6,615 steps of 20 kB. The faults were two kills and
  two stops of an owner, three rescales, a move, and twice a kill of all three replicas after the followers had been stopped. Each read equaled a result, had its entries from one step, and was no older than any earlier result or read.
  Partitions ran in the simulator (`TestReadsOfAKeyNeverGoBackAcrossPartitions`). Expired entries, keys with NUL, escapes and 4,096 bytes, and all four roles behaved as documented. No compaction was forced or observed, and Go's API ran only through the CLI.
- **Latency.** With a handler of 30 ms behind a replicated stage, a spool and a per-node stage, the lag of `pipeline top`, `pipeline list` and Python was the backlog divided by the rate. `top` continued across the owner's kill.
  One screenshot of the dashboard had the right stages, spools and failover.

| Finding | Now |
| --- | --- |
| Each row of `pipeline top` wrapped in a terminal of 80 columns. | Two columns are omitted below 100. Checked in tmux, without a test. |
| A name of 4,097 bytes was refused as having 4,098. | Fixed. |
| `Fetch` transferred 26 times the bytes of small results. | [Fixed for one partition](small-messages.md). |
| When a node with 19,000 spooled messages was killed, its pipeline went from `late` to `healthy`. | Unchanged. The manual says that a node out of range does not count. |
