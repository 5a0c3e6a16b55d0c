# Relaying, and tasks after a forced recovery

## Lasting cuts between two live nodes

No detector verdict follows from one bad link, so nothing moved, and an edge across it stalled.

Moving a task needs a quorum and placement that knows links, and does not help a gateway or a failover whose only replica
is behind the cut. A relay below the protocols covers all of these. Periodic pings would cost traffic on every active link,
so a check starts only after three unanswered messages and 1 s. In a one-way cut, at least one side hears nothing; the
other adopts its route. A burst published into a cut was delivered after 2.3, 2.8 and 5.6 s. The slowest case waits for the
backoff of the delivery probes.

A wrong guess: a cut from consumer to producer did not stop five small messages, because they fit in the credit.

## Salvage

A forced recovery left tasks without a witness majority unavailable forever. A flag in the task record would need a command to
clear it. Instead, witness generations carry the cluster generation: an older set means "salvage", and committing the next set
ends that atomically. Surviving witnesses may all have missed the last manifest, so replicas are asked for theirs too.
