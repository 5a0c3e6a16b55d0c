# One message crashed every node in turn

- **Found by:** an independent model tester of documented limits.
- **Symptom:** a goroutine of an in-process handler panicked on an empty payload. Five nodes crashed 15 times in 30 s, without a
  dead letter.
- **Cause:** a node cannot recover such a panic, and the loss of a node uses no attempt.
- **Fix:** an owner logs when its node has run a custom handler for 10 s. If an owner that took over is lost before that, the next
  one runs the handler in a child process of the node binary, where a crash is an ordinary failed attempt. The handler returns to
  the node after a minute without a failure.
- **Rejected:** logging each attempt in advance and charging the loss of a node. That takes `max_attempts` more nodes down, and
  turns healthy slow messages into dead letters under churn.
- **Limit:** a fatal message still ends two nodes, and a further one whenever it reaches an owner after its first 10 s. A program
  that embeds a node with `agent.Run` is not started again, so it has no isolation.
- **Cost:** the code before `agent.Main` may run twice. Two takeovers within 10 s cost a process start and a second replay.
- **Test:** `TestMessageThatEndsItsNodeBecomesADeadLetter`, `TestHandlerIsIsolatedOnlyForAWhileAfterAShortLivedOwner`,
  `TestFatalErrorOfAnIsolatedHandlerFailsItsStep`.

**Gap.** An independent model tester of connectors put the fatal error in a replay, and in a factory: five of nine nodes ended in 4 s.

- **Cause:** the isolation was decided only after the launch and the replay. A child that ended in its factory fell back to the node,
  and standbys ran the handler regardless.
- **Fix:** the launch waits for the decision. Such a child is a failed start, which does not move the task. A standby launches nothing
  until its replica shows a stable owner.
- **Cost:** from a task's third owner on, a custom handler that was not running on the standby is launched only after the log has been
  read. A factory that exits because the node holds its port keeps an isolated task `failed`.
- **Remains:** the standbys of the first two owners run the handler in their nodes. Isolating every
  launch would end the purpose of in-process handlers.
- **Test:** `TestFatalFactoryEndsNoNodeFromTheThirdOwnerOn`, `TestFatalErrorOfAFactoryDoesNotFallBackToTheNode`. `TestHandlerRunsInProcessIfItsProgramBlocks` refutes the lead that a
  program which blocks before `agent.Main` never falls back.
- **Start check:** a tester of this fix ended seven of nine nodes with one repeated update. The check now uses a child process, and the node
  only after 5 s (`TestStartCheckRunsAHandlerInTheNodeOnlyIfItsProcessBlocks`). A slower factory thus needs 5 s more of `--timeout`.

## Independent review

An independent model reviewer did not accept this as inherent. The first lost owner is, because nobody knows of the error before it. The unbounded part is not: the log shows that
consecutive owners were lost without committing the next input, however long each lived.

Sketch of a fix: isolate the handler after two such owners, whatever their lifetime. A false positive under churn costs only a child process, and no attempt.
`agent.Run` could take a command that starts the handler's process.
