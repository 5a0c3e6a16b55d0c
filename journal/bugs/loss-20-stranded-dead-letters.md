# Dead letters became unreadable after `on_failure: stop` and a rescale

- **Found by:** two independent model testers, of live changes and of histories.
- **Symptom:** `consume --dead-letters` returned nothing, and the old task stayed for ever.
- **Cause:** consumers selected tasks by the present setting, which a rescale froze.
- **Fix:** the layout remembers that a stage had dead letters, and all task groups of that name offer them. Dead letters that an
  earlier release has stranded become readable when the stage has `on_failure: dead_letter` again.
- **Cost:** protocol version 3.
- **Test:** `TestDeadLettersStayReadableAfterTheyAreDisabled`.
