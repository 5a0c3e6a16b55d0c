// Package replog implements the replicated log of each task. docs/replicated-log.md states its rules.
//
// A log has one writer, the task's owner. An entry commits when all three replicas have fsynced it, so any one replica
// has every committed entry of its segment, and fencing any one replica stops the owner. The manifest, which lists
// the segments, is stored on a quorum of witnesses. The owner can therefore replace a follower without consensus.
//
// The Service of a node plays three roles:
//
//   - Replica and witness: server.go answers owners from the packages replica and witness; collector.go deletes what
//     is no longer needed, and restorer.go replaces damaged entries.
//   - Owner: one Log per task. failover.go opens it, replication.go commits entries, forwarding.go relieves a full
//     uplink, follower_selector.go chooses followers, followers.go and witnesses.go replace members, repair.go restores
//     the third copy, fetcher.go reads from other nodes, and capacity.go applies backpressure.
//   - Standby: standby.go prepares a failover, and claim.go runs it without an assignment. owner_watcher.go starts
//     it while there is no control quorum. ballots.go lets a live owner outbid a claim.
//
// Handlers only record what they learn and schedule the Log. Once per loop iteration, Log.advanceProtocol derives every action
// from the recorded state, and the outbox sends one batch per peer and class. Nothing runs for a log that has no
// request outstanding.
package replog
