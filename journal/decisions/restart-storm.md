# Recoveries on overloaded voters after a power cut

`TestSlowFleetKeepsItsTasksAfterAPowerCut` restarts 45 nodes that need 3 ms of CPU time for each message. Tasks moved on 5 of 18 seeds,
and the test was eased to 1.5 ms, at which it could not fail. It uses 3 ms again, and adds seed 3, which moved 71 tasks. No rule of EPaxos has changed, only when a voter acts.

## Where the time went

A restarted voter recovers 16 skipped indexes before it proposes the Reconfigure. With 15 voters, that takes 16 x 70 messages, or 3.4 s of its CPU: the roofline of this phase.
It took 7 s in a usual run, and up to about 40 s.

| Cause | Change |
| --- | --- |
| The voters proposed one probe apart, which is less than those 3.4 s. Each added 16 recoveries, and aborted those of the others. | A voter waits while another one's are in progress, unless that one's transport is silent. Its rank counts the voters that have answered any probe. |
| The others kept probing the busy voter, and repeated each probe to those that had answered. | A waiting voter omits up to 16 probes in a row. A probe is repeated only to the silent. |
| Voters recovered the joins and assignments of live coordinators after inquiries of about a second. In 245 of 251 cases on three seeds, the recovering voter was itself behind. | A voter that is behind waits up to 16 timeouts while the owner's transport acknowledges and its incarnation lasts. It repeats the inquiry at doubling intervals, which reveals a later failure. |
| The busy voter retransmitted requests whose replies were in its queue. | While short of CPU, it uses one in four retransmissions. |
| It got 14 inquiries about each of its 16 recoveries. | Each four concurrent recoveries of a ballot add a round to the unit of the inquiry delay. |
| A node that stalled for over 1.2 s was suspected or declared failed. | For 20 s after its own restart, a decider that is behind announces nothing before 3 s. |

## Results

All are simulated. The fleet of 45 nodes, seeds 1 to 18:

| | Seeds with moved tasks | Recoveries | Until all tasks run, s |
| --- | --- | --- | --- |
| Before | 5 | 36 to 1,095 | 23 to 85 |
| Waiting for the other voter, and for a busy owner | 1 | 16 to 108 | 24 to 50 |
| All changes to EPaxos | 2 | 16 to 35 | 26 to 38 |
| With the detector's change | 0 | 16 to 35 | 26 to 38 |

Seeds 19 to 42, which guided no change, moved no task either, and took 28 to 45 s.

15 voters alone, five seeds: seconds until most are in the next epoch, by the CPU time of a message.

| | 1 ms | 2 ms | 3 ms | 5 ms |
| --- | --- | --- | --- | --- |
| Before | 14 to 21 | over 60 | over 60 | over 60 |
| After | 1.7 | 7.4 | 10 to 12 | 16 to 21 |
| With the rank from the last probe alone | 1.7 | 7.6 | 10 to 11 | 20 to 24 |
| That, with all retransmissions | 2.3 | 9 to 11 | 17 to 18 | 41 to 50 |
| That, with undelayed inquiries instead | 2.3 | 8 to 9 | 10 to 12 | 27 to 30 |

Raising the maximum retransmission interval with the queue delay changed nothing, and was dropped.

The cost: if the reconfiguring voter of an idle cluster fails, the others resume after 1.4 s instead of 1.05 s. That was 3 s before they checked its transport.

## What remains

- From 2 ms, a second or third of 15 voters alone still begins to reconfigure, and the busiest may miss the probe and be left out of the next configuration.
- One message for all 16 skipped indexes would remove most of the roofline, but changes the protocol.
- Nothing was run with real processes, or with more than 45 nodes.
