# Packets and bytes per message

## Problem

Channel accesses limit a mesh, and small messages cost 6 to 20 times their size on the radio. This continues [Packets per node](packets-per-node.md).

## Census

A temporary patch counted each packet by its first content, at `d988ee97`, with real processes. Figures are per node and second, with the clients'.
The *mesh* is three cells of `mesh_quarter` at 1.5 times its load, without faults: 12.3 inputs, and cells that are 71 to 74% busy. A train of packets is one access.

| Mesh | Packets | Accesses | Roofline, accesses |
| --- | --- | --- | --- |
| Writes to followers | 430 | 103 | 103 |
| Their replies | 88 | 88 | 88 |
| Payloads to tasks that are no followers | 59 | 17 | 17 |
| References | 36 | 36 | 36 |
| Only an ack | 93 | 93 | 0 |
| Heartbeats | 40 | 40 | 40 |
| Consensus and polls; redundant copies | 26; 11 | 26; 11 | 0 |
| API: servers, clients, and QUIC's acks | 77, 55, 50 | Not counted | One for each request and each delivery |
| All, with the rare kinds | 1,021 | | |

The bare acks followed replies (26), writes (17), payloads (12), duplicates and requests (12), and references (11).

| `narrowband`, seed 12 | Packets | `small_messages`, seed 1 | kB |
| --- | --- | --- | --- |
| Writes and replies | 19.1 | Writes to two followers | 324 |
| API | 21.3 | One copy of them: steps, with 79 B of overhead each | 69 |
| Only an ack; probes | 12.5; 7.8 | One copy: the source's records | 42 |
| Heartbeats; the detector's other messages | 7.2; 7.7 | One copy: checkpoints | 24 |
| Consensus; its entries | 7.7; 4.0 | API | 57 |
| Witnesses; disk marks | 5.7; 4.6 | Payloads to other nodes; replies | 35; 24 |
| All, with the rare kinds | 117 | All, with the rare kinds | 500 |

On `narrowband`, about 18 packets come from the pipeline that the testbed submits and deletes each second. On `small_messages` the amplification was 5.95, and the roofline is about 2.

## What each change gains alone

These are single runs on a shared host, unless a number of seeds is given.

| Change | Where | Before → after |
| --- | --- | --- |
| The sender states how long an ack may wait: 25, 75 or 225 ms | Simulated mesh | 542 → 462 accesses; cell 70 → 63% busy; latency p50 / p99 266 / 526 → 260 / 532 ms |
| The same | 24 simulated field nodes, five seeds | 467 → 421 accesses; mean of the slowest failovers **726 → 762 ms** |
| The same | `narrowband`, seed 12 | 117 → 110 packets; amplification 18.8 → 17.8 |
| A stateful first stage logs its snapshot instead of its inputs while that is smaller | `flash_wear` for 20 s | Amplification 3.53 → 3.15; 233 → 206 MB written |
| A Go producer sends small, steady messages once per round trip | `small_messages` for 15 s | Amplification 6.06 → 5.72; 981 → 916 packets; latency 736 / 1,194 → 744 / 1,112 ms |
| A submission asks four voters first; broadcasts, deferred acks and probes follow a long time scale | `narrowband`, seed 12 | Entries 3.9 → 2.5 packets, probes 5.8 → 4.9, survey 2.5 → 1.7. The total stayed at 110, with a shorter learned timeout. |
| The frame headers of a large API message share its first packet | 100 exchanges of 4 KiB in a unit test | 632 → 527 packets |
| Trains to one peer are up to 30 ms apart while the cell has a queue | Two simulated cells at load 2.7, two seeds | Latency 425 / 4,475 → 293 / 634 ms, and 372 / 1,514 → 314 / 842 |
| The same | Load 2.9 | 944 / 11,769 → 578 / 1,999 ms |
| Disk marks share an fsync within 50 ms | | Not measured alone |

The simulator's clients use the transport, so it overstates the first gain. Its runs also predate the exceptions: acks are prompt for urgent messages and 400 ms after them,
for realtime flows, for repetitions, above 5% loss, and when a window may fill.

## Result

`d988ee97` and `71c63eeb` ran alternately on one VM with 32 cores, on tmpfs. **The later commit also has other work on logs, failover and the transport.** Several scenarios ran at once on
separate cores. The host withheld CPU time, most of all in the second round, and more from the earlier commit, which ran beside `759ac599`. So times favor the later commit.

| `narrowband`, seeds 21 to 32: median (range) | `759ac599` | `d988ee97` | `71c63eeb` | Target; seeds that meet it |
| --- | --- | --- | --- | --- |
| Amplification | 18.9 (16.8 to 20.5) | 20.2 (15.9 to 21.8) | **18.1** (15.5 to 20.4) | 18; 6 |
| Packets | 109 (102 to 121) | 113 (105 to 129) | **109** (98 to 123) | 100; 2 |
| Latency p99, s | 8.9 (5.5 to 13.7) | 11.6 (5.3 to 14.2) | **8.9** (5.7 to 11.9) | 7; 3 |
| Failover p99, s | 8.0 (3.9 to 13.0) | 8.3 (4.6 to 15.8) | **7.0** (4.4 to 11.4) | 6; 5 |

| Seeds 21, 22, 23 | `d988ee97` | `71c63eeb` | Target |
| --- | --- | --- | --- |
| `small_messages`: amplification | 6.08, 5.92, 5.81 | **5.56, 5.45, 5.50** | 4 |
| `flash_wear` with `--realistic-runtime`: kB written | 933, 857, 899 | **806, 771, 780** | 750 |
| The same: CPU, s | 56, 77, 54 | 47, 77, 44 | |
| `field_small` for 80 s with `--realistic-runtime`: packets | 848, 715, 861 | 755, 651, 772 | |
| The same: amplification | 4.03, 4.14, 4.01 | 3.57, 3.64, 3.49 | |
| The same: CPU, s | 432, 350, 395 | 382, 359, 364 | |

**All of these targets are missed.** No run broke a promise. With seed 22, both runs of `field_small` were starved.

## The tail of `narrowband`

Its latency p99 seemed to have regressed after `759ac599`. Three simultaneous pairs did not show that: 6.2, 7.6 and 5.8 s against 6.5, 5.6 and 7.1 at `d988ee97`. Of the twelve pairs above,
`d988ee97` was slower in nine, and seeds differ by more than the commits. So a regression is possible, and **no cause was found**. The slow failovers had a successor on a link of 250 kbit/s,
a fade, or a burst of repairs and witness replacements after the loss of the zone. With ten times the bandwidth, the simulator's latency p99 only fell from 5.4 to 4.4 s, so fades set most of it.

## Failures and options that were not kept

| Option | Result |
| --- | --- |
| One ack delay of 50 ms | 494 accesses instead of 462 |
| Trains at most 60 or 15 ms apart | At load 2.7, 311 / 805 ms against 282 / 561 with 30 ms. At load 3, 15 ms gave 821 / 3,976 against 522 / 4,387. |
| Spacing trains also when half the window is in use | With a full backhaul link, one seed used 32% of the link instead of 77%, and tripled its latency. Another of the twelve still uses 47% instead of 62%. |
| Followers delay their fsync by 15 to 20 ms | 17 to 31 kB less flash, for 12 to 24 ms of latency |
| A compact encoding of steps, 49 B instead of 79 | Not built. It would save about 3% of `small_messages`. |
| Polls of voters without replies | Not built. It would save an idle node about 14% of its CPU time, and double the time to detect a one-way cut. |
| No keepalives on backup streams | Not built. They detect a double loss. |
| Fewer acks from QUIC | The library fixes their frequency. |

A CPU profile of 20 field nodes is flat: system calls take 18%, and nothing else over 4%.

## What remains

- `small_messages`: checkpoints (59 kB), packet headers (56), the API (55), and payloads to nodes that are no followers (37).
- `flash_wear`, at 802 kB: entries are 553, of which 51 are compaction, and page padding is 152.
- `narrowband`: pace the replacement of witnesses and the first bytes of repairs by the link's rate.
