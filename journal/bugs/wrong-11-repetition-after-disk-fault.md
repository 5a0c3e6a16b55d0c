# WRONG-11: a repeated `publish --spool` was delivered twice after a disk fault

**Found by** an independent model tester of the spool.

**Symptom.** After a restore, a wipe or damage to its record, repeating the command delivered 10 or 20 lines again.

**Cause.** A client's position exists only on the vehicle's disk, and all messages of the running process counted as new.

**Fix.** Clients declare that they repeat. From the discovery of the fault until the operator discards its report, their messages
are held. The ranges of batches are stored, because each comparison must skip the same ones.

**Rejected and failed attempts.** Refusing such producers would stop a camera that merely omits `--append`. Holding every producer
without the new field would stop the appending clients of 005bf5f. Keeping client positions in the task would be exact, and was
not built.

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

## What remains, and why

- A client without `mayRepeat`. When it repeats its input, it sends the same sequence numbers, hashes and bytes as an appending camera with equal frames, which the manual
  promises to upload. The node cannot hold one and upload the other (`TestRepetitionWithoutMayRepeatAfterADiskFaultAddsNoDuplicate`, an expected failure).
- A lost name whose hash no task has, if it returns after the discard. Nodes of earlier releases neither send nor store hashes.
- The same for a name that only a client without `isAppending` has used. Its requests equal those of an unnamed run, and the hashes of those would fill all 16,384 values
  (`TestRepetitionOfALostRunOfAnEarlierClientAddsNoDuplicate`, an expected failure).
- A lost name of a released spool, if the disk lacks no other upload to the stage. The comparison then finds no fault, and using the hashes without one would hold
  producers on intact disks (`TestRepetitionOfARunThatWasReleasedToAnotherPipelineAddsNoDuplicate`, an expected failure).
