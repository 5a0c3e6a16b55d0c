# HANG-57: the advised remedy after a recovery was refused

**Found by** an independent model tester of the operator's tools. Two survivors restarted after a forced recovery. The status
advised `cluster bootstrap`, which waited for the lost nodes' join addresses.

**Fix.** After a recovery the status advises another `cluster recover --force`, which expects missing nodes.

**Test.** `TestSoleVoterThatRestartsAfterARecoveryNamesAWorkingRemedy`.
