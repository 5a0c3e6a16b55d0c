# OTHER-37 (open): a long round trip shrinks the windows of a fast link

**Found by** an independent model tester, in the testbed. It is a regression from `bbb3013`.

**Symptom.** Five nodes have 20 Mbit/s, a round trip of 240 ms and 2% loss. A chain of two stages gets 12 messages of 40 KiB a second, which is more than it can carry.
The versions ran concurrently on three shared cores.

| Version | Results in 30 s, one for each run |
| --- | --- |
| `bbb3013` | 172, 173, 148, 140 |
| `029a2222` | 115, 117, 119, 107 |
| `029a2222`, with `flowcontrol.ScaleToLink` as the identity | 150, 172 |

At 120 ms, with messages of 8 KiB, the two releases did not differ.

**Cause.** An uplink that has never overflowed reports its window divided by the round trip: 571 kB/s in the test. `ScaleToLink` shrinks windows and writes
below 1 MiB/s, so it does that where the product of bandwidth and delay is largest.

**Sketch of a fix.** Scale only by a rate that was measured at an overflow or with a standing queue. That needs the narrowband scenarios again, whose first bursts rely on the estimate.

**Test.** `TestLongRoundTripKeepsTheWindowsOfAFastLink` is the expected failure.
