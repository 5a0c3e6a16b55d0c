# The operations that users wait for

## Measurements

```sh
go test ./test/e2e -run XXX -bench Control -benchtime 1x
go test ./test/e2e -run XXX -bench Messages -benchtime 3x
go test ./internal/testing/simulator -run XXX -bench Administration -benchtime 1x
```

These are single runs on 8 cores with a load average of 30 to 45 from other work, so wall times are upper bounds. The
simulator's times are virtual, at 40 ms round trip. Each pipeline has five tasks, and 16 submissions are in flight.

| Nine nodes | 100 pipelines | 1,000 pipelines |
| --- | --- | --- |
| Submit all; in the simulator | 0.56 s; 1.4 s | 13.5 s; 13.4 s |
| `cluster status`; `pipeline status` | 36; 49 ms | 154; 83 ms |
| `pipeline list`; `node list` | 38; 66 ms | 85; 95 ms |
| Start and join a node; in the simulator | 348; 206 ms | 814; 248 ms |
| An idle node: CPU; bytes sent, without headers | 34 ms/s; 1.9 kB/s | 38 ms/s; 2.2 kB/s |

| Three nodes, seconds | Go publish | Go consume | CLI publish | CLI consume |
| --- | --- | --- | --- | --- |
| One of 100 B | 0.025 | 0.019 | 0.053 | 0.078 |
| 100,000 of 100 B | 3.4 | 1.1 | 1.7 | 1.2 |
| 10,000 of 4 KiB | 1.9 | 0.65 | 0.94 | 0.84 |
| 64 of 1 MiB | 1.8 | 0.54 | 1.6 | 1.0 |
| One of 16 MiB | 0.46 | 0.37 | 0.68 | 0.82 |
| Ten of 16 MiB | 4.4 | 2.0 | 5.6 | 2.5 |

On `field_peak`, 1,000 submissions take 25 s: about 400 ms each, 16 at a time. A submission probes the node, confirms a
quorum, commits, and waits for three stored views. Each of those rounds backs a promise, so they remain.

## The worst: 1,000 pipelines on nine nodes

At a load average of 100 this did not finish. Starved nodes were declared failed, and each failover of hundreds of tasks
starved others. Three things amplified that:

| Cause | Evidence | Change |
| --- | --- | --- |
| Every control command visited all standbys of a node | 27% of the simulator's samples | Only the affected ones. Alone: 22.2 to 16.4 CPU seconds, with equal virtual times. |
| A fenced owner proposed a new epoch for each task, every 2 s | 4,829 proposals in one run | One proposal at a time for all tasks. |
| Choosing a standby visited all tasks of the owner, and a voter plans a whole failover at each suspicion | 13% of the samples of real nodes | The planner keeps the sums. |

Before the third change, at a load average of 75, the submissions took 60 s and 101 CPU seconds, and nodes kept being
declared failed. After it they took 13.5 s and 28 CPU seconds. The load average had fallen to 35 by then, so this does
not show how much the change gained, or that a starved cluster now recovers.
