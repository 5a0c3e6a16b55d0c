# A restarted founder

## Problem

The founder's disk was copied after the bootstrap, and restored when the cluster had five nodes. With two new nodes in a
partition it formed a second cluster, which accepted a pipeline. Both had configuration 2,000,000, so they stayed apart after
healing. The jump of the epoch (three-voters.md) defeats only a fork that stays below three voters.

## Options

That disk equals the disk of a founder that has merely restarted, so the evidence has to come from elsewhere.

| Option | Result |
| --- | --- |
| Only the process that ran the bootstrap may vote alone; after a restart, the operator repeats it | Exact, but a power loss during the first minutes, or a restart to set `join`, would always need the authority's key. Kept for a founder with nobody to ask. |
| A time limit after the bootstrap | Not built. Safety would depend on calendar time. |
| Ask the nodes that want to join | Not enough: new nodes know nothing. |
| Ask the join addresses, the recorded members, and their join addresses in turn; all must answer | Chosen. It is the check of the bootstrap itself, made transitive. Nothing is stored, so it covers disks of format 1, and the survivor of a forced recovery. |

Fault case 6 restarted a founder without join addresses, whose peers named only it, and expected growth. That is the fork's
exact input. The test now expects unattended growth with join addresses, and repeats the bootstrap without them.

## Not solved

If none of those addresses leads to a node that knows the grown cluster, or to a silent one, the copy still founds a second cluster.
