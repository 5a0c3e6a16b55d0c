# OTHER-26: a sender queues seconds of data for a window that it cannot use

**Found by** `TestSendersThatAvoidCongestionFillADownlinkWithShortQueues`, which failed in about 1 run of 100: 20 senders had
over 3 MB queued for a link of 2.5 MB/s.

**Cause.** `IsCongested` allowed two windows of the path. If one sender keeps the receiver's queue full, the uplink windows of the
others shrink to 10 KB. Their paths tolerate more delay, so those windows grow back to 128 KiB, and each queues 256 KiB.

**Wrong guess.** That senders at the minimum window take the queue for a part of the path. No baseline changed in a failing run.

**Fix.** The limit uses the smaller of both windows, also in the simulator's model. The test's bound is unchanged. That one sender
can take most of the link for some seconds is left as it is.

**Tests.** That one, and `TestUsableWindowIsWhatThePathCanSend`.
