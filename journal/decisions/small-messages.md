# Small messages through each client

```sh
go test ./test/e2e -run XXX -bench SmallMessages -benchtime 1x
go test ./test/e2e -run XXX -bench 'TaskRate/^(in-process|go-subprocess|python|python-keyed)$' -benchtime 200000x
```

Three nodes and the client share three cores of a busy host (load average 35 to 100 on 32), on ext4. These are single runs of a whole client, with its start. Times varied by
up to 1.6 times on unchanged paths, so only the bytes and the larger ratios count. Messages have 100 bytes.

## The table

| Before / after | Go | CLI | Python | JSON, 2,000 a call | Floor |
| --- | --- | --- | --- | --- | --- |
| Publish one, ms | 18 / 22 | 55 / 56 | 635 / 441 | 18 / 12 | About 1 |
| Spool one, ms | 17 / 14 | 37 / 37 | 497 / 433 | 4 / 6 | About 1 |
| Consume one, ms | 15 / 32 | 57 / 49 | 438 / 419 | 14 / 10 | About 1 |
| Publish 200,000, s | 2.6 / 2.2 | 2.7 / 2.7 | 7.6 / 4.4 | 4.2 / 3.8 | 0.36 |
| Spool 200,000, s | 1.2 / 0.7 | 1.4 / 0.9 | 2.4 / 1.8 | 1.2 / 0.9 | 0.12 |
| Consume 200,000, s | 1.1 / 0.9 | 1.6 / 1.2 | **64.8 / 19.9** | 5.9 / 3.0 | 0.03 |
| The same, MB between nodes | 23 / 23 | 27 / 23 | **589 / 27** | 72 / 23 | 20 |

The floors count only the hardware. An fsync took 0.3 ms, to which a call adds loopback round trips. Writing and syncing three copies of 20 MB took 0.36 s, and one copy is a third of that. The last is the
[copying time of large messages](large-messages.md), scaled. Python adds its own: 90 ms to start with `ssl`, `http.client` and `json`, and 0.3 and 0.2 s to build and to parse the JSON of 200,000 messages.
Most of its time for one message is imports, of which a third are the task library that `import furrow` loads.

| One counting task, 32 bytes, one key | In process | Go subprocess | Python | Python, keyed |
| --- | --- | --- | --- | --- |
| Messages a second, from a Go producer to a Go consumer | 90,000 | 56,000 | 21,800 | 21,700 |
| CPU of the nodes, µs a message | 17 | 18 | 37 | 40 |

## The worst gap: the Python consumer

It was 58 times slower than Go's. The bytes showed why: each `Fetch` subscribes anew, with a credit of 4 KiB for each result that it may return. For 100 results of 100 bytes the owner
sent 2,500, and the gateway discarded all but 100. The next call had them sent again. On a radio, the bytes matter more than the time.

| Option | Verdict |
| --- | --- |
| Size the credit from the results of the previous call | Not built. The credit is divided among the partitions, so one partition of 32 with a backlog would deliver three results in each round trip. |
| Start with a small credit, and raise it | Not built. It adds a round trip to each call with larger results. |
| Name the last needed sequence in the subscription | Chosen. It needs no state and no round trip, and the owner also stops decoding its log there. It applies from protocol 4. |

Python also sent a cursor for each result instead of each partition, and hashed each key in pure Python, even for one partition. Three alternating runs, beside emulated tests, in seconds:

| | Neither | Python's changes alone | The node's alone | Both |
| --- | --- | --- | --- | --- |
| Consume 20,000 | 6.8, 6.6, 8.2 | 6.0, 7.1, 6.6 | 5.2, 5.3, 4.3 | 3.9, 4.5, 5.5 |
| Publish 50,000 | 1.6, 2.0, 2.1 | 1.6, 1.7, 1.6 | 2.2, 2.1, 2.0 | 1.5, 1.5, 1.8 |

That is 1.5 times, against 3.3 in the single long run. These runs include Python's start, and did not control whether the client's node owned the task.

## What remains

The Python consumer is still the worst, at 20 times Go's time. A call of 100 results takes 6.3 ms and its acknowledgement 3.0 ms, in sequence; 2.3 ms of that is Python's CPU. With `max_count` at
100, 1,000 and 10,000 it reads 10,700, 49,000 and 70,000 a second. The default stays, because 1,000 results of 4 KiB would be one response of 4 MB on a radio.

- The owner still reads 256 KiB of its log for each call, which is 22% of the nodes' samples.
- Each partition may send `max_count` results, so a backlog in P partitions is still transferred up to P times, and at most as often as before.
- Keeping the subscription between two calls would remove both.
