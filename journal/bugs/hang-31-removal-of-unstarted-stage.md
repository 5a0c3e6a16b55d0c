# `--discard-state` removed a stage that had never started

- **Found by:** two independent model testers, of live changes and of histories.
- **Symptom:** the later stages waited for the end markers of an unplaced task that was no longer in the file.
- **Cause:** the flag skipped every check. A stage whose handler no node has, and an unplaced partition beside placed ones, passed
  even without it.
- **Fix:** a removal needs a report from the owner of each partition that its code has started, as the manual says.
- **Cost:** such a stage must first be updated so that it can run.
- **Test:** `TestUpdatesThatWouldStallThePipelineAreRefused`.
