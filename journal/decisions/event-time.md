# Event time, windows and expiry

## The problem

A model tester who built a field survey had to write a join of 38 lines and a window of 29 on keyed state, with a watermark, an index and an expiry of its own.
Messages had no event time or headers. And a stage could not skip a command that had become stale in a queue.
[The manual](../../docs/event-time.md) has the rules; this entry has the reasons.

## Decisions

Only the chosen option of each row was built. The others were rejected on paper, and have no numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where do age, event time and headers go? | One opaque field, empty if unused. Logs, deliveries and spools copy it. | A field for each in every record and request: three changes to each path. |
| How is age measured? | Each holder adds its monotonic time, so it is a lower bound. | Calendar clocks: one wrong clock expires everything. Estimated offsets between nodes: a suspended node overstates the age. |
| Where do the operators run? | In the node, once. Each message is a keyed entry named by its event time, and a stateless handler gets the closed window. Failovers, rescales and exports need nothing new. | In each SDK, on event-time timers: the logic twice. An incremental fold: less disk, but user code must merge sessions, and results depend on the order of arrival. |
| When is a key due? | A heap in memory, rebuilt from the names of the entries. | A logged timer for each window: another write for each. |
| Who computes watermarks? | The source, from each producer's messages. | A call for producers: every client and connector must use it correctly. |
| What does an input with nothing to send do? | It sends permits. Each lets the watermark follow the others once, so a vehicle that leaves holds it where it was. | A standing idle marker: a vehicle that left while idle is not awaited. Its calendar clock as a watermark: wrong for recorded data and for a wrong clock. |
| What bounds a wrong clock? | The median clock of up to five nodes, plus a minute. | The owner's clock: the owner may be that vehicle. |

## Rates

The target is half the rate of a keyed counter in the same language. A counter logs one step for each message. A window logs one for each message and one for each window, and reads each message back.
So the roofline is the counter's rate for large windows, and half of it for windows of one message.

`BenchmarkEventTimeRate` runs three nodes, with 200,000 messages of 32 bytes. With 10,000 keys, each window has one message. These are single runs on a shared host: the first on 8 cores (`2f424427`), the second on 3 (`d235dd2c`).
A join is compared with a counter that also has two inputs. The first run timed out before its last rows.

| Messages a second, and share of the counter | First run, 100 keys | 10,000 keys | Second run, 100 keys | 10,000 keys |
| --- | --- | --- | --- | --- |
| Go counter | 31,304 | 40,220 | 48,795 | 36,730 |
| Go tumbling | 0.92 | 0.56 | 0.66 | 0.61 |
| Go session | 0.66 | **0.42** | **0.47** | 0.61 |
| Go counter of two inputs | 40,256 | 33,700 | 38,080 | 28,742 |
| Go join | 0.78 | 0.59 | 0.91 | 0.79 |
| Python counter | 25,525 | 21,547 | 18,893 | 21,117 |
| Python tumbling | 1.22 | 0.96 | 1.43 | 0.73 |
| Python session | 0.98 | 0.80 | 1.16 | 0.73 |
| Python counter of two inputs | 28,279 | | 18,113 | 14,106 |
| Python join | | | 1.16 | 1.30 |

Go sessions miss the target in two of four runs. Python's operators beat its counter with few keys, because storing a message calls no Python.

The Go counter first reached only 7,243 to 7,775 messages a second, which made every ratio look good: its subprocess asked the node for each value. Sending the values with the batch, alone, raised that to 31,304 to 40,220.

| CPU of the owner, for Go sessions of one message | Share |
| --- | --- |
| Appending steps, with the directory of entries | 20% |
| Compaction of the log | 19% |
| Reading the messages of closed windows | 17% |
| All else: replication, the API, the subprocess, garbage collection | 44% |

Nothing was changed after this profile. Compaction could skip its scan while the oldest entries are about to close.

**Memory.** The three nodes had 296 MiB resident after 200,000 closed windows, and 282 MiB after 2,000,000.

**Pipelines without metadata** store and send no further byte, but the aim of no further CPU is missed. In four alternating runs of `BenchmarkTaskRate/in-process`, the cluster took 16.0 to 16.5 µs for a message
before `4fa53d60`, and 17.2 to 17.8 µs with it. The rate fell from 112,000–120,000 to 100,000–108,000 a second. No function gained more than 1.2% of the profile; the larger message structs are the suspected cause.

Later changes have made up for that. In alternating runs of 500,000 messages on a shared host, against `bbb3013` with the same benchmark:

| Messages a second | `bbb3013` | Later code |
| --- | --- | --- |
| `b7af0023`, 8 cores, 4 runs | 157,688 to 183,658, mean 172,092 | 166,197 to 181,289, mean 173,006 |
| `8f4ad510`, 3 cores, 5 runs | 109,442 to 142,802, median 132,881 | 122,676 to 167,393, median 143,402 |

## A node that is never empty

At first a node reported only while it held nothing, and so a busy one never did. Its report now has the lowest event time of the oldest batch of each spool that leads to the task. That bounds its permit,
so the report never allows more than that of an empty node. A report without the bound closes windows ahead of a recorded backlog: `TestBacklogOfAFilterHoldsTheWatermarkAtItsEventTime` then fails.
The time is not treated as a message of the producer, because the node's code may give its outputs other times. Messages without a time count with their age, up to 1.5 s.

## Disks that fill during an absence

None of these remedies for HANG-110 was built.

| Option | Objection |
| --- | --- |
| Close the oldest windows after being blocked for `max_absence` | The vehicle may have returned in time, and be unable to upload. Its windows would be incomplete. |
| Read only the input that holds the watermark | Vehicles share a collector, whose log has the others' messages first. |
| The window tells its sources to refuse producers that are ahead, before its disks are full | It is exact. It needs a path upstream, a refusal for each producer, and a reserve for the logs in between. An MQTT source cannot refuse one topic. |

## Tests

`TestWindowsAndJoinsUnderRandomFaults` compares all four operators with an offline computation, under the simulator's faults and rescales. Seeds 1 to 600 passed before it had stateful stages, and 1 to 150 and 601 to 800 with them.
The drone survey's end-to-end test adds killed owners, a rescale, and a drone that is 72 minutes of event time behind. A real absence of an hour is tested only in the simulator.

## Failures

- The Python client's results gained a `datetime`, which broke programs that pass `_asdict()` to `json.dumps`. An existing test caught it, but only after the commit (`b127b547`).
- An independent model tester suspected three wrong answers, and a test showed each:
  - An expiry of a missing entry deleted a later one. The node now cancels it, as it does for a deleted entry.
  - The timers of a rescaled source held no watermark, because its tasks have an input. They now count as a further upstream task, from the arrival of the moved timers.
  - An import reopened emitted windows. Closed times are now exported as entries, so the file's format is unchanged. They are marked as imported in the log, because the task's own closed time would end the wait for its first producers.
- A task that was blocked by its disk no longer advanced its closed time. So a bulk load that filled the disk within the initial wait for producers stopped for good, however small its windows (`d235dd2c`).
  The random trials had not shown this; reading the conditions of the step loop did.
- That fix uses only watermarks that the task has consumed. If the disks fill while a vehicle is absent, the next one is behind the backlog, and the task needs more space. Closing early instead would make results depend on the size of a disk.
