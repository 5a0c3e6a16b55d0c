# HANG-42: a follower that answered only probes stalled its log again and again

**Found by** an independent model tester of the documented limits.

**Symptom.** Packets above 1,000 bytes to a follower were lost. The log stalled for 16 s, replaced it, took it back, and stalled again.

**Cause.** A small probe readmitted a follower 10 s after its timeout.

**Fix.** A follower that timed out although it answered is a last resort until it answers three probes of 16 KiB in time. The test showed a second
cause: if empty writes arrived and large ones were dropped, each detected loss restarted the 16 s, and the follower was never replaced.

**Failed attempt.** Requiring an answer after the 16 s passed in the simulator. On the real transport probes share packets with the lost data, and too few arrive.
One padded probe without a time limit failed there too: the follower was taken back after 21 s, and the log stalled for 3 s at a time.

**Cost.** 16 KiB every 5 s to such a node while placement prefers it. Older nodes ignore the padding.

**Test.** `TestFollowerThatAnsweredOnlyProbesReturnsWhenLargeMessagesArrive` in `replog`.
