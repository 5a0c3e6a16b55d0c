# A fleet that is short of CPU

[Overload](overload.md) continues this entry, and closes its first and last open points.

## Problem

With every node at 0.6 of its usual CPU for 30 s, 24 nodes delivered 3 to 7 of 200 results a second. Clients sent 2.7 times
their payload. Their keepalives waited for the event loop, so they left slow nodes, and repeated their handshakes and messages.

## Options

Single testbed runs of a smaller `overload` with only that fault, on a shared host. `limit_cpu` is relative to a node's earlier
use, which depends on the host's load, so runs at different host loads cannot be compared.

| Change | Nodes | Host CPU | `goodput_ratio` | Client bytes per payload byte | Simulator, results/s at 0.9; 0.6 of the CPU |
| --- | --- | --- | --- | --- | --- |
| None (8 nodes profiled) | 24 | 55% | 0.00 | 2.7 | 31; 7 |
| Keepalives off the loop, a longer timeout after a spurious one, batches within the window | 24 | 35% | 0.07 | 1.6 | 41; 5 |
| Also data plane timeouts that follow the queue delay. Chosen. | 20 | 91% | 0.48 | | 41; 6 |
| Also credit for source tasks, once per 16 excess queue delays | 20 | 87% | 0.25 | | 39; 6 |
| The same, once per 64 | 20 | 89% | 0.29 | | 40; 6 |

The 0.48 is not evidence for its change: the host was saturated, and the simulator shows no gain.

## Wrong guesses

- Credit by queue delay should have made batches, which cost less CPU in each stage. It gained nothing, and was removed; the
  commit is "Grant source tasks credit by queue delay". In the simulator, the first eleven seconds were identical with and
  without it, so the signal came late. `Network.QueueDelay` measures only urgent messages, which pass the queue that grows, and
  only on the source's node. The delay of the regular queue, on the later stages' nodes, has not been tried.
- The simulated producers had a window of 8 MiB, whereas real ones start at 48 KiB. Correcting that, in the second row, did not
  end the collapse there.

## Open

- The simulator still collapses, and shows four false failovers at 0.25 of the CPU from the second row on. Changes to other
  parts of the node lie between those rows too, so the cause is unknown.
- In the first row's profiles, which span the whole run, the Go scheduler took 29% of the CPU, the collector 25% and the event loop 13%.
- A late follower is still replaced. A lost write to one that answers probes waits out the 4 s transfer allowance
  (`TestRandomFaults` of `replog`, seed 465).
