# WRONG-11: a repeated `publish --spool` was delivered twice after a disk fault

**Found by** an independent model tester of the spool.

**Symptom.** After a restore, a wipe or damage to its record, repeating the command delivered 10 or 20 lines again.

**Cause.** A client's position exists only on the vehicle's disk, and all messages of the running process counted as new.

**Fix.** Clients declare that they repeat. From the discovery of the fault until the operator discards its report, their messages
are held. The ranges of batches are stored, because each comparison must skip the same ones.

**Rejected and failed attempts.** Refusing such producers would stop a camera that merely omits `--append`. Holding every producer
without the new field would stop the appending clients of 005bf5f.

**Cost.** Spool format 2.

**Test.** `TestRepetitionAfterADiskFaultIsHeld`.

**Regression.** An independent model tester of this fix found that one run could now fill a held spool's id again after its
release. The task still had that producer, so messages were held again, deleted if equal, or uploaded without a release. The id
now includes a count of releases (`TestMessagesThatAreHeldAfterAReleaseGetAnotherSpool`).

## A repetition after the report was discarded

**Fix.** The number of uploaded messages that the disk lacks bounds each producer's duplicates. A repetition below that bound raises the report again, and so is held.
Other producers inflate the bound, so a release ends it (`TestRepetitionAfterADiscardedReportAddsNoDuplicate`, `TestRepetitionIsHeldUntilTheOperatorReleasesIt`).
That costs a further report and a release, even if the producer had lost nothing.

**Failed attempt.** A mark that the producer's first batch cleared. An independent model tester got duplicates by discarding the report during a repetition.

## A name that the disk had lost

**Found by** an independent model reviewer, who refuted our argument that the task would need an unbounded table of positions.

**Symptom.** After a wipe or a rollback, and the discard of its report, the repetition of a producer that the disk no longer knew was uploaded again.

**Fix.** The task needs only the names. Each upload carries 14-bit hashes of the names of its repeating producers, and the task adds the new ones to the
producer `spool:NODE` in the step of the first message. A comparison that finds a fault copies them, and an unknown name that matches is held like a known one
(`TestRepetitionOfAnUnknownProducerAfterADiscardedReportAddsNoDuplicate`). The bound of the duplicates is now the highest of all faults, because a name can first return after a second one.

**Rejected.** A Bloom filter, which costs 256 bytes for a vehicle with one name.

**Cost.** Two bytes for each name in the source's checkpoints, and at most 32 KiB for a spool. After a disk fault, a new name is held by mistake with a
probability of 1 in 16,384 for each earlier name.

## A lost name of an appending or unnamed run

**Found by** an independent model tester, with the `--producer` that a failed command advises.

**Symptom.** As above, if no earlier run of the name had `mayRepeat`.

**Fix.** A named run that appends sets `isAppending`, and its hash is uploaded too. An unnamed run needs no hash: its random name now starts with `unnamed_`, and a repetition can have
such a name only if that run existed. So after a disk fault, an unknown one is held (`TestRepetitionOfALostRunWithoutMayRepeatAddsNoDuplicate`).

**Rejected.** Hashes of unnamed runs. Each has a new name, so they would soon match every new producer.

**Cost.** Two bytes for each appending name. On a disk that has had a fault, the repetition of an unnamed run that had spooled nothing is held too.

## A lost name of a released spool

**Found by** a model developer, by reading. It takes two disk faults, a release between them, and a discard before the repetition.

**Cause.** A released spool uploads as the producer `spool:NODE:ID`, which a new disk cannot name.

**Fix.** A task that reports the position of `spool:NODE` adds the hashes and the message count of all producers `spool:NODE:ID`. The count raises the bound of the duplicates;
without it, a discard during the repetition added 10 (`TestRepetitionOfALostReleasedRunAddsNoDuplicate`).

**Cost.** One field in a reply, and one pass over a task's producers for each comparison. After a disk fault, the bound also counts released messages that the disk still knows.

## Client positions in the task

**Problem.** Three cases remained: a client without `mayRepeat`, a lost name that only such a client had used, and a lost name of a released spool when the comparison found no fault.
All came from deciding by reports and flags instead of by what the task has. And every repeating producer was held until the report's discard, even with new input.

**Fix.** From protocol 4, each uploaded message carries a 32-bit hash of its producer's name and its number, and the task keeps the highest number of each name. On an intact disk, every
message that a task lacks has a higher one. So the spool holds any other, unless its producer appends, and needs no discovered fault for that. Positions are per partition, so
an upload that was cut short is continued exactly. The decision is written into the batch before its upload, because the next comparison must leave out the same messages.

**Rejected.**

- Positions per request instead of per message would save 9 bytes in each step. A failover within a request would then hold messages that the task lacks, and a discard would lose them.
- Deleting a verified repetition automatically. The running hash verifies it only at the last stored message, so everything before must be held anyway.
- Positions for unnamed runs. Each has a new name, which would push out the lasting ones, and add kilobytes to every checkpoint for each vehicle.
- Deleting the short hashes. Tasks have stored them, nodes of `bbb3013` send and read them during the upgrade, and a bounded table needs a summary of what it evicts. They
  now apply only if a task has messages that no position covers, which it counts.

**Cost.** About 9 bytes in each step of a named producer, and 10 for each name in a checkpoint. One more fsync for each batch that is held. After the release of a deleted
pipeline's spool, a producer that repeats under the same name can be held up to the released numbers, on an intact disk too.

**Limits.** Beyond 256 names on one node and stage, an evicted name is protected only if its repetition sets `mayRepeat`, as the manual requires. `005bf5f` has stored no names at all.

**Tests.** `spool_client_positions_test.go`. Its random test passed 150 seeds, and fails without the positions.

## Independent review

An independent model reviewer found the fix complete for clients that follow the manual, by reading. What remains takes a client that repeats without `mayRepeat`
and a name that 256 later ones have evicted, or a name that only `005bf5f` has uploaded. The manual states both.
