# Journal

`decisions/` has one file for each design decision: the problem, every option with its numbers, and the wrong guesses. [`bugs/`](bugs) has one for each
bug, named by its id where it has one. [Open leads](open-leads.md) are suspicions that nobody has reproduced or refuted. An entry describes the code of its time.

## Scarce radios and CPUs

- [Draining a backlog on full links](decisions/backlog-drain.md)
- [Fewer bytes on saturated links](decisions/saturated-links.md)
- [Clients on narrow, fading and reordering radios](decisions/client-scarcity.md)
- [The control plane on scarce CPUs and stalling disks](decisions/control-plane-scarcity.md)
- [A fleet that is short of CPU](decisions/cpu-overload.md)
- [Degraded nodes](decisions/degraded-nodes.md)
- [Logs, deliveries and gateways when the radio, the CPU or the disk is scarce](decisions/log-scarcity.md)
- [Emulating a mesh of shared cells](decisions/mesh-emulation.md)
- [Overload: backpressure by lag](decisions/overload.md)
- [When few nodes inherit all tasks of a class](decisions/overloaded-survivors.md)
- [Packets and bytes per message](decisions/packets-per-message.md)
- [Packets per node](decisions/packets-per-node.md)
- [The radio is the bottleneck, one node at a time](decisions/radio-load.md)
- [Where the time goes when radio, CPU or disk is scarce](decisions/scarcity-time-breakdown.md)
- [Voters that sustained their own overload](decisions/slow-voters.md)
- [Recoveries on overloaded voters after a power cut](decisions/restart-storm.md)
- [One time scale, and learning the length of fades](decisions/time-scale.md)
- [A transport that sends less when its link is full](decisions/transport-scarcity.md)

## Network

- [How a client leaves a failed node](decisions/client-failover.md)
- [Packet size on paths with a small MTU](decisions/path-mtu.md)
- [Relaying, and tasks after a forced recovery](decisions/relay-and-salvage.md)
- [Priorities, and fair shares of a link](decisions/priorities.md)
- [Congestion control on a lossy radio](decisions/transport-congestion-control.md)
- [Datagrams beside QUIC](decisions/transport-datagrams.md)
- [All node traffic in sealed packets](decisions/transport-sealed-packets.md)

## Failover and the replicated log

- [Random placement against copysets](decisions/copysets.md)
- [Correlated witnesses](decisions/correlated-witnesses.md)
- [Delivery between tasks](decisions/delivery.md)
- [Disk marks: resuming after a power loss without all replicas](decisions/disk-marks.md)
- [Failover time](decisions/failover-time.md)
- [The tail of the failover time](decisions/failover-tail.md)
- [Failure detection](decisions/failure-detection.md)
- [Delivery from a follower](decisions/follower-delivery.md)
- [Hot standbys](decisions/hot-standby.md)
- [Local verdicts as the usual path](decisions/local-verdicts.md)
- [Prepared takeover](decisions/prepared-takeover.md)
- [One recovery budget per receiver](decisions/recovery-budget.md)
- [Replicated log: disk limits](decisions/replicated-log-disk-limits.md)
- [Replicated log: quorums with restarted and lost nodes](decisions/replicated-log-quorums.md)
- [Replicated log: storage by content, and failover in two rounds](decisions/replicated-log-storage-and-failover.md)
- [A spare follower](decisions/spare-follower.md)
- [Replacing a reader before its verdict](decisions/anticipated-replacement.md)
- [Taking over a task](decisions/task-takeover.md)

## Consensus, membership and placement

- [Dissemination of the control state](decisions/control-dissemination.md)
- [Nodes that start together, and bursts of submissions](decisions/cluster-formation.md)
- [The control plane at 2,000 to 10,000 nodes](decisions/control-plane-scale.md)
- [Quorum loss, bootstrap and forced recovery](decisions/control-quorum-loss.md)
- [Control state: conflict keys, deduplication and memory](decisions/control-state.md)
- [EPaxos with and without the fast path](decisions/epaxos-fast-path.md)
- [EPaxos: the fast quorum and the number of fsyncs](decisions/epaxos-fast-quorum.md)
- [EPaxos: timeouts, catch-up and the barrier](decisions/epaxos-liveness.md)
- [EPaxos: what the simulation found](decisions/epaxos-simulation.md)
- [When a drained node may be switched off](decisions/node-drain.md)
- [Changed addresses and copied nodes](decisions/node-identity.md)
- [Only the last release shares a cluster with this one](decisions/old-releases.md)
- [Placement](decisions/placement.md)
- [Placement by distance](decisions/locality.md)
- [Full cells](decisions/full-cells.md)
- [Placement by headroom](decisions/headroom.md)
- [Agreeing on a protocol version](decisions/protocol-version.md)
- [Resuming on a bare majority after a shutdown](decisions/resuming-on-a-majority.md)
- [Who schedules, and when](decisions/scheduling.md)
- [Two rollbacks in a cluster of three or four nodes](decisions/three-voters.md)

## Tasks and pipelines

- [Code distribution](decisions/artifacts.md)
- [Sources, sinks, commit callbacks and retries](decisions/connectors.md)
- [Secrets](decisions/secrets.md)
- [Batches for inference](decisions/batches.md)
- [Keyed state](decisions/keyed-state.md)
- [Event time, windows and expiry](decisions/event-time.md)
- [Large messages](decisions/large-messages.md)
- [Small messages through each client](decisions/small-messages.md)
- [Large steps](decisions/large-steps.md)
- [Live changes](decisions/live-changes.md)
- [Per-node stages](decisions/per-node-stages.md)
- [Producer runs and pipeline ids](decisions/producer-runs.md)
- [Replay across updates](decisions/replay-across-updates.md)
- [Replays that reach another state](decisions/replay-verification.md)
- [Splitting the runner](decisions/runner-split.md)
- [Spooling on the vehicle's node](decisions/spool.md)
- [Start checks, retries and state files](decisions/state-transfer.md)
- [Steps and checkpoints in one log](decisions/step-log-and-checkpoints.md)
- [Subprocess tasks](decisions/subprocess-tasks.md)
- [The clock of durable timers](decisions/timer-clock.md)
- [A timer that sets itself shares a checksum](decisions/timer-series.md)

## Disk, CPU and memory

- [WAL commits without a goroutine](decisions/asynchronous-commits.md)
- [Fewer bytes and fsyncs on the flash](decisions/flash-writes.md)
- [CPU per message](decisions/cpu-per-message.md)
- [Disk admission: one rule, and reservations](decisions/disk-admission.md)
- [Torn pages and damaged records](decisions/disk-damage.md)
- [One event loop per node, behind one platform interface](decisions/event-loop.md)
- [CPU of an idle node](decisions/idle-cpu.md)
- [The transport on the event loop, and one processor](decisions/reactor.md)
- [The count of limits and tuning constants](decisions/message-path-constants.md)
- [A node's memory](decisions/node-memory.md)
- [Publish throughput on loopback](decisions/publish-throughput.md)
- [The memory of the WAL's index](decisions/wal-index-memory.md)
- [A WAL of our own, not Pebble](decisions/wal.md)

## Operation and security

- [Defaults that lost data or let someone in](decisions/access-defaults.md)
- [A dashboard that a radio fleet can afford](decisions/dashboard.md)
- [One definition of health](decisions/pipeline-health.md)
- [ARM under emulation](decisions/arm-emulation.md)
- [Where latency goes, and reading one key](decisions/where-latency-goes.md)
- [Revoking API tokens](decisions/token-revocation.md)
- [The operations that users wait for](decisions/user-operations.md)
- [Users' text in files, terminals and status](decisions/user-text.md)

## Tests and measurements

- [The baseline](decisions/baseline.md)
- [Tests that were changed, or that failed now and then](decisions/changed-tests.md)
- [Artifacts as chunk trees](decisions/chunk-trees.md)
- [Failures and duration of `make test`](decisions/continuous-integration.md)
- [Design review](decisions/design-review.md)
- [Earlier measurements](decisions/earlier-measurements.md)
- [Fault scenarios after the fixes of protocol 3](decisions/fault-scenarios.md)
- [Independent check of the promises](decisions/independent-check.md)
- [Load experiments in the simulator](decisions/load-experiments.md)
- [The node's own transport in the simulator](decisions/simulated-transport.md)
- [Why the 600-node runs use several machines](decisions/many-machines.md)
- [Where the time goes at full size](decisions/full-size.md)
- [Comparing with Flink, JetStream and Restate](decisions/peer-comparison.md)
- [Emulating the radio inside each process](decisions/radio-emulator.md)
- [When a link of a mesh fails](decisions/route-failures.md)
- [What the testbed's scenarios found](decisions/testbed-findings.md)
- [A testbed whose record can be trusted](decisions/testbed.md)
- [Whole-node simulation](decisions/whole-node-simulation.md)
