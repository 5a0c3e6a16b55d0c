# The upgrade from 53e6b59 started every pending timer again

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** a timer of 55 s expired after 105 s.
- **Cause:** that release logs only the calendar time at which a timer was set, and later ones read only logged elapsed time.
- **Fix:** an owner that takes over from one of protocol version 1 sets the timers without any elapsed time again, with the rest
  of their calendar delay and the same ids.
- **Limit:** that one conversion trusts the calendars of two nodes, as the old release did. Time on an old node to which the task
  returns during the upgrade may not count.
- **Cost:** one record per task with such timers.
- **Test:** `TestTimerOfProtocolVersion1KeepsItsCalendarDeadline`.
