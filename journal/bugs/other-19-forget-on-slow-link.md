# OTHER-19: closed producers were never forgotten on a slow link

**Found by** an independent model tester of the clients.

**Symptom.** At a round trip of 1.2 s, each unnamed producer stayed active.

**Cause.** A probe and the request had 1 s together.

**Fix.** The timeout includes three response times.

**Cost.** `Close` can take that much longer.

**Test.** `TestClosedProducerIsForgottenOnSlowLink`.
