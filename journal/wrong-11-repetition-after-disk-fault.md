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

**What remains, and why.**

- A name that only the lost disk knew, and that first returns after the discard. Neither the node nor the task has anything that tells
  it from new input, so holding it means holding every new producer of that vehicle for ever. The task would need the position of every name that any
  vehicle has used. That is unbounded, and at the limit of 10,000 producers it would stop uploads that work today.
- A client without `mayRepeat`. Its requests equal those of an appending camera, which the manual promises to upload.
