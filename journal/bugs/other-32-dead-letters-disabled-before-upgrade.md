# OTHER-32: dead letters that an earlier release has disabled stay unreadable after the upgrade

- **Found by** an independent model tester of the operator's tools, on real processes. It is the remainder of LOSS-20.
- **Symptom.** On `005bf5f`, a stage with unread dead letters was updated to `on_failure: stop`. After the upgrade, the pipeline stayed
  `dead_lettering`, and both remedies that its health names, `consume --dead-letters` and `consumer delete --dead-letters`, failed with
  `NOT_FOUND`. Nothing is erased, but the log is never trimmed. An update back to `on_failure: dead_letter` makes them readable.
- **Cause.** `layout.Graph.HasDeadLetters` relies on `HadDeadLetters`, which only protocol version 3 sets. After an earlier
  update, only the logs of the tasks show that the stage had dead letters.
- **Rejected, by reading.** Offering dead letters for every stage of a pipeline that was updated before protocol version 3. A consumer must register with each
  task that offers them, so `consume --dead-letters` of such pipelines would fail while any stage is unplaced or out of range.
- **Fix.** From protocol 4, the owner of a task that has logged a dead letter proposes `ReportDeadLetters` if the pipeline's record shows none. A pipeline without a layout gets the one
  that its last update would have had under protocol 3, so tasks and streams see nothing new.
- **Test.** `TestDeadLettersThatAnEarlierProtocolDisabledStayReadable`, which now runs on a simulated cluster.
