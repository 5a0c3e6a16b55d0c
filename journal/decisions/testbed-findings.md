# What the testbed's scenarios found

Runs marked *third* used a copy of the scenario with 20 nodes, a third of the load and shorter times, on a shared 8-core
host. Runs marked *full* used the scenario file on a machine of its own. Several fixes landed together, so a gain is
attributed to one of them only where a test isolates it.

## Bugs in Furrow

### 1. Full disks never drained

Found by `small_disks` (third, 16 MiB disks): 160 of 165 tasks were still blocked two minutes after the consumers had
resumed, the last stages "until its next checkpoint". Checkpoints stopped at 95% of a disk, and four things could fill it
that far: the second term of the quota, a fixed reserve of 128 KiB for each consuming task, repairs, and checkpoints that
a blocked task took only to release its upstream log.

Fix: each kind of write stops well below the checkpoints; the reserve is proportional to the free space; a task beyond its
reserve takes only checkpoints that let its own log be trimmed; and each log's checkpoints stop at a different level, so
that concurrent ones cannot all stop halfway. The WAL's capacity rose from 65% to 75% of its files, which keeps the level
at which logs stop about where it was, and it no longer counts reclaimable garbage against the capacity.
`TestFullDisksDrainWithManyCheckpointsAndRepairs` deadlocks without the fix.

### 2. Followers were replaced and taken back in turn

Found by `small_disks` (third): about 3,400 changes of replica sets in 160 s, and 772 MB of repair beside 1,135 MB of
appends. A log left a full follower for one that was nearly as full, and placement moved it back. `quorum_loss` showed the
same cycle, every 5 s, with a congested follower, which misses the timeout but answers probes.

Fix: a planned change needs a disk that stays below 50%, and a node that has not timed out for 10 s. Logs under disk
pressure no longer report their rate, which had kept the rebalancer moving about one task a second.

### 3. A backlog queued for longer than the follower timeout

Found by `quorum_loss`: delivery resumed 22 s (third) and 29 s (full, two seeds) after the power's return. A task checked
its window of 256 KiB and then appended a batch of up to 1 MiB of inputs, which a stateful source logs twice. Seven such
logs on a node queue over 10 s of its radio. Producers also sent their whole 8 MiB window again on each new stream.

Fix: a batch fits the free window; the logs of a node share 512 KiB; a producer's stream has a window that follows the
commit rate. Windows under contention are proportional to each log's usual rate, because backlogs are.

### 4. A power cut moved every task

After a restart of the fleet, every task went to its standby, so every log needed a repair while the backlog drained. A
restarted owner now keeps its task if most of the task's witnesses have restarted too.

### 5. Congestion windows stayed minimal on long paths

Found by `degraded_radio` (full): failover p99 of 25 s and 55 s, and one seed missed the delivery deadline. In a third, one
pipeline delivered 128 KiB every 5 s on an idle network, which is four packets a round trip. A session took its first
minimum round-trip time from quic-go, which reports 100 ms until it has a sample. On a path of 150 ms, the rest looked like
a queue. At 40 ms the first sample replaces the value, so no other scenario showed it. Fix: ignore that default.

Wrong guess: that the low minimum came from subtracting the uplink's queue when a path starts. A unit test shows that this
can happen, and it is fixed too, but printing the estimate in the failing test gave exactly 100 ms.

### 6. A full downlink stopped the uplink

Found while reproducing bug 5 in virtual time. A node with four inbound and four outbound flows on the degraded radio
received 18.4 Mbit/s and sent 1.9: acknowledgements queued behind the inbound data, and the window took that for its own
queue. Acknowledgements now carry a timestamp of 2 bytes, which separates the directions: 15.7 and 15.2 Mbit/s.

Discounting all of the reverse delay failed an existing test: after a path grew from 40 to 85 ms, the window shrank too
slowly ever to be recognized as minimal. So up to 25 ms of reverse delay still count, where the forward delay is as long.
The cost on the 40 ms radio with both directions full is a p99 heartbeat delay of 128 ms instead of 86 ms. QUIC's
acknowledgements have no timestamp, so client connections count half of the delay.

### 7. Rebalancing discarded started standbys

Found by `heavy_tasks` (third): a failover of 19.9 s, not listed as a lost standby, whose instance had started half a
second before the fault. A move first makes its target the standby. Stages with `standby: true` now move only after 10
minutes without a change of membership.

### 8. An acknowledged message was on no disk

An optimization committed a small state instead of the published input. Every run with 4 KiB messages then failed the
sampled check of P1. It was reverted.

### 9. Large checkpoints caused moves

`heavy_tasks` (full) met its failover target, with a p99 of 1,149 ms, but its latency p99 was 21 s, and a later run's logs show 45
planned moves of the 20 tasks with a large state. A checkpoint of
6 MiB in a measurement of 10 s looks like 600 KiB/s, so the rebalancer moves the tasks that are slowest to move. A
measurement now lasts 10 s for each MiB that the log retains, and under churn an unmeasured task stays.

### 10. Catch-up on full disks was too slow

`small_disks` (full, after fixes 1 to 4, without weighted windows) drained 600 to 750 messages a second, and needs about
1,250. The busiest masts sent at the full 20 Mbit/s, and their appends were about 5.5 times their results instead of 3:
every log had the same quota, so the last stage checkpointed 256 KiB after about 150 KiB of inputs. Repairs and results
sent to a gateway without a replica took another fifth. The masts' traffic ranged from 168 to 531 MB, after the rebalancer
had moved tasks throughout the stall.

Changes: a backlog stops 6 MiB earlier, and that space goes to each log's working set, which follows its own and its
consumers' checkpoint intervals; a log leaves a follower only if that disk is much fuller than its own; and a rate that
collapses is reported only after 10 minutes. Together, in a third with a stall of 55 s, the masts' appends were 3.2 times
their results, and 250 to 370 messages a second drained, which at full size is still short of the need. An earlier run of
that copy, on an overloaded host and before the last change below, missed the deadline; its logs were not examined.

The regression test of bug 1 failed twice on the way. Working sets of up to half of the free space deadlocked, so they get
a quarter. And once logs stayed on full followers, one disk stopped at 98%: the different checkpoint levels had not been
enough, and the replacement of followers had hidden that. A follower that takes no checkpoint is now replaced by any node
below 82%.

### 11. False verdicts cascaded after a power cut

With fixes 1 to 7, `quorum_loss` (full) still resumed delivery 27 to 56 s after the power's return, against a target of
15 s. The 8-core host was at 100% for 10 to 30 s while 60 nodes restarted, which caused 4 to 27 false failovers in a run. In the
seed that was traced, one task had six owners in 4 s, and the slowest pipelines all had their source on one drone, whose
full uplink then made it replace working followers every 5 s.

Changes, whose gain has not been measured: for 20 s after its own restart, a voter waits at least 1.2 s before a verdict on a node that has sent heartbeats;
and an owner whose own link is congested waits four times as long for a follower that answers.

### 12. Repairs stalled on long links

`degraded_radio` seed 108 lost two logs to three disk losses, because a repair took 25 s. The repair window now grows with the
round trip, a repair gets priority after 3 s, and an incomplete follower is kept (`6d07ed2`). The seed then passed. Producers also
start with a window of 48 KiB (`7edbad4`): seven windows of 256 KiB had overflowed one drone's queue. Neither was measured alone.

### 13. Quiet pipelines took the link from busy ones

In `small_disks` seed 200, the busiest pipeline drained at 18 messages a second, below its usual 27. Quiet logs recorded their
catch-up rate as their load, which enlarged their windows. Logs with a backlog now divide the node's window by their usual
rates, and do not record the catch-up (`d65de02`).

| Seed 200 | Before | After |
| --- | --- | --- |
| Unacknowledged messages of the busiest pipeline at the deadline | 7,860 | 4,270 |
| Results, of 239,000 | 226,472 | 227,174 |

We expected this to pass the scenario. It changed the shares, and hardly the total. It may also cost some catch-up time on
`field_peak` ([one pair of runs](failover-time.md#every-full-run): 2,976 to 3,259 ms).

### 14. Repairs waited for a disk with ample space

`small_disks` seed 504 lost acknowledged messages. Three disks of one log were destroyed within 21 s, while nearly all disks
were filling. The task reported `data_unavailable`, but 21 s is two repair times, so the run counts as a violation. The logs show
new followers that stayed for 9 and 15 s without completing their copy. By the code, a follower above 82% refuses a repair,
and was replaced only by a node below 50%, of which one candidate was probed each second. The disk levels were not recorded;
`TestRepairLeavesAFullFollowerForAnyDiskOnWhichItFits` reproduces that stall.

Fix: such a follower is replaced by any node on which the copy fits, and candidates are probed without a pause.

### 15. An idle log never counted its own copy

Simulator seed 618009, one of 100,000. The new owner's replica held closed entries that its first fsync had not covered, and
it repeated the fsync only for missing entries of the tail. With no further append, the log stayed under-replicated. No data was
at risk, because the old holders were not released. Adoption now fsyncs whatever the replica has gained.

## Open

- `small_disks` still missed its deadline by 4-7% of the results after these fixes, and on one 8-core host two of eight seeds
  collapsed into false failovers. [Draining a backlog](backlog-drain.md) has the causes and what made it pass.
- `quorum_loss` seed 105 missed its deadline by 543 results on one host, which was at 100% for 50 s after the restart. Eleven runs
  with other seeds on three workers passed.
- `degraded_radio` misses its failover target. Most slow samples are tasks with 256 KiB of state, while three to five of the
  twelve masts are absent.
- Repair is still slow while nearly all disks are full. In two runs of `small_disks` after fix 14, its p99 was 11 and 15 s, and its
  maximum 106 and 129 s. Those maxima were not traced.
- After fix 14, seed 504 first missed its deadline by 19,000 results, with no task unavailable. Its VM reported 2,085 s of stolen
  CPU time beside 5,154 s of its own. On two new VMs the seed drained in 173 s. Seeds 505 to 509 took 160 to 187 s.
- `quorum_loss` resumed delivery in 9.7 to 15.1 s on three workers before [backlogs were weighted](backlog-drain.md), and in 9.5 to
  35 s on two busier ones afterwards. Hosts and weights were not separated. Starting the weights after 10 s instead of 3 s was
  worse: 12 to 42 s against 9.5 to 18 s, on four seeds.

## Audit of the testbed

| Finding | Change |
| --- | --- |
| A loss beyond the promises was reported as a violation. | It is excused if the fault log shows it and the cluster gave an explicit error. The repair time is fixed at 10 s, so that a repair that never ends excuses nothing. |
| A run passed although the control plane had not recovered, as long as all tasks ran. | A submission must be accepted after the faults, and every node must be a member. |
| The coordinator had no test, and `all_faults` would have passed with faults that do nothing. | Tests of each selector, each action's conditions and each return, and `three_nodes`, in which clients must see each outage. |
| Generated seed 5 failed because the deadline fell 1.2 s after a planned move, and statuses are sampled once a second. | A task that ran just before the deadline and runs again within 5 s of that report is not unrecovered, if it runs in a new, planned epoch. The first form lacked that condition, and so also excused stalls and failovers. Messages keep the strict deadline. |
| With four testbeds on one machine, three nodes in 40 runs found their port taken. The cause is unknown. | Client sockets take only ports that no node can have, nodes use ports below 16,000, and a node retries for 2 s. |
| A `disk_limit` below 16 MiB failed only when nodes started. | `validate` reports it. |

The definitions of the figures were read against their code, and none subtracts anything. Two choices are generous, and
both are visible in `failover_details`: a failover is left out if the quorum is lost at any time before its first output,
however long it had taken by then; and a move is a false failover only if its proposer does not report it as planned.
