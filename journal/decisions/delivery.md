# Delivery between tasks

## Problem

Either end of an edge can move, any message can be lost, and most of 5,000 tasks carry about five messages a second. At
that rate, one acknowledgement for each delivery would double the message count.

## Decisions

**The consumer holds the position; the owner never resends.** A consumer that sees a missing delivery, or a new epoch,
subscribes again after its last message. Loss, failover of either side, replay and prefetch are then one code path.

**Probes instead of acknowledgements.** The next delivery exposes a lost one, so only the last delivery of a burst needs
a check. The owner probes after one idle second, or at once when the network reports dropped messages. Credit and release
travel together, when half the window is used or a checkpoint commits.

**References.** A subscriber that is a replica of the log is sent an index and an epoch.

Measured in the simulator (`TestEdgeSendsReferencesAndIsSilentWhenIdle`: 200 payloads of 4,000 bytes, five a second, both
directions of one edge, without replication and transport headers):

| Variant | Messages | Bytes |
| --- | --- | --- |
| Payloads | 203 | 810,997 |
| References | 203 | 8,013 |
| The next idle minute | 0 | 0 |

**Gateways poll instead of resending.** After a timeout a gateway asks whether the owner holds its oldest request. Resending
would add payload bytes exactly when the task or the link is overloaded.

**Answers from the log wait for an empty record.** An owner that has been replaced without noticing has a short log, and
would report a false `PRODUCER_MISMATCH`, a false `DATA_UNAVAILABLE` or an old cursor. It cannot commit, so such answers
follow the commit of an empty record. Successful publishes do not pay for this.

**Positions include the creating epoch.** A sequence number alone cannot show that a log which lost committed entries
has since written others. The owner verifies each subscriber's last entry before it sends or trims anything.

## Trim and backpressure

A partition that received one message and never reaches its checkpoint interval would retain its upstream's whole log.
From 2 MiB, or under disk pressure, the owner tells such consumers how much they retain, and each compares that with the
size of its own checkpoint.

A full disk can stop a consumer that alone could free it. So a consuming task whose log holds less than 128 KiB beyond its
checkpoint may exceed its quota. `TestFullDisksBlockThePublisherAndDrain` (4 MiB disks, 200 kB of state) also passes
without this rule, because the log's own quota favors small logs. The rule remains for a checkpoint that is larger than
that quota; no test shows that case.
