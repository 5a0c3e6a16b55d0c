# Where the time goes at full size

## Question

Which phase and which resource limit the failover in `field_peak`, `dropout`, `mesh_peak` and `two_thousand_nodes`, now that the transport runs on the event loop and
replicas reach the verdict? The last two have never run. One machine cannot answer it: half of `field_peak` already keeps 32 cores 80% busy.
[Earlier runs](many-machines.md#answers) needed 30 machines of 8 cores for `dropout`, and 72 for a fleet of 2,000 nodes.

## The first runs

`d988ee97`, seed 1001, one run each. The first three had 30 workers, of which one also ran the coordinator; the last had 64, and six profiled nodes. No run broke a promise.
The machines shared their hosts with other tenants, so the timings include much steal time.

| | `field_peak` | `mesh_peak` | `dropout` | `two_thousand_nodes` |
| --- | --- | --- | --- | --- |
| Failover p50 / p90 / p99 / slowest, ms | 586 / 725 / 1,027 / 1,887 | 544 / 785 / 1,147 / 1,428 | 712 / 1,104 / 2,212 / 30,440 | 805 / 1,725 / 4,245 / 41,517 |
| Samples; unavailable tasks | 999; 0 | 962; 0 | 1,431; 6 | 8,727; 98 |
| Failover p99 in each fault, ms |  |  | 1,752; 11,425 | 2,060; 2,410; 4,245; 9,756 |
| `goodput_ratio` in each fault |  |  | 0.97; 0.98 | 0.96; 0.98; 0.92; 0.97 |
| Latency p50 / p99, ms | 696 / 1,424 | 382 / 946 | 769 / 2,271 | 649 / 1,863 |
| False failovers; share of the fades | 8; 0.3% | 29; 1.0% | 26; 1.8% | 574; 7.2% |
| Amplification | 3.72 | 3.76 | 3.91 | 12.81 |
| Control messages per moved task | 2,864 | 1,523 | 1,145 | 783 |
| Largest RSS, MiB | 100 | 112 | 105 | 206 |
| Joining all nodes; submitting all pipelines, s | 11; 26 | 13; 21 | 10; 23 | 41; 88 |
| CPU use of the median and the busiest host, % | 60; 80 | 61; 84 | 66; 91 | 74; 92 |
| Of that, steal time, % | 17; 47 | 18; 50 | 18; 61 | 15; 51 |

The limit is [the testbed's](../../docs/testbed.md#time-breakdown): the longest fade, four one-way trips and an fsync.

| End of the phase, p50 / p90 / p99, ms | Limit | `field_peak` | `mesh_peak` | `dropout` | `two_thousand_nodes` |
| --- | --- | --- | --- | --- | --- |
| suspicion | 25 | 254 / 278 / 315 | 229 / 256 / 410 | 266 / 301 / 491 | 276 / 402 / 805 |
| verdict | 325 | 391 / 425 / 514 | 379 / 433 / 558 | 404 / 524 / 622 | 427 / 809 / 2,726 |
| consensus | 325 | 537 / 592 / 714 | 552 / 676 / 950 | 657 / 834 / 858 | 623 / 1,451 / 3,718 |
| notify | 325 | 506 / 586 / 677 | 471 / 567 / 696 | 577 / 734 / 929 | 649 / 1,392 / 3,370 |
| fence | 325 | 407 / 474 / 636 | 396 / 484 / 634 | 439 / 609 / 1,087 | 516 / 1,183 / 3,259 |
| restore | 325 | 410 / 474 / 578 | 400 / 498 / 625 | 449 / 638 / 1,193 | 532 / 1,242 / 3,322 |
| replay | 325 | 425 / 525 / 792 | 404 / 512 / 743 | 480 / 728 / 1,605 | 606 / 1,426 / 3,456 |
| manifest | 325 | 506 / 598 / 835 | 471 / 577 / 761 | 584 / 766 / 1,466 | 665 / 1,420 / 3,410 |
| commit | 385 | 551 / 680 / 951 | 498 / 640 / 1,009 | 669 / 1,035 / 2,132 | 760 / 1,636 / 3,838 |
| delivery | 410 | 586 / 725 / 1,027 | 544 / 785 / 1,147 | 712 / 1,104 / 2,212 | 805 / 1,725 / 4,245 |

| Time in use at the median and the busiest, % | `field_peak` | `mesh_peak` | `dropout` | `two_thousand_nodes` |
| --- | --- | --- | --- | --- |
| cpu | 9; 21 | 11; 26 | 11; 26 | 11; 28 |
| link | 24; 61 | 2; 5 | 26; 62 | 10; 45 |
| disk | 58; 87 | 70; 92 | 62; 96 | 47; 90 |
| cell |  | 67; 72 |  |  |
| backhaul |  | 30; 43 |  |  |

Up to the 90th percentile, nodes mostly wait: two thirds of the median failover at 600 nodes is the wait for a fade to end, and no resource is full. The rest is round trips and fsyncs, of which
the manifest's 66 to 91 ms are the largest part. All of the 20 slowest samples of `field_peak` were near another fault.

The tails of `dropout` and `two_thousand_nodes` are no shortage. Samples of 9 to 16 s end in `fence` or `notify`, and those of 30 to 41 s last as long as their fault, though the fault log gives their task a live replica.
At 2,000 nodes, three costs grow with the fleet: the verdict's p99 is 2.7 s, and 7% of the fades cause a false failover; the control state takes 15% of all bytes and handshakes 12%; and the garbage collector takes a quarter of
the CPU time of the profiled nodes.

## Costs that grow with the fleet

| Change | How we knew | Gain by itself |
| --- | --- | --- |
| All routes of a node share three relays that need a handshake, for the time between two checks. | We counted dials by their caller, on 400 simulated nodes of which a tenth leave each minute. Relay checks started 44% of them. A node that is out of range checks each of its 90 routes, and dialed three new nodes for each. | In 45 s, 6,968 dials instead of 11,022, of which 449 failed instead of 3,702. Most of the others are a standby's with its witnesses, and those of the relays. |
| A snapshot is decoded part by part, and shares the unchanged definitions with the old state. | The median node had 103 MiB. The 25 largest, with 161 to 206 MiB, had all rejoined, and definitions are half of the state. | Not measured alone. Decoding 1,000 pipelines took 36 ms instead of 28 in one run. |
| Above a live heap of 32 MiB, the allowed garbage grows twice as fast. | The profiled nodes held about 37 MiB, allocated 4.4 MB a second, and spent 27% of their CPU time in collections. | Not measured alone. At 40 MiB it computes to 32 MiB of garbage instead of 20. |
| A voter's window of commands follows its link, and is at least the 2 KiB that it was. | Of a submission's 480 ms, 61 were the wait for that window, 150 consensus, 85 the three copies, and 170 the client's probe and call. | 300 submissions, 16 at a time, on 76 real nodes: 7.3 s instead of 8.5 and 9.0. |
| Concurrent mutations of one client share a probe for 400 ms. | The same trace. | With the former: 6.7, 7.3 and 8.8 s on busy cores. The mean probe took 21 ms. |

We had guessed that submissions were slow because of the fleet's size. They took as long on 76 nodes as on 2,000: with 16 at a time, their rate is set by round trips and fsyncs.

## The second runs

The question: do these changes and [those to the takeover](local-verdicts.md) remove the long samples, the late verdicts and the false failovers at 2,000 nodes, and what is the tail then?
Their causes showed only at full size.

`1fa52ac3`, seed 1002, on 64 workers with a median of 6% of steal time. **The run failed with two reports of P3,** so its figures only guide the work. All 1,811,624 messages arrived.

Both reports said that a source had recovered from before its last checkpoint. Both sources had replayed exactly up to the step of that checkpoint, so the log had their inputs, and the checkpoint was a record of its own after
that step. The checker had taken it for committed when its step was accepted and the next snapshot began, which held until [a source could commit with a final snapshot](packets-per-message.md). It now needs a later step to be accepted.

| | First run | Second run |
| --- | --- | --- |
| Failover p50 / p90 / p99, ms | 805 / 1,725 / 4,245 | 741 / 1,489 / 6,082 |
| Failover p99 in each fault, ms | 2,060; 2,410; 4,245; 9,756 | 1,665; 1,418; 2,198; 13,908 |
| End of the suspicion, p90; of the verdict, p99, ms | 402; 2,726 | 659; 1,493 |
| False failovers | 574 | 452 |
| Latency p50 / p99, ms | 649 / 1,863 | 589 / 1,746 |
| Largest RSS, MiB; submitting all pipelines, s | 206; 88 | 164; 72 |
| Handshakes; the control state, % of all bytes | 12; 15 | 11; 15 |

The losses of zones improved, but [the tail](failover-tail.md) after the loss of a sixth of the tractors did not. The shared relays saved far fewer handshakes than the simulation of 400 nodes had suggested,
so at this size most come from something else, probably the sessions with witnesses. The hosts also had less steal time than in the first run, which explains an unknown part of each gain.
