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
