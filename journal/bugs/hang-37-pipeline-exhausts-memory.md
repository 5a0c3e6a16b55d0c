# HANG-37: a pipeline file exhausted the nodes' memory

**Found by** an independent model tester of extreme input, in three ways.

| Input | Cause | Fix |
| --- | --- | --- |
| 256 stages of 1,024 tasks | Nothing bounded tasks or their connections. | A submission or a growing update is refused if a node would get more than 1,200 tasks or 65,536 connections. |
| A constraint of 900 KB | The reason of each unplaced task quoted it. | A reason quotes 500 characters. |
| 6,000 equal keys behind a merge key | The YAML library formats an error for each pair. | Each mapping is checked first, with those that it merges. |

The same check bounds the total size of all definitions, which another tester saw fill small disks.

**Rejected.** A fixed limit per pipeline. It would refuse what 600 nodes can run, and many pipelines would add up.

**Remains.** The estimate uses the members at the time of the request, and spreads other pipelines evenly. A fleet that shrinks
afterwards can exceed it.

**Tests.** `TestFootprintIsBoundedPerNode`, `TestUnmetRequirementIsShort`, `TestRepeatedKeysAreRefusedWithLittleMemory`.
