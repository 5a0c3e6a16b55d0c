# HANG-75: repairs of unconsumed backlogs nearly stopped other pipelines

- **Found by** an independent model tester of the core, once, on five real nodes of 64 MiB with five unconsumed pipelines.
- **Symptom.** After several outages, a pipeline whose consumer was reading stayed `blocked` for 150 s, with logs of only 130 to 300 KB.
- **Cause.** Each repair could take two thirds of the space that was left to working sets. The rule was meant for small logs, but
  saw only the bytes copied so far. So every large log left an incomplete copy there, and the space shrank geometrically.
- **Fix.** A repair shares that space only if all of its missing entries fit, which the owner estimates from the mean size of
  its own entries. Within the last 1/32 of the capacity there, a repair leaves twice its size, which bounds complete copies too.
- **Rejected.** Without any share, [repairs starved](../decisions/disk-admission.md) among many blocked logs.
- **Cost.** On disks with less than about 1/8 free, some logs wait longer for their third replica. An owner with a few large
  entries can overestimate the rest, and then waits for more free space than it needs. `small_disks` was not run again.
- **The estimate,** by reading. For a follower, it is capped by the difference of the two replicas' sizes. Only an owner's own repair can
  overestimate, which costs it only the share: `AdmitsRepair` admits it without any estimate above the documented 1/8.
- **Tests.** `TestRepairsThatDoNotFitLeaveSpaceToAnotherPipeline`: 2 s of messages took up to 13 s.
  They now take at most 3.6 s. `TestSuccessiveRepairsLeaveAQuotaToAnEmptyLog` and `TestRepairSharesTheSpaceOfWorkingSetsOnlyIfItCanFinish` cover the two rules.
