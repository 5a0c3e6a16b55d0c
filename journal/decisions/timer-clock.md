# The clock of durable timers

## Problem

A new owner subtracted the calendar time of the step that set a timer from its own. A timer of 2 minutes from a node whose
clock said 1970 fired after 1.6 s. With successors whose clocks were behind, each failover restarted the timer, and one of
10 minutes had not fired after 12.

## Options

| Option | Verdict |
| --- | --- |
| Restart the whole delay at each failover | Never early, but a timer that is longer than the time between failovers never fires. |
| Trust calendar clocks that look plausible | A clock that is 10 minutes ahead looks like an outage of 10 minutes. |
| Let followers measure the time since they stored the step | Counts outages, but followers are replaced and restarted as often as owners. |
| **Log the time that each owner measured on its monotonic clock** | Chosen, and the only one built. |

While a timer is pending, each step carries the time since the previous one, in about 5 bytes. An idle task appends an
empty record for it, after 1 s and then at doubling intervals up to 10 s. The doubling keeps short-lived owners making
progress. Logged durations never overlap, so their sum is a lower bound. A node of protocol version 1 ignores them, which
only lowers the bound for its successor; while it is the owner, it still uses its calendar clock.

## Cost

A failover delays a timer by the outage and at most 10 s. With a failover every 67 s, a timer of 10 minutes fired after
10 min 36 s (`TestTimerOutlastsManyOwners`). Time during which the fleet is off does not count. An idle task with a
pending timer commits six small entries a minute, where it committed none.
