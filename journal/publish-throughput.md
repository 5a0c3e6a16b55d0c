# Publish throughput on loopback

The goal is about 60,000 acknowledged 4 KiB messages a second on three nodes. It is missed: we reach about 25,000.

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
