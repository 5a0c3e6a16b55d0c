# OTHER-37: a long round trip shrank the windows of a fast link

**Found by** an independent model tester, in the testbed. It was a regression from `bbb3013`.

**Symptom.** Five nodes have 20 Mbit/s, a round trip of 240 ms and 2% loss. A chain of two stages gets 12 messages of 40 KiB a second, which is more than it can carry.
It delivered 28% less than with `bbb3013`. At 120 ms, with messages of 8 KiB, the two releases did not differ.

**Cause.** An uplink that has never overflowed reports its window divided by the round trip: 571 kB/s in the test. `ScaleToLink` shrinks windows and writes
below 1 MiB/s, so it did that where the product of bandwidth and delay is largest. The smaller traffic then never made the congestion window grow.

**Fix.** `ScaleToLink` takes `Uplink.MaxBytesPerSecond`, which divides the window by at most 100 ms. An overflow, a standing queue or a shrunken window still lowers it.

The versions ran concurrently on eight cores of a busy host, in three rounds of two seeds.

| Version | Results in a run that is stopped after 48 s | Mean |
| --- | --- | --- |
| `bbb3013` | 176, 193, 169, 177, 168, 183 | 178 |
| Before the fix | 120, 124, 119, 124, 111, 123 | 120 |
| **At most 100 ms** | 174, 157, 133, 171, 153, 170 | 160 |
| At most 10 ms, which nearly ignores the window | 166, 161, 176, 155, 170, 180 | 168 |

The last two differ by less than their spread. The last was not adopted, because it changes the first bursts on narrow links, and was not run on them.
The simulator later showed [a cause of about half of the remaining 10%](../decisions/simulated-transport.md#the-open-misses-of-scarce-radios).

| `narrowband`, seeds 12, 13, 14, three cores each | Before | After | Seed 12 again |
| --- | --- | --- | --- |
| Failover p50, s | 3.5, 3.4, 2.9 | 3.3, 3.3, 3.2 | 3.2 |
| Failover p99, s | 5.7, 5.8, 9.6 | 11.7, 5.7, 6.5 | 6.8 |
| Latency p50, s | 1.27, 1.27, 1.35 | 1.24, 1.22, 1.27 | 1.25 |
| Latency p99, s | 5.7, 5.9, 8.7 | 9.5, 5.7, 6.0 | 6.9 |
| False failovers | 0, 0, 0 | 0, 0, 1 | 0 |
| Moves for degradation | 0, 0, 5 | 0, 0, 0 | 6 |

One run of `degraded_radio` for 60 s, with the fix, had a failover p99 of 3.3 s, and a latency of 4.0 s (p50) and 9.2 s (p99).
One without it, with the same seed, had 5.0, 4.2 and 18.2 s.

**Test.** `TestLongRoundTripKeepsTheWindowsOfAFastLink`.
