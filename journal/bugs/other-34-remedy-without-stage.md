# OTHER-34: the remedy for a late consumer subscribed it to other stages

**Found by** an independent model tester of the operator's tools.

**Symptom.** A consumer that reads with `--stage a` was late. The printed `furrow consume` command gave it a cursor on stage `b` too, which then retained every result.

**Cause.** The remedy never had `--stage`, and a cursor's scope only widens.

**Fix.** It names the stage if the cursor has that scope, or if results wait for their first consumer and several stages have such outputs, or the stage was removed (a second model tester found that case).
Always naming it was rejected: that would narrow the scope of an earlier release's consumer, which then inherits no new stage.

**Test.** `TestConsumerRemedySubscribesToNoOtherStage` in `health`.
