# Publish throughput on loopback

The goal is about 60,000 acknowledged 4 KiB messages a second on three nodes. It is missed by a factor of six.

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
followers. More partitions do not help. Nothing has been changed for this yet. Candidates, none measured:

- Larger packets where the path allows them. Loopback has an MTU of 64 KiB, and these runs used 1,500 bytes.
- Append to the standby by reference, since it has just forwarded the payload. That also saves radio bytes.
