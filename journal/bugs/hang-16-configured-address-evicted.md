# HANG-16: a client evicted its configured address

**Found by** an independent model tester of field conditions.

**Symptom.** After 64 learned addresses had gone, a Python client never found the healthy node of its configuration.

**Cause.** Both clients evicted the least recently useful address, whatever its origin.

**Fix.** Configured addresses are never evicted. After two unanswered attempts, Python tries up to 16 of them and the next 16
learned ones in parallel.

**Rejected.** Only keeping the address: 64 dead ones at 3 s each exceed any timeout.

**Cost.** Up to 32 short connections after a second failure.

**Test.** `test_configured_address_outlasts_learned_ones` and `TestConfiguredAddressIsNeverEvicted`.
