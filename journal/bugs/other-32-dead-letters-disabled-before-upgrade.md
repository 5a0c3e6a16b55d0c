# OTHER-32 (open): dead letters that an earlier release has disabled stay unreadable after the upgrade

- **Found by** an independent model tester of the operator's tools, on real processes. It is the remainder of LOSS-20.
- **Symptom.** On `005bf5f`, a stage with unread dead letters was updated to `on_failure: stop`. After the upgrade, the pipeline stayed
  `dead_lettering`, and both remedies that its health names, `consume --dead-letters` and `consumer delete --dead-letters`, failed with
  `NOT_FOUND`. Nothing is erased, but the log is never trimmed. An update back to `on_failure: dead_letter` makes them readable.
- **Cause.** `layout.Graph.HasDeadLetters` relies on `HadDeadLetters`, which only protocol version 3 sets. After an earlier
  update, only the logs of the tasks show that the stage had dead letters.
- **Rejected, by reading.** Offering dead letters for every stage of a pipeline that was updated before protocol version 3. A consumer must register with each
  task that offers them, so `consume --dead-letters` of such pipelines would fail while any stage is unplaced or out of range.
- **Left to try.** A task that retains dead letters could set `HadDeadLetters` with a new command. That would create a layout without a new revision, which tasks
  and streams do not expect. The update that is the workaround has the same effect.
- **Test.** `TestDeadLettersThatAnEarlierProtocolDisabledStayReadable` is an expected failure.
