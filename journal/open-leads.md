# Leads that nobody has reproduced or refuted

The README lists the open bugs. These suspicions come from reading, by model testers and developers, unless stated. Each class is ordered worst first.

## Loss or wrong answer

- After a forced recovery had undone a completed rescale (HANG-85), a deleted task restarted from an empty log and repeated acknowledged
  results (one simulated run). Its replicas had returned without entries. A deleted source was not tried.
- After a forced recovery, a consumer that sends no epoch may skip results: if another run of its name has subscribed meanwhile, or if a
  repeated rescale inherits it. `Acknowledge` checks only the highest cursor of each task (LOSS-43).
- If a pipeline is recreated while a vehicle is away, and its disk is then lost, nothing may report that (LOSS-29). Conversely, a disk record
  may outlive its pipeline or a drain, so that a routine wipe reports a loss.
- Two concurrent bootstraps in one directory may leave `bootstrap.json` empty (WRONG-12).
- A program of subprocess protocol 3 that numbers its replies, instead of copying the step's number, has WRONG-25.
- Missed counts were too low in 2 of 12 random histories of changes, before the second fix of WRONG-36. One is unexplained, and may be the checker's fault.

Fixes that are left to try: atomic batches in the log (WRONG-4), a request flag for appending producers (WRONG-11), and refusing fenced nodes of earlier releases (LOSS-17).

## Hang

- A fleet on a saturated host still [recovers slowly](fault-scenarios.md).
- At 500 kbit/s and 400 ms, one message of 2 MB took 210 s and two moves. An owner whose downlink an upload overloads reports packet loss,
  which the limit of two moves does not cover (HANG-69). An import of 1.2 MB took 237 s, and health then advises more disk.
- 64 consumer streams on such a link reconnect often. In the simulated radio, followers were still replaced at 8 and 20 KiB/s.
- After the round trip jumped from 10 ms to 2.5 s, `Fetch` failed with `INSUFFICIENT_REPLICAS` for 30 s (one run).
- On a loaded host, delivery took 21 to 25 s after a restart of all nodes but two (seven runs), and a drain on nearly full disks over 60 s.
- After a CPU limit on the whole fleet, [23 nodes were degraded](fault-scenarios.md) for disk lag. A rescale during a failover is refused with the final code `INVALID_SPEC`.
- A restarted instance forgets the batch size that did not fit, so alternating small and large outputs pause for 10 s each time (HANG-77).
- A download sends one probe for each stall, and waits 60 s if that is dropped too (HANG-80).
- While releases are mixed, a task that no node can run stays under-replicated, so the wait before the next zone does not end (one run).
- `node revoke X --address X` took effect, but ended with `OUTCOME_UNKNOWN` (one run).
- `Fetch` limits its senders per task group, so many final stages with large results may overload a node.
- Matching the records of threads can take quadratic time.

## Security

- Without a token, each connection can fill its receive window of 8 MiB. Authenticated streams have no shared budget.
- The authority has no name constraints, and the list of revoked nodes is unsigned. Either change needs the offline key or the hosts in advance.

## Tests

- `TestRandomWorkloadsDrainFullDisks` fails on seed 36 of 60; CI runs six. Keyed state must grow there while other pipelines hold the headroom,
  which is documented to wait.
- `TestRollingUpgradeKeepsKeyedStateTimersAndSpools` timed out once, at a load average of 70 on 8 cores.
- The tests of LOSS-32 need a kernel with `NETLINK_SOCK_DIAG`.
- The simulator's restart check misses a restart after a ballot increase. A resumed `furrow dev` takes no port leases.
- [Untraced reports](changed-tests.md): P1 in `quorum_loss` with seeds 311 to 314, `TestAllFaultsOnTwoWorkers`, and audit seeds 7 and 12.
- No tester has run anything against the fixes of SECURITY-3, 8 and 9, LOSS-45, WRONG-20's JSON form and WRONG-39, HANG-48, 61, 79, 81, 84 and 87,
  and OTHER-27 to 29. The repairs of the latest finds were rerun only with their own scripts.

## Reproducers that need an adaptation

| Bug | Adaptation | Reason |
| --- | --- | --- |
| LOSS-1, the import | Pause the restored pipeline before counting its outputs. | Faster partitions can fill `--count`. |
| LOSS-22 | Accept `DATA_UNAVAILABLE` from the deletion, and then require all messages. | The fix is that refusal. |
| HANG-38 | Delete with `--force`. | The same. |

An independent model checker found each as strict as its original, and failing on `005bf5f`.
