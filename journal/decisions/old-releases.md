# Only the last release shares a cluster with this one

**Problem.** 31 constants and 58 comparisons let nodes of three protocols run together. Every new feature had to be right in each mix, and LOSS-17
existed only there. But stored data of every release must open, and a stored control state says protocol 1 or 2 until the barrier after its last member's upgrade.

**Decision.** Everything new is behind one gate, `State.HasProtocol4`. All other code behaves as at protocol 3, whatever the state says. `controlstate` keeps its
gates, because a start executes stored commands again. While the state is below 3, the API refuses updates, which would then retain neither code nor consumers.

**How an old node is refused.** Dropping its messages is not enough. It accepts those of any version, so it would execute commands without their new fields, store
the result, and return with a different state after its upgrade.

| Option | Outcome |
| --- | --- |
| Refuse the handshake | Works for `53e6b59`. `005bf5f` and `bbb3013` offer the same ALPN name. |
| Send nothing to members whose record has an old version | After the restart of a whole old cluster, all records do, and changing one needs consensus. |
| Raise the version at once, ignoring old members | An old voter, or a node of `bbb3013`, would execute the same barrier with another result. |
| Run no tasks until the version has risen | One vehicle that is away would stop the fleet. |
| Send only to nodes that have shown the current version (chosen) | Until then, a probe replaces each message, and only requests for the view pass. The old node is in a partition, which every protocol already tolerates. |

The last rule applies only below protocol 3, so it costs an upgraded cluster one comparison for each message.

**Old clients.** Their streams lack a run id or a scope, and are refused over HTTP/3. The same requests over TCP may come from a program that follows the manual,
as may every JSON request, so those are refused only where they could lose data.

**Evidence.** `TestKilledClusterOfEachReleaseOpens` opens a directory of each release, written under load and ended with SIGKILL, and reaches protocol 4.
`TestRollingUpgradeUnderFaultsLosesNothing` upgrades from `bbb3013` with that release's clients, and kills owners of both releases and the quorum meanwhile.
`TestNodeOfProtocol2IsSeparatedInBothDirectionsUntilItsUpgrade` checks the filter.

**A surprise.** The scheduler's tests had never raised their state's version, so they measured placement without second standbys. One bound held only for its ten seeds.
