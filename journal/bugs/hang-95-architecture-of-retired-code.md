# HANG-95 and HANG-96: a task stayed on a node whose architecture its retired code lacks

**Found by** an independent model tester, on real `amd64` and `386` nodes. A stateful task had only an `amd64` artifact, and those nodes were killed.
An update added one for `386`, where the task then had to replay revision 1. It stayed `failed` after the `amd64` nodes had returned, and after `pipeline resume`.

**Cause.** Placement considers only the current code. A failure to start retired code never started a relocation, because a standby cannot try that code.

**Fix (HANG-95).** An owner that lacks the architecture of the failed code relocates the task, and only to a node that has it. The task ran again about 5 s after such a node had returned (one run).

**Open (HANG-96).** If the update has removed the earlier architecture, no node is eligible for both revisions. The fix needs an owner that only replays and takes the checkpoint.
Requiring both architectures in placement is no fix: it would also stop stateless and keyed tasks, which replay nothing.

**Tests.** `architecture_replay_test.go` in the simulator.
