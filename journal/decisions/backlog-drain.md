# Draining a backlog on full links

## Problem

`small_disks` stalls all consumers for 330 s. About 223,000 messages must then arrive in 190 s, and only 93-96% of all
results did, on every seed. The cluster drained 1,170 messages a second at first, and half of that at the end.

## Roofline

A message of 4 KiB costs 80 kB of uplink over its four stages: 25 on a drone, 35 on tractors and 20 on a mast. If all 60
links were used evenly, they would carry 1,870 messages a second. But the 15 drones carry 1,500 and the 12 masts 1,470, and
the busiest of them has up to 1.35 times the mean load. An earlier estimate of 1,800 for them had left out headers and repairs.

## Steps

Each row adds to the one above. Each figure is one run on two 8-core workers. A run passes if it drains within 190 s.

| Change | Seed 8 | Other seeds |
| --- | --- | --- |
| Start | 9,669 results missing | 10,081 and 13,905 missing |
| A follower forwards the writes of a busy owner | 6,182 missing | |
| Batches of 32 KiB; a new estimate of each log's usual rate | 1,085 missing | |
| A busy log may have the node's whole window, and a larger working set | 1,747 missing | 707 missing |
| Followers report the backlogs on their downlinks | 1,126 missing | |
| The weight of a backlog is the square of its usual rate | 618 missing | 1,257 missing |
| Two errors in the window corrected | drained in 176 s | 163 s |
| The same with linear weights; not kept | 186 s | |
| A share of the disk for each log's rate | 1,921 missing, from the estimate described below | |
| A fall of the rate by half counts as a stall | 162 s | 161 and 164 s |
| The same on one 8-core host, at 96-100% CPU | 177 s | 169 s |

**Forwarding.** An owner sent each entry twice while the tractors' uplinks were half idle. It now sends once when its node has
96 KiB more uncommitted than a follower's, and that follower passes the write on. A forwarder sends no more than it receives,
so forwarding alone cannot fill its uplink. A permanent chain was not built: it adds a hop to every commit and every failover.
The first version gained little in its unit test, because a whole window travelled as one network message, and the forwarder
started only when that was complete. Hence the smaller batches. The drain rate rose to about 1,450 a second, where the drones'
downlinks are full.

**Shares.** From then on the total was enough, and the order was wrong. Quiet pipelines caught up after 70 s, and the busiest then
ran alone, at the 100 to 200 messages a second of its own links. A trace of each log's window, rate and quota showed four causes:

| Cause | Evidence | Fix |
| --- | --- | --- |
| The recorded rates were wrong. A first report moved only two thirds of the way, and one checkpoint tripled a quiet log's rate. | The busiest last stage had 3.6 times the load of the quietest, instead of 10. | The owner keeps a running mean, and spreads checkpoints over the steps. It leaves out a stall until the deficit is made up. |
| The transport shares a follower's downlink equally among senders, whatever their logs. | The busiest source committed after 1 s although its own uplink was half idle. | The window is the log's share on the most contended of its three links. |
| On a full link, a whole window commits at once. That counted as the rate of 100 ms, which is added to the window. | A share of 8 KiB gave a window of 64. | The rate is averaged over 1 s. |
| A batch was limited by its inputs, and a stateful source logs inputs and outputs. | 104 KiB were uncommitted in that window. | The limit is divided by the last batch's ratio. |

## Wrong guesses

- That the miss was one of bandwidth. Forwarding gave 24% more, and the run still failed.
- That steeper weights would help by themselves. The last two causes hid any weight, which also explains why the first
  [weighted windows](testbed-findings.md#13-quiet-pipelines-took-the-link-from-busy-ones) had changed so little. We should have traced a window before tuning one.
- That a fall to a quarter separates a stall from a lower demand. In one run, the busiest source came out of the stall with a
  usual rate of 50 KiB/s instead of 220, and with a share to match. A lasting fall is now recognized only after 10 minutes.

## Left

The margin is usually 10-15% on unsaturated hosts, and was 2% for one later seed. On filling disks, about 90% of the third stage's bytes have no replica on their consumer,
so they cross the radio a third time. Not tried: a longer checkpoint interval during a catch-up, which would save about 4%.

While the consumers are stalled, a repair can wait for minutes: seeds 505 to 509 had a p99 of 13 to 69 s, and maxima of 41 to 176 s. In a
trace of seed 508, all four repairs older than 10 s had a new owner that lacked closed entries, on a disk at 82-83%. Copies pass through the
owner, which accepts none above 82%. A higher level was rejected: from 85%, the tasks that would free the disk lose their reserve. Passing
entries on without storing them would work, and is not built.
