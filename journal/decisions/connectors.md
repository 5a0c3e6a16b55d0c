# Sources, sinks, commit callbacks and retries

## Problem

In a trial of a crop survey on `bbb3013`, about 140 of 176 lines were glue. An MQTT subscriber inside a task lost 104 of 3,000 messages, because no task could learn
of its commit. An outage of 40 s left a PostgreSQL task `failed` until an operator resumed it.

## Where connectors run

| Option | Outcome |
| --- | --- |
| Bridge programs that publish and consume | Not built. Nothing would deploy, supervise or fail over them. |
| A source feeds a stage as a producer | Not built. It needs a second supervisor, and one path each for the gateway and the spool. |
| **Backends of the executor, with two small operators** | Chosen. Secrets, updates, rescales and per-node tasks needed no code for them. A source is a keyed task whose steps have no input, so its record of what it has read commits with its outputs. |

The binary grew from 43.8 to 46.3 MB, with only `pgconn` of pgx and only the core of paho. An idle node's RSS grew by about 1.2 MB to 32.5 MB, all of it mapped code; its anonymous
memory stayed at 7.2 MB (three alternating runs of three nodes). Start-up allocates 44 kB more.

A sink reports no handler time. The sizer aims at batches of 10 ms, so a database that is 50 ms away would get one row per round trip. The first version then had no
limit at all, and a batch that a slow link could not carry within the timeout would have failed for ever. The sink now divides its batch by eight after half the timeout.

## Callbacks and retries

A callback runs at most once. To run it at least once, it would have to be data in the log, and that is what an output to a sink is. The node names the committed steps, rather than
a high-water mark, because a full disk can discard steps of an instance that continues. An update waits for pending callbacks.

A retry is not logged. A stateless or keyed instance keeps running, with its model and connections. A stateful one restarts, because the step may have changed its state.

## PostgreSQL

| Option | Outcome |
| --- | --- |
| A table of positions, written with the rows | Not built. After a rescale, one sender's messages reach several tasks out of order, and a paused owner of the old task needs a fence across tasks. |
| A table of ids beside the user's | Not built. It grows, and pruning is safe only with that fence. |
| Two-phase commit | Not built. It is off by default, and a lost owner would leave locks. |
| **A unique column of ids, and `ON CONFLICT DO NOTHING`** | Chosen. It has no state. The price is that column and its index, so views and tables that are partitioned by time need a trigger. |

Each statement commits by itself, with all rows in one JSON parameter. An explicit transaction, or a pipeline of statements, would let a paused owner hold index locks for which its successor waits.
The sink reads the catalog for each batch: one more round trip, and no cache that an `ALTER TABLE` could outdate. A refused batch is halved until the rows at fault are found.

`pgconn` has no way to ignore the environment, so the sink overrides every setting. `PGSERVICE` can be replaced only by another service, which a pipe provides.

## MQTT

Only MQTT 5 has a property for the id, and lets a client raise the broker's window of 20 messages. paho's manual acknowledgements go out from a timer and search all pending
messages for each, and its pinger ends a connection whose reply waits behind a backlog. Both are replaced through its interfaces.

A former owner that still reaches the broker would take the session back after each disconnection. A source therefore connects only after its followers have confirmed the ownership.

| Duplicates after a lost acknowledgement | Outcome |
| --- | --- |
| Accept them | Not chosen: up to 4,096 with each failover or lost connection. |
| QoS 2 | Not built. It applies only if every publisher uses it. |
| Drop a `DUP` whose packet id and content were logged | Unsafe. A broker that reuses the lowest free id, and a sensor that repeats a value, would lose a message. |
| The same, after evidence that the broker counts through all ids | Built in c7f6b6b9. It could [lose a message](../bugs/mqtt-reused-packet-id.md). |
| **The same, up to a message whose acknowledgement is withheld** | Chosen. It logs 10 bytes a message, and needs no assumption on the numbering. |

## Directories

The source scans, because notifications miss network file systems and the time without a node. A file's version includes its ctime and inode, and a changed version with the same content is no new
file; FAT changes both at each mount. Entries of missing files are kept, so that a card can be removed and inserted. A read lease tells whether a writer has the file open.

## Rates

`BenchmarkConnectorRate`, 200,000 messages of 65 bytes. Three nodes, the server and the client shared three cores of a machine with a load of 40 to 100.

| Messages a second | First four runs | Last three runs |
| --- | --- | --- |
| MQTT source | 16,094; 15,689; 15,728; **9,970** | 16,346; 19,639; 19,835 |
| PostgreSQL sink | 48,053 to 53,375 | 51,967 to 54,869 |
| MQTT sink | 18,236 to 19,919 | 18,052 to 20,670 |
| HTTP sink | 4,754 to 5,699 | 5,733 to 6,812 |

Between them, the benchmark's publisher began to send each packet with one write. It and the MQTT sink have mosquitto's window of 20 messages, which is probably the limit of both; that was not traced.

## Not built

Upserts, concurrent HTTP requests within a task, MQTT 3.1.1, `sslmode=verify-ca`, and a check of the server at submission.
