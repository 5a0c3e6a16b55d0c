# Whole-node simulation

## What the trials reach

A trial draws 3 to 13 nodes (46, with 15 voters, once in 100), a pipeline, and two rounds of faults. Each round aims faults at one
protocol step. Half of the trials add drains, moves, updates and pauses, a fifth use 4 MiB disks with stalled consumers, and an
eighth end with losses beyond the promises, after which only a gap-free prefix and an explicit error are required.

A trial costs 0.24 CPU seconds. The profile is flat: EPaxos messages 21%, allocation 27%, compression of control snapshots 8%.
The only change was a higher garbage collection threshold, whose gain was not measured by itself.

In 1,000 seeds, the rarest EPaxos rules were `AbortedAfterWait` (once) and `AbortedByCommittedConflict` (four times), so
they depend mostly on the tests of package `epaxos`.

## Bugs

| Found by | Cause | Fix |
| --- | --- | --- |
| 4 of 400 seeds never regained a quorum | A short absence shrank the voters within a second, for example from five to three. Two lost disks then destroyed the quorum. | A failure shrinks the voters only after 10 s, unless the next loss would end the quorum. Forced recoveries fell from 10 in 600 seeds to 3 in 1,000. |
| 2 of 1,000 seeds stalled forever with more than 4 MiB on 4 MiB disks | The disk window only decided whether a batch could start. After a pause, four logs started full batches at once, and followers refused them. | The disk window also bounds the batch. |
| `TestSeedReproducesTheRun` | A stage config with two keys is encoded in random order, which changed the size of a compressed snapshot. | Trials use one key. |

Never shrinking was rejected: five voters with one gone cannot restart after a power loss, and three can. Two losses can therefore
still destroy a quorum. A trial proves that from the disks, runs a forced recovery, and then requires every promise.

That disk fix still admitted one message per log beyond the window; see [disk limits](replicated-log-disk-limits.md#deadlocks-on-full-disks).

### Found by 100,000 seeds

These seeds reproduce at commit 70d80b7, and pass there with the fixes applied.

| Seed | Cause | Fix |
| --- | --- | --- |
| 1091305: epoch 2 was issued twice | Two of three voters were rolled back, and lost a committed `Assign`. | A `Reconfigure` that replaces two of three incarnations raises a floor for task epochs. Until it executes, a coordinator that needs restarted voters commits `Nop` and resubmits, so that no new `Assign` precedes the floor. |
| 1006979: a failover stayed in phase `copying` | The tail reached the owner's replica outside its fetcher, as a write of another node's tentative failover does. The owner never requested an fsync for it. | Adoption requests an fsync if the tail is not covered by one. |
| 1060043: three voters never regained a quorum | A Down voter was replaced by a destroyed node that had failed but was not yet Down. The other two then restarted, which needs all three. | A failed non-voter ranks after an absent voter. The seed's later faults differ with the fix. |

The floor did not cover a lost `SetWitnesses` or an undecided `Assign`, and [quorums of three](three-voters.md) have replaced it.
Recording each epoch's writer on the replicas was rejected: it detects a reused epoch only if both owners write to one replica.

After these fixes, 100,000 new seeds passed on the code of `d65de02`.

## Wrong guesses

Random losses beyond the promises ended in `data_unavailable` once in 600 seeds, and without a quorum 42 times. Destroying the
replicas of one task reaches it 16 times in 300.

## Planted defects

`make defects` plants 14, and each is caught. The random trials are the named check of six. The others name directed tests.
