# WRONG-10: the advice after a failed `publish --append` stored the input twice

**Found by** an independent model tester of the clients.

**Symptom.** Without `--producer`, the error advised adding `--producer NAME`. With the command's `--append`, that appended the
input again.

**Cause.** The advice ignored `--append` for an unnamed producer.

**Fix.** It also says to omit `--append`. The false report of a deleted pipeline went with WRONG-6.

**Cost.** None.

**Test.** "advice after an unnamed append adds no duplicates" in `TestClients`.
