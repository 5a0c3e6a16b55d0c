package epaxos

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
)

// previousRetention is how long the commits of a finished epoch stay in memory. A voter that lags by more needs a
// snapshot.
const previousRetention = 30 * time.Second

// Start loads the stored configuration, if any, and calls Restore and Execute before it returns. If the stored
// snapshot is unusable, the node keeps its votes and fetches another snapshot.
func (g *Group) Start() {
	if !g.storage.hasSnapshot() || g.snapshotEpoch != 0 {
		return
	}
	stored := g.config
	g.snapshotEpoch = stored.Epoch
	snapshot, err := g.storage.readSnapshot()
	if err == nil {
		err = g.application.Restore(stored, snapshot)
	}
	switch {
	case g.config.Epoch != stored.Epoch: // The application has adopted a later configuration.
	case err != nil:
		g.env.Logger.Error("stored consensus snapshot is unusable", "epoch", stored.Epoch, "error", err)
		g.snapshotEpoch = 0
		if g.needsSnapshot() {
			g.download = newDownload(g)
		}
	default:
		g.runStoredConfig()
	}
}

// Adopt reports that the application is at or after the start of config: because it founds the cluster, is forced to
// recover, or has learned so from another node. If this node needs a snapshot for config, Adopt takes it from the
// application. Adopt ignores a configuration older than Config, and panics on an invalid one.
func (g *Group) Adopt(config Config) {
	if config.Epoch == 0 || config.Epoch < g.config.Epoch {
		return
	}
	if err := validateVoters(config.Voters); err != nil {
		panic(fmt.Sprintf("epaxos: adopt epoch %d: %v", config.Epoch, err))
	}
	g.enterConfig(config, g.installSnapshot)
}

// executeInstance passes an instance to the application. Execution, not commit, of a Reconfigure ends the epoch.
func (g *Group) executeInstance(source *replica, id InstanceID, command *Command) {
	epoch := source.config.Epoch
	if id.Coordinator == source.self.index {
		g.proposals.complete(id.Index, command == nil)
	}
	switch {
	case command == nil:
		g.application.Execute(epoch, id, Command{})
	case !command.IsReconfigure():
		g.application.Execute(epoch, id, *command)
	default:
		// No voter executes anything after this instance, so resubmitting the rest cannot duplicate it.
		g.counters.Reconfigurations++
		source.close()
		g.proposals.resubmit(g.proposals.takeInFlight()...)
		g.application.Execute(epoch, id, *command)
		g.Adopt(Config{Epoch: ident.ComputeNextConfigEpoch(epoch, len(command.Voters)), Voters: command.Voters})
	}
}

// enterConfig makes config, which is not older than g.config, the newest known configuration. It calls
// obtainSnapshot if this node needs a snapshot for it. The old replica keeps all its duties until that snapshot is
// installed: every node that executed the Reconfigure may be gone, and then the old epoch must finish it again.
func (g *Group) enterConfig(config Config, obtainSnapshot func()) {
	isNew := config.Epoch > g.config.Epoch
	if isNew {
		g.config = Config{Epoch: config.Epoch, Voters: slices.Clone(config.Voters)}
		g.download, g.handover, g.offer = nil, nil, nil
	}
	if g.needsSnapshot() {
		obtainSnapshot()
	} else if isNew {
		g.deleteState()
	}
	g.submitProposals()
	if isNew {
		for _, listener := range g.listeners {
			listener()
		}
	}
}

// needsSnapshot reports whether this node lacks a snapshot of g.config that it must hold.
//
// Besides the new voters, the voters of the preceding epoch must: each keeps either its votes or the snapshot until
// the handover is complete. So while an old majority survives, it can either finish its epoch or supply the result.
// Any later epoch proves that the handover was completed.
func (g *Group) needsSnapshot() bool {
	_, isVoter := g.config.findVoter(g.env.Self)
	isPrecedingVoter := g.replica != nil && g.config.followsEpoch(g.replica.config.Epoch)
	return g.snapshotEpoch != g.config.Epoch && (isVoter || isPrecedingVoter)
}

// installSnapshot replaces the stored state with the application's, which has reached and stored g.config.
func (g *Group) installSnapshot() {
	g.closeReplica()
	g.download, g.snapshotEpoch = nil, g.config.Epoch
	g.storage.saveConfig(g.config)
	g.runStoredConfig()
}

// runStoredConfig takes this node's role in g.config, whose snapshot it has stored and its application has reached.
func (g *Group) runStoredConfig() {
	config := g.config
	g.env.Store.Sync(func() {
		g.syncedEpoch = config.Epoch
		if g.config.Epoch == config.Epoch {
			g.announceSnapshot()
		}
	})
	self, isVoter := config.findVoter(g.env.Self)
	if !isVoter {
		return
	}
	g.replica = newReplica(g.env, config, g, &g.counters)
	g.absence = &absenceCheck{group: g, replica: g.replica}
	if self.isRestarted {
		g.restart = newRestart(g)
	}
	g.env.Clock.AfterFunc(0, g.replayEarlyMessages)
	g.replica.processCommits()
}

// deleteState ends this node's part in all configurations up to g.config.
func (g *Group) deleteState() {
	g.closeReplica()
	g.handover, g.snapshotEpoch = nil, 0
	g.early, g.earlyBytes = nil, 0
	if g.storage.hasSnapshot() {
		g.storage.saveTombstone(g.config)
	}
}

// closeReplica ends the stored epoch. Commands are still in flight only if this voter has not executed the
// Reconfigure itself, and then it cannot tell whether they preceded it.
func (g *Group) closeReplica() {
	if g.replica == nil {
		return
	}
	g.replica.close()
	for _, unresolved := range g.proposals.takeInFlight() {
		g.abandonProposal(unresolved)
	}
	g.previous, g.replica, g.absence, g.restart = g.replica, nil, nil, nil
	epoch := g.previous.config.Epoch
	g.env.Clock.AfterFunc(previousRetention, func() {
		if g.previous != nil && g.previous.config.Epoch == epoch {
			g.previous = nil
		}
	})
}
