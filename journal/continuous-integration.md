# Failures of `make test`

## A refusal arrived up to 2 s after the stall timeout

`TestTwoNodesAcknowledgeNothing` once reported `UNAVAILABLE: no progress within --timeout 5s` instead of
`INSUFFICIENT_REPLICAS`. A gateway learns of a stall only from the reply to a poll, and polls back off to 2 s. In the
simulator the 3 s stall timeout therefore took effect after 4.05 s, or after 4.6 s if the owner was the lost node, because
a failover restarts the backoff. A slower failover then exceeds 5 s. The backoff now ends at the stall timeout, and
`TestPublishIsRefusedWithTwoNodes` requires the refusal within 3.4 s of virtual time in both cases.

## A new member sent no heartbeat for up to 500 ms

The logs of the same test showed a second cause: a node that was killed about 0.4 s after it joined was suspected only
3 s after the join, by the audit. A node chose its observers once before it was a member, found none, and then waited
for the 500 ms limit on such choices. A node without observers now chooses at its next heartbeat.

## A false violation on two workers

At 97% CPU, `TestAllFaultsOnTwoWorkers` once reported that a task had received a message that its producer had not
published. The payload was intact, and the checker later saw it consumed and acknowledged, so two records were out of
order. The likely cause, which was not reproduced: each clock estimate replaced the previous one, however slow its round
trips were, and an error above the link delay of 10 ms sorts a receipt before its publication. An offset now starts at
zero and changes only when a sample contradicts it, so it is exact for workers that share a clock.
