# The MQTT source dropped a new message that had a reused packet id

**Found by** its authors, as a gap in their proof. An independent model tester closed it.

**Symptom.** A new message was taken for a repetition if it had the packet id and the content of a logged one, and its first delivery was interrupted.

**Cause.** The source inferred from the ids so far that the broker counts through all of them. No observation proves that: a broker can number a backlog
consecutively and then reuse the lowest free id, and a delayed acknowledgement looks like counting.

**Fix.** The source withholds the acknowledgement of its newest logged message until a later one has committed. That id cannot be reused, and the broker must send it again,
after all older unacknowledged messages. The source drops a run of `DUP` packets only when it equals the end of its history, up to that message. After a partial match it
deletes the history, reconnects, and keeps everything. After a second without a message and an answered ping, it logs the deletion of the history, and then acknowledges the last one.
A new session is subscribed only after the deletion of the old history has committed.

Other brokers needed three more rules. RabbitMQ 4.2 numbers each connection's messages from 1, against the protocol, so a run from id 1 is kept if its first content recurs.
Mochi 2.7.9 refuses a subscription whose packet id it uses itself, so that is repeated. The hashes include the task's id, so an imported history matches nothing.

**Rejected.**

| Option | Reason |
| --- | --- |
| Drop nothing | Up to 4,096 duplicates with each failover. |
| Prove the numbering with a ping instead of a delay | Ids may be assigned when a message is queued, before the acknowledgement. |
| Never acknowledge the last message | A broker with a window of one would stop, and a new pipeline with the same `client_id` would always get a duplicate. |
| Drop a repetition in any order | An older id may have been reused. |

**Cost.** One more commit for each idle period. A duplicate if the connection ends between that commit and the acknowledgement, or if the broker repeats in another order.

**Tests.** `mqtt_redelivery_test.go`, against a broker that always takes the lowest free id.
