# Publish throughput on loopback

The goal is twice JetStream's rate of acknowledged 4 KiB messages on three nodes, first estimated as 60,000 a second. One
pipeline meets it with 2.7 times JetStream's rate. Six pipelines miss it with 1.4 times.

## With QUIC streams between nodes

All figures are single runs of 60,000 messages on 8 cores that other work shared, so they only locate the bottleneck.
The cluster rows come from `go test ./test/e2e -run XXX -bench Publish -benchtime 60000x`.

| Path | Messages/s | Load average |
| --- | --- | --- |
| Go client and HTTP/3 into a handler that only acknowledges, one process | 53,900 | 16 |
| Three nodes, one partition; three partitions | 8,470; 8,660 | 2 to 6 |
| The same, on a saturated host | 3,190; 4,070 | 48 |
| Three nodes, one partition, `furrow publish`, with CPU profiling | 10,600 | 4.5 |

In the last run the client used 74 µs of CPU per message, and the nodes about 430: gateway 175, owner 169, other follower
87. That is over five cores, and the goal would need 30. On the gateway, the QUIC connection loops took 31% of the
samples, UDP sends and receives 23%, the event loop 7%, and the API's reading and decoding 5%.

So the cost is per packet, and a payload crosses QUIC four times: client to standby, standby to owner, and owner to both
followers. More partitions do not help. The candidates were:

- Larger packets where the path allows them. Loopback has an MTU of 64 KiB, and these runs used 1,500 bytes.
- Append to the standby by reference, since it has just forwarded the payload. That also saves radio bytes.

## With sealed packets

Runs of 100,000 messages, with a load average of 4 to 10 from other work.

| Change | Messages/s | CPU µs per message, client included |
| --- | --- | --- |
| Sealed packets with segmentation and receive offload; one partition | 22,800; 24,300 | |
| The same, three partitions, on a busier host | 16,700; 20,500 | 310; 275 |
| `GOGC` 400 while collections are under 50 ms apart, alternating with the row above | 23,200; 25,800 | 239; 212 |

Offload replaced larger packets, because it also works on real networks.

The goal would take 13 cores at this cost. It is also at the limit of the disk, which writes 1.4 GB/s: three replicas
write 740 MB/s, and prewriting doubles that while nothing consumes the results and the WAL grows. Of the samples, the client
has over 20%, the event loops 20%, prewriting 12%, receiving from nodes 11% and commits 7%.

## On 32 cores, before and after forwarding

Between `a1515d9` and `1e30a29`, a busy owner's follower began to forward writes, and batches became smaller. Both
changes were made for the radio, so we checked their cost on loopback. The commits alternated on an otherwise idle
machine, each with `compare -run '^throughput' -repeats 1`. No run had an error.

| Pipelines | Commit | Furrow, messages/s in run order | Median | JetStream in the same runs | Ratio of medians |
| --- | --- | --- | --- | --- | --- |
| 1 | `a1515d9` | 24,258; 30,612; 31,572; 31,238 | 30,925 | 19,942; 18,845; 18,319; 18,423 | 1.66 |
| 1 | `1e30a29` | 28,894; 30,790; 31,411; 33,557 | 31,101 | 18,005; 16,976; 20,346; 20,402 | 1.62 |
| 6 | `a1515d9` | 40,179; 49,636; 46,847; 49,025 | 47,936 | 45,785; 45,196; 44,576; 48,770 | 1.05 |
| 6 | `1e30a29` | 40,223; 41,879; 44,029; 45,816 | 42,954 | 46,244; 44,866; 47,381; 46,608 | 0.93 |

The ranges for six pipelines overlap, so a second series on a fresh machine measured only `throughput/6/furrow`:

| Commit | Messages/s in run order | Median | Median CPU s per run |
| --- | --- | --- | --- |
| `a1515d9` | 36,954; 52,778; 49,584; 48,129; 43,388; 45,117 | 46,623 | 63.8 |
| `1e30a29` | 46,022; 46,686; 38,861; 38,669; 41,137; 40,434 | 40,786 | 56.9 |

One pipeline is unchanged. **Six pipelines probably lost 10-13%.** Both medians lie within the range of `a1515d9`, but
only because of the first run on each machine; `1e30a29` was slower in all eight later pairs. CPU time fell with the
rate, which suggests more waiting and no higher cost per message. The cause was not traced, and the changes between the
two commits were not measured separately.

## Three bottlenecks

We profiled on 8 cores, and measured each candidate behind a temporary switch on 32 cores. Rates are medians in thousands
of messages a second. Each series had a fresh machine, and equal runs differed by up to 20%, so gains below 10% are uncertain.

| Series, runs each | Variant | 1 pipeline | 6 pipelines |
| --- | --- | --- | --- |
| 1, three | No change | 35.4 | 48.9 |
| | Only **reuse of the WAL's buffers** | 35.1 | 55.6 |
| | Only **`fallocate` instead of prewriting** | 34.3 | 51.0 |
| | Only receive offload on the API socket | 34.9 | 47.1 |
| | Only no forwarding; only batches of 384 KiB | | 51.1; 50.6 |
| | The first three changes, which are the base of series 2 | 35.4 | 54.9 |
| 2, three | Fewer calls of `QueuedBytes`; large batches; no forwarding | | 50.6; 56.8; 67.3 |
| | Those three together | 33.7 | 70.7 |
| | The same without `fallocate`; without receive offload | | 65.7; 71.3 |
| | The same with zero-copy decoding; also with the transport's flush outside the event loop | | 78.3; 80.0 |
| 3, four | Base of series 2, batches sized by rate, **no forwarding through a saturated node** | 32.0 | |
| | With **request bodies in writes of 64 KiB** | 52.1 | 65.9 |
| | That without receive offload | 52.2 | 71.6 |
| | That with batches of 32 KiB; with no forwarding at all; with fewer calls of `QueuedBytes` | | 68.1; 69.2; 72.7 |
| | That with zero-copy decoding of log batches; of all other messages | | 73.8; 69.2 |
| | That with the flush outside the event loop | 50.6 | |
| 4, six | The four changes in bold, which we kept | | 70.7 |
| | With 512 MiB of garbage instead of 128, which doubles RSS | | 71.2 |
| | With decryption outside the transport's mutex; also with fewer calls that take that mutex | | 72.6; 74.8 |
| | Also with zero-copy decoding, batches sized by rate and the flush outside the event loop | | 88.6 |

1. **One pipeline waited for its client.** The gateway held only 0.6 MiB of the producer's 8 MiB. The HTTP/3 library copies a
   request body 8 KiB at a time, and each write waits for the connection's goroutine.
2. **Six pipelines forwarded for each other.** Each log had about 3.4 MiB uncommitted, so equally loaded nodes differed by
   more than the threshold of 96 KiB. Forwarding probably caused the earlier regression, but disabling it alone gave only
   4%; the large gain needs the WAL changes. We had suspected `setWeight` and the second call of `sendTail`; neither
   was among the profile's expensive functions.
3. **The WAL regrew its buffers** after each small commit, which was 35% of the nodes' allocated bytes. Prewriting took 15% of
   their CPU time. Both changes apply only above 16 MiB/s, so a node on a radio is unaffected.

The result, measured like the previous section, in four runs after one warm-up:

| Pipelines | Commit | Furrow, messages/s in run order | Median | JetStream in the same runs | Ratio of medians |
| --- | --- | --- | --- | --- | --- |
| 1 | `f9dbbc5` | 34,540; 33,438; 32,894; 34,175 | 33,807 | 21,393; 20,558; 19,021; 21,717 | 1.61 |
| 1 | `8331137` | 51,781; 51,473; 50,191; 52,449 | 51,627 | 18,854; 20,260; 19,440; 19,317 | 2.66 |
| 6 | `f9dbbc5` | 46,869; 45,246; 42,210; 46,942 | 46,058 | 44,864; 49,501; 47,295; 47,569 | 0.97 |
| 6 | `8331137` | 67,411; 68,468; 67,839; 72,584 | 68,154 | 43,265; 48,402; 49,387; 48,007 | 1.41 |

With six pipelines, the event loop is now about 97% busy. In series 2 it waited for the transport's mutex for over a quarter of
the time. The last row of series 4 is the next step, at about 1.8 times JetStream. Its prototypes were not kept: zero-copy
decoding lets a retained name keep a whole message in memory, and the transport changes were not tested on the radio.

### Effect on the radio

`field_small` ran with seeds 2, 3 and 4 concurrently on 32 cores. All six runs passed without a false failover.

| Commit | Failover p50, ms | Failover p99, ms | Maximum latency, s | Radio amplification | RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| `97df94c`, before | 681; 688; 680 | 3,129; 1,031; 1,288 | 4.3; 2.1; 3.4 | 4.12; 4.02; 3.99 | 57; 56; 56 |
| `8331137`, after | 690; 673; 672 | 4,163; 1,258; 1,101 | 5.7; 3.2; 12.0 | 4.10; 4.05; 4.01 | 57; 56; 56 |

The medians are unchanged. Three runs cannot show whether the higher tails are noise.

Seed 2 **failed** at `8331137` on 8 cores that other work shared, with a load average of 37: 28 false failovers, 97 MiB of RSS,
and 9 tasks that had not recovered 60 s after the load ended, one of them in `data_unavailable`. CPU starvation is the likely
cause, but we did not trace it or run the earlier commit under that load.

### One decayed sum

The send windows of the client and the log now share `decay.Sum`. The client's exponential decay overestimated by 58% a
log that commits one window a second, which an existing test caught. Both now use the log's linear decay.

## The producer's window on a long path

That change doubled the latency p99 of `degraded_radio`, from 8.8 and 10.3 s to 20 and 19 s. A producer's window was 48 KiB
plus one second of acknowledged bytes. If an acknowledgement takes T > 1 s, that window allows only 48 KiB / (T - 1 s), even on
an idle link. The busiest producer sends about 110 KiB/s, so it falls behind above T = 1.45 s. A gap of 1 s also erased the
sum, just when a backlog had formed. The exponential decay had partly hidden both defects by overestimating. We did not trace T;
the evidence is that every larger window removes the regression.

We reverted each suspect alone from `97b20cf`. Four runs shared 32 cores, with 8 each and data on tmpfs. Mean host CPU was
61-74%, and at most 82%. No run had a violation or a false failover. All had a latency p50 of 3.9 to 4.3 s, and a failover p50 of 2.2 to 2.4 s.

| Variant | Latency p99, s; seeds from 505 upward | Failover p99, s |
| --- | --- | --- |
| Before: `97df94c` with the later detector | 10.2; 16.4; 14.1; 11.7 | 5.2; 4.8; 5.8; 4.5 |
| After: `97b20cf` | 23.0; 22.5; 20.6; 24.6 | 3.9; 4.4; 5.6; 4.1 |
| Without the client's linear decay (`c7eb67a`) | 10.8; 18.6 | 4.8; 4.5 |
| Without the limit on forwarders (`5030aeb`) | 16.0; 19.3 | 4.5; 5.3 |
| Without writes of 64 KiB (`bc74a8d`) | 13.7; 19.7 | 5.8; 4.7 |
| Without `305564d` | 21.5; 23.0 | 4.4; 5.1 |
| Without `1782cb6` and `8331137`, which should not affect this scenario | 14.8; 13.9 | 4.9; 4.7 |
| Three times the sum in the window, on any path | 9.2; 13.2 | 4.2; 4.9 |
| The sum over 1 s, multiplied by the window time | 8.9; 9.2; 8.5; 9.4 | 5.0; 5.2; 6.2; 4.6 |
| **The sum over the window time** | 8.5; 9.5; 9.8; 11.7 | 5.2; 4.7; 5.1; 5.7 |

The row without `1782cb6` suggests that equal builds range from 14 to 25 s, so two runs per revert neither prove `c7eb67a` to be the only cause
nor exclude a small effect of the others. But the last two rows keep all four suspects, and are at or below the old figure with every seed.

The window time is now 16 times the response time that the client already measures for its silence timeout, between 1 and 4 s.
A fixed 3 s would triple the backlog in the cluster on the field radio too. Multiplying the sum was better in three of four seeds, by less than the noise.
We chose the longer sum, because with a multiplier each acknowledged byte releases up to five new ones instead of two.
Neither alternative was run on the field radio. Response times are sampled only when a stream opens or the client discovers a route, so the window time
does not follow a path that degrades under an open stream.

The failover p99 still misses 5 s. Its mean is 5.1 s, as before the regression, and was 4.5 s with it. Throttled producers may
have left more of the links to failovers; four runs cannot show that.

### Cost elsewhere

Seeds 505 to 507 ran in pairs, and none had a violation. `quorum_loss` on 8 cores reached 88-100% CPU, so its times are only a coarse check.

| Figure | `97b20cf` | With the window time |
| --- | --- | --- |
| `BenchmarkPublish`, one partition, thousands of messages/s | 38.9; 41.1; 41.4 | 40.1; 42.2; 45.0 |
| The same, three partitions | 47.6; 43.1; 45.2 | 43.6; 47.8; 48.3 |
| `field_small`: latency p99, ms | 1,125; 1,115; 1,193 | 1,129; 1,092; 1,174 |
| Failover p99, ms | 1,129; 1,040; 1,052 | 1,183; 862; 1,076 |
| Catch-up p99, s | 4.5; 3.7; 4.8 | 5.4; 3.4; 5.4 |
| `quorum_loss`: latency p99, s | 31.9; 35.8; 40.8 | 32.1; 35.7; 38.1 |
| Delivery resumes after the power loss, s | 16.9; 44.9; 45.6 | 39.9; 39.9; 29.8 |
| False failovers | 0; 0; 1 | 0; 0; 5 |
| Peak RSS, MiB | 73; 77; 104 | 77; 83; 76 |
