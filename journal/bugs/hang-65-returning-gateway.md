# HANG-65: a gateway that returned after a forced recovery stopped a task

**Found by** an independent model tester of the operator's tools.

**Symptom.** A new `publish` or a spool on a node of the discarded side made the recovered task `data_unavailable`.

**Cause.** The gateway remembered the acknowledgements of the discarded generation, and the task took them as proof of a loss.

**Fix.** The gateway drops them when it meets an owner of a later generation, unless its client continues after them. That client has seen lost
messages, so the task stops as documented. A spool instead reports the loss, and holds the messages that it had in flight.

**Cost.** None.

**Test.** `TestReturningGatewayDoesNotStopARecoveredTask`.
