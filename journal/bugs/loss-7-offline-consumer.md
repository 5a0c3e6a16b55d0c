# An offline consumer lost results across two updates

- **Found by:** two independent model testers, of live changes and of histories.
- **Symptom:** it got 0 of 20 results, if the stage of the first update was unplaced or in a long step, or if a final stage was
  replaced in two updates.
- **Cause:** the API asked the tasks for their consumers before the update, and missed those that a task had yet to inherit. A
  final stage added beside another inherited none, and neither did a new dead-letter output.
- **Fix:** the update records only which stages a new output inherits from. Their tasks report their consumers afterwards through
  consensus, each after its own inheritances. A placeholder cursor retains the new output until then. Cursors record whether their
  consumer names a stage.
- **Rejected:** registering consumers in the control state would make every first subscription depend on the quorum.
- **Failed attempt:** reports were first made per update, in order. An independent model reviewer showed that one unplaced stage then
  kept others from trimming. Each inheritance now has its own, and needs none from a task that never had an owner
  (`TestUnplacedStageDelaysNoOtherInheritance`).
- **Cost:** protocol version 3; until then the earlier mechanism applies. New outputs are not trimmed, and `consumer delete`
  waits, until the reports have committed. An older streaming client with `--stage` is inherited by added final stages too.
- **Test:** `TestOfflineConsumerIsInheritedAcrossUpdates`, `TestStageThatGainsDeadLettersInheritsTheirConsumers`,
  `TestStageAddedBesideAnotherInheritsOnlyConsumersOfAllStages`.

**Gap.** An independent model tester of this fix removed a stage and added it again: an offline consumer got 0 of 3 new dead letters,
or results with `--stage`. Only the stages of the previous definition were origins. Now an undeleted stage that once had the output is
one too, if it has the same name or if there is no other. Its deletion removes it as an origin, because its release may already be under
way.
Tests: `TestDeadLetterConsumersAreInheritedFromARemovedStage`, `TestReaddedStageInheritsFromTheRemovedStage`.

**Second gap.** A consumer whose only cursors were in a removed stage was deleted with it. Before its release, a task now copies such
orphaned consumers to the pipeline's record, and later their deletion too. The next stage with that output inherits them.

- **Rejected:** keeping the tasks until then. They would block later updates, and running consumers would not learn of the removal.
- **Cost:** orphans stay listed until `consumer delete`, which needs the quorum for them.
- **Test:** `TestDeadLetterConsumersAreInheritedFromADeletedStage`, `TestConsumersOfADeletedStageAreKeptUntilTheirDeletion`.
