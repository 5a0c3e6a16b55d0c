# HANG-72: a planned move stopped a task whose witnesses were down

**Found by** an independent model tester of the core. Seven of twelve nodes were switched off together, and the tasks on the others kept
running with 4 of 11 witnesses. A minute later the rebalancer began to move them, and each was then `data_unavailable`.

**Cause.** A new owner must fence the witnesses, and no planned assignment checked that it could.

**Fix.** A live owner keeps a task while most of its witnesses are Down or have lost their disks. That covers rebalancing, shedding,
drains and degraded owners; `task move` fails with `CONFLICT`.

**Cost.** The drain of such an owner waits for the witnesses.

**Test.** `TestRunningTaskStaysWhileMostOfItsWitnessesAreDown`.
