# Leads that nobody has reproduced or refuted

[Known issues](../docs/known-issues.md) lists the open bugs. These suspicions come from reading, by model testers and developers, unless stated. Each class is ordered worst first.

## Loss or wrong answer

- On a starved host, one run of `field_half` on `005bf5f` [reported P1](decisions/fault-scenarios.md#the-last-code) for a step that ran again. Its logs are gone, so it can be neither traced nor refuted. All messages arrived.
  By reading, the checker gives this report for a correct history too: epoch 117 is a claim, a claimant runs steps before it has won, and an owner that outbids it keeps its instance.
  The checker ranks that instance by its first epoch, and so takes the starved claimant for the newest. If the report recurs, look for `ballot raised` in the log of the former owner.
- A window awaits a silent topic of an MQTT source only for `idle_timeout`, so the messages of a vehicle that publishes through a broker after an absence are late.
- After a rollback of a per-node disk, releasing the held output of a new timer can still end the hold of a restored one, which then uploads duplicates: after 16,384 timer records without a release, or in a later per-node stage.

## Hang

- `priorities` missed its delivery deadline for bulk messages with seed 2, by 7 s, and with seed 1001, by 0.7 s at 28% of steal time. On real processes, bulk carries only about 300 messages a second, probably because a late CPU is taken for a queue.
- With seed 1003, `scarce_cpu` had two unavailable tasks and a latency of up to 36 s. It is not traced.
- On a starved host, `frames_16mib` [delivered no frame for up to 110 s](decisions/large-messages.md#measurements). Planned moves no longer interrupt the transfers, but false failovers do; it was not run again.
  On one core, one failover of `frames_4mib` took 16 s without any such event, and is not traced.
- After a restart of 1,000 nodes, the voters needed 10 to 22 s to hear each other. [Two changes](decisions/reactor.md#after-a-restart-of-a-large-fleet) address that, but were not run at that size.
- In the simulator, all of `degraded_radio` without churn has a latency p99 of about 30 s, and needs over 30 s to drain; a third of it has 8 s. The cause is not traced.
- With 1,000 nodes on 500 machines (`6afe2e6e`), single pipelines stalled throughout a one-way partition of 50 nodes, each of which got its verdict. Three such partitions of 5 in 60 simulated nodes stalled none.
- After a restart of all nodes, [several overloaded voters can still reconfigure at once](decisions/restart-storm.md#what-remains).
- With 2,000 nodes, a power loss of 180 [stalled consensus for 10 s](decisions/failover-tail.md#the-second-run-with-2000-nodes), and tasks that had lost their standby too waited for it. The three fixes were not run at that size.
- With long fades, an optional replacement of witnesses waits 40 s or more, and again after a move. That probably [failed one random trial](decisions/failover-tail.md#the-second-run-with-2000-nodes).
- A failover during a planned move [can take over 2 s](decisions/failover-tail.md#what-remains) in the simulator.
- With another random stream, `TestStandbyIsColdWhileItsTaskHasABacklog` timed out before the standby was hot again, and a subscription in
  `TestConsumerThatFirstSubscribesDuringAReplacementIsToldOnce` never opened. Both came from one unpublished version of the placement's sampling, and are not traced.
- Removing a per-node stage holds its backlog even in range, 21 of 21,891 messages in one run. Renaming an MQTT source without `client_id` leaves the broker's backlog in the old session.
- On a node that has rebooted out of range, no role can read why its per-node sink waits.
- A full node evicts no complete artifact that is unused. On disks of 128 MiB, the fourth model of 16 or 20 MiB within ten minutes was refused, even after the deletion of
  its predecessors' pipelines. The error advises a higher `disk-limit`, and not to wait.
- Placement ignores the artifacts of other stages. A task that does not fit beside them must fail to start before it moves, and tries only eight nodes.
- If a spool has evicted a finished producer's name while a task still has its position, a new run of that name starts at 1, and may be held without any fault of the disk.
- `TestFullHopsOfAMeshAreReportedAndDegradeNoNode` failed with 6 of 24 values of `-seed-offset` at `ed997641`. Behind a full backhaul link, a pipeline may send in bursts that use under half
  of it, and the link is still reported as full. The cause is not traced.
- A fleet on a saturated host still [recovers slowly](decisions/fault-scenarios.md).
- At 500 kbit/s and 400 ms, one message of 2 MB takes [twice its limit](decisions/large-messages.md#500-kbits). An import of 1.2 MB took 237 s, and health then advises more disk.
- At 500 kbit/s, with a fade of 1 to 3 s among five nodes every 6 s, 42 messages were still waiting over 180 s after a rescale, without new input. They arrived once the fades
  had stopped (one run; the host's disk filled at its end). Three degradations and 53 changes of replicas suggest [OTHER-38](bugs/other-38-own-load-degrades-a-node.md), which has been fixed since.
- At 500 kbit/s, the CLI sends 1.9 to 3.7 times the bytes of one message of 0.3 to 1 MB; `bbb3013` sent 2.5 times. The cause is not traced. Without the moves of OTHER-38, the Go client sent about 1.5 times.
- With a round trip of 1.2 s, no submission of the testbed is accepted at its first attempt, as with `bbb3013`. Delivery, failover and a drain work.
- With a round trip of 240 ms and 2% loss, the simulator's random trials need over 90 s for their backlog on about one seed in eight, and over 5 minutes on one of 200.
- 64 consumer streams on a link of 500 kbit/s reconnect often. In the simulated radio, followers were still replaced at 8 and 20 KiB/s.
- After the round trip jumped from 10 ms to 2.5 s, `Fetch` failed with `INSUFFICIENT_REPLICAS` for 30 s (one run).
- On a loaded host, delivery took 21 to 25 s after a restart of all nodes but two (ten runs), and a drain on nearly full disks over 60 s.
- After a CPU limit on the whole fleet, [23 nodes were degraded](decisions/fault-scenarios.md) for disk lag.
- A Python call whose NAT mapping is lost within 1.5 s of its upload may wait out its allowance for replication (HANG-88). Without a quorum, a Python
  publish of 600 KiB at 1 Mbit/s took 47 s, and repeated its upload twice. A Python spool batch of heavily escaped keys and 16 MiB may exceed the request limit.
- `publish --spool` to a remote node needs its first batch spooled within `--timeout`, even while it uploads (HANG-86). The start of an import does not
  extend that timeout either; one into 1,024 partitions timed out twice on a loaded host.
- Large messages [miss their target](decisions/large-messages.md#what-remains) for a failover that shares a link with another frame. Keyed timers on a full disk ran at about 250 steps a second.
- During a replacement of the whole fleet on small disks, a log of 27 MB stayed under-replicated for over 90 s, and its status gave no reason (one run).
- A `pipeline resume` may still stop a task that waits for an undone change, while its code starts, it is unplaced, or its owner does not answer (HANG-93).
- A `consume` without `--follow` may get `NOT_FOUND` after it has read results, if a first response arrives after the deletion of all its tasks (LOSS-48).
- `state export` is refused for a task that another update has stopped after a forced recovery, although its log is intact (HANG-93).
- After a fault of a spool's disk, discarding held spools instead of releasing them kept raising loss reports, also for later producer names.
- If most voters have empty disks, `cluster status` says that it waits for them, and does not advise a recovery.
- A download sends one probe for each stall, and waits 60 s if that is dropped too (HANG-80).
- While releases are mixed, a task that no node can run stays under-replicated, so the wait before the next zone does not end (one run).
- `Fetch` limits its senders per task group, so many final stages with large results may overload a node.
- Matching the records of threads can take quadratic time.
- The new owner of a window or a join lists all waiting entries before its first step. Its failover time with millions of them was not measured.
- Watermarks count in a task's backlog, and a stage with `checkpoint: every_step` before a window may take a snapshot for each.
- If an owner fails while a planned move is being prepared, the move's target takes over without the log, in 2.2 to 2.5 s, although the displaced standby is [ready](decisions/saturated-links.md#the-cost-in-failover-time).

## Security

- The fix of SECURITY-4 has little margin: 24 concurrent JSON messages of 16 MiB take a node to 320 to 500 MiB. It exceeded the reproducer's limit of 512 MiB in 1 of 16 runs at `aff2f1fb`, and in 2 of 16 at `d988ee97`.
- Without a token, each connection can fill its receive window of 8 MiB. Authenticated streams have no shared budget.
- The authority has no name constraints, and the list of revoked nodes is unsigned. Either change needs the offline key or the hosts in advance.

## Tests

- No checksum covers a large payload between two tasks, or up to a consumer. So a defect in the offsets of its ranges is silent, as [this one](bugs/overtaken-range-of-a-large-payload.md) was, which the simulator's trials missed.
- By reading, the checker can report P3 for a correct history: a replaced source keeps taking final snapshots, and its successor fixes the same step numbers without a checkpoint.
- `TestLargeMessagesUnderRandomFaults` requires a fault at a delivered range, of which 150 seeds had 12. About one in ten sets of 30 seeds has none, so an unrelated change can fail it.
- `TestRandomLossAndFadesDoNotLimitTheRate` passes with its seed, but with only 18 of 40 seeds on `d988ee97`. On the degraded radio, loss and fades do often give a path a rate limit.
- `TestRandomWorkloadsDrainFullDisks` fails on seed 36 of 60; CI runs six. Keyed state must grow there while other pipelines hold the headroom,
  which is documented to wait.
- The tests of LOSS-32 need a kernel with `NETLINK_SOCK_DIAG`. Its [fix for macOS](bugs/loss-32-unread-socket.md#macos) was compiled, but has never run.
- The simulator's restart check misses a restart after a ballot increase. A resumed `furrow dev` takes no port leases.
- [Untraced reports](decisions/changed-tests.md): P1 in `quorum_loss` with seeds 311 to 314, `TestAllFaultsOnTwoWorkers`, and audit seeds 7 and 12.
- `TestBatchesUnderRandomFaults` fails on 4 of 4,000 seeds, all with disks of 4 MiB; CI's seeds pass. Seed 131337 shows OTHER-22. On seeds 121113, 131139 and 131398,
  a keyed task with large values advances so slowly that the pipeline recovers after 115 to 210 s instead of 60. Nothing is lost; the slowness is not traced. With protocol 4, only seed 131398 of these four fails; the 4,000 were not run again.
- No tester has run anything against the fixes of SECURITY-3, 8 and 9, LOSS-45, WRONG-39, HANG-48, 61, 79, 81 and 84, and OTHER-27 to 29.
  The last changes of HANG-93 and OTHER-33 were run only with the scripts that showed their bugs.

## Reproducers that need an adaptation

| Bug | Adaptation | Reason |
| --- | --- | --- |
| LOSS-1, the import | Pause the restored pipeline before counting its outputs. | Faster partitions can fill `--count`. |
| LOSS-22 | Accept `DATA_UNAVAILABLE` from the deletion, and then require all messages. | The fix is that refusal. |
| HANG-38 | Delete with `--force`. | The same. |

An independent model checker found each as strict as its original, and failing on `005bf5f`.

Two more need one since `bbb3013`; only their author, an independent model tester, has run them. WRONG-25's program speaks subprocess protocol 1, which is refused, so it sends its
surplus result in protocol 4 instead. OTHER-7's rolling upgrade starts from `bbb3013`. Both pass.
