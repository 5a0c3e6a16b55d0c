# HANG-84: a restart within the process ended a node that had gained a second network

**Found by** an independent model tester, by reading. A model developer reproduced it in a test of `daemon`.

**Symptom.** After damaged votes or lost disk space, a node without `advertise` exited with "set --advertise".

**Cause.** Each incarnation derived its address again, and a start refuses to choose among several networks.

**Fix.** In that case, a restart keeps the last address of the previous incarnation. A new process still needs `advertise`.

**Cost.** None.

**Test.** `TestRestartKeepsTheDerivedAddressBesideASecondNetwork`.
