# When few nodes inherit all tasks of a class

## Problem

Open. `soak` failed at `279e66f` (seed 10, `--reduce-wakeups`, one 8-core VM): 13,690 of 1,804,633 results had not arrived at the deadline,
and five tasks were still recovering. The earlier run, at `e3b1e91`, had passed with 61 false failovers. It was not repeated with this seed, so a
regression is not excluded.

For 45 minutes, the median latency was 610 to 660 ms. Then masts were falsely declared failed, in groups. At 3,280 s there were seven such
verdicts within 20 s, on a host at 87% CPU, and two masts were left with 55 and 45 of the 100 last stages. The usual eight take
6 of a mast's 20 Mbit/s. Five minutes later, the busiest still had 24, and the latency had reached 280 s.

A failover ignores the capacity of a link, and takes a second. Undoing it takes minutes: the rebalancer moves one task per node and round,
which is four in 20 s. Whether the false verdicts came from the CPU or from the masts' full links was not traced.

## A short reproduction

Take `quorum_loss` with a duration of 90 s, and replace its faults by ten of
`{action: disconnect, select: {hosts_of_stage: yield_map, random: 1}}`, which start at 1 to 10 s and all end at 11 s. The hosts are then only
41 to 69% busy, so the slow recovery is the product's.

| Seeds 1, 2, 3 | Latency p99, s | Delivered by the deadline |
| --- | --- | --- |
| `279e66f` | 110, 46, 112 | yes, yes, yes |
| A node above twice the mean load gets all moves of a round (`2420c80`, removed) | 122, 46, 104 | **no**, yes, yes |

We expected five times as many moves. The busiest mast lost 5 to 11 tasks per 20 s instead of 3 to 5, and its tasks delivered no sooner. A moved
task still needs its log and its inputs, partly from the overloaded nodes.

## Not tried

- Refusing a failover to a node far above the mean of its class, with nodes that are Down counted. The task would wait for any node to return.
  That costs availability when the survivors could have carried it, unless nodes measure the capacity of their links.
- Moving a task that has not recovered yet back to its previous owner, which still holds the log.
- Stopping the standbys' input caches on a full link. They are about 30% of a mast's downlink.
