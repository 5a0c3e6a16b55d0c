// Package view holds one node's copy of the control state, with what is needed to pass it on and to reload it.
//
// Every node executes commands in an order that respects their conflicts, so the set that it has executed is closed
// under "conflicts with and precedes". The union of two such sets is closed too. A view may therefore take entries
// from any mix of sources, in each source's order, skipping those that it has. It never goes backwards.
package view

import (
	"fmt"
	"log/slog"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/epaxos"
	"furrow.example/furrow/internal/platform"
)

// View is a control state and its position.
type View struct {
	logger   *slog.Logger
	clock    platform.Clock
	state    *controlstate.State
	position Position
	backlog  backlog
	storage  *storage
	// hasUrgentEntry is the value of HasUrgentEntry.
	hasUrgentEntry bool
}

// Load returns the view that env.Store holds, or an empty one. It may be arbitrarily old.
func Load(env platform.Env) *View {
	view := &View{logger: env.Logger, clock: env.Clock, state: controlstate.NewState(), storage: newStorage(env)}
	for snapshot, entries := range view.storage.readCheckpoints() {
		if _, err := view.restoreSnapshot(snapshot); err != nil {
			env.Logger.Warn("ignoring stored control snapshot", "error", err)
			continue
		}
		for _, entry := range entries {
			view.executeCommand(entry)
		}
	}
	if view.HasCluster() {
		view.storage.writeSnapshot(encodeSnapshot(view.state, view.position))
	}
	return view
}

// State returns the state. The pointer never changes.
func (v *View) State() *controlstate.State { return v.state }

// Position returns the set of commands that the state reflects.
func (v *View) Position() Position { return v.position }

// HasCluster reports whether the view belongs to a cluster.
func (v *View) HasCluster() bool { return v.position.epoch != 0 }

// NewEntry returns the entry for an executed command.
func NewEntry(epoch uint64, id epaxos.InstanceID, command epaxos.Command) *controlpb.Entry {
	return &controlpb.Entry{
		Epoch: epoch, Instance: encodeInstance(id), Batch: command.Payload, Voters: ident.EncodeMembers(command.Voters),
	}
}

// Apply executes entry, unless the view has it. The view must have everything that preceded it at its source.
func (v *View) Apply(entry *controlpb.Entry) {
	switch {
	case !v.executeCommand(entry):
	case !v.storage.appendEntry(entry):
		v.storage.writeSnapshot(encodeSnapshot(v.state, v.position))
	case v.storage.needsCheckpoint():
		v.EncodeSnapshot(v.storage.startCheckpoint())
	}
}

func (v *View) executeCommand(entry *controlpb.Entry) (isNew bool) {
	if !v.HasCluster() || entry.GetEpoch() != v.position.epoch || v.position.hasEntry(entry) ||
		len(entry.GetVoters()) > epaxos.MaxVoters {
		return false
	}
	if err := v.executeBatch(entry.GetBatch()); err != nil {
		// Every node stops at the same request, so the views stay equal.
		v.logger.Error("skipping malformed control command", "epoch", entry.GetEpoch(), "error", err)
	}
	if len(entry.GetVoters()) > 0 {
		v.state.Reconfigure(ident.DecodeMembers(entry.GetVoters()))
	}
	v.position = v.position.addEntry(entry)
	v.backlog.append(entry, max(minBacklogBytes, backlogBytesPerNode*v.state.CountNodes()))
	return true
}

func (v *View) executeBatch(payload []byte) error {
	var batch controlstatepb.Batch
	if err := batch.UnmarshalVT(payload); err != nil {
		return err
	}
	for _, encoded := range batch.GetRequests() {
		request, err := controlstate.DecodeRequest(encoded)
		if err != nil {
			return err
		}
		v.state.Execute(request)
		v.hasUrgentEntry = v.hasUrgentEntry || slices.ContainsFunc(request.Operations, isUrgent)
	}
	return nil
}

// isUrgent is false for the most frequent operations, for which no failover waits.
func isUrgent(operation controlstate.Operation) bool {
	switch operation.(type) {
	case controlstate.SetLoad, controlstate.SetRecovery, controlstate.SetWitnesses, controlstate.SetWitnessesByDelta:
		return false
	default:
		return true
	}
}

// ListEntriesAfter returns the entries that this view has and position lacks, in execution order.
// found is false if some of them are no longer retained, so that only a snapshot can replace them.
func (v *View) ListEntriesAfter(position Position) (entries []*controlpb.Entry, found bool) {
	if ident.IsFoundingConfigEpoch(position.epoch) && position.epoch != v.position.epoch { // It may be on a fork.
		return nil, false
	}
	return v.backlog.listAfter(position)
}

// TakeNewEntries returns the entries applied since the previous call or the last snapshot, or nil if there are none.
func (v *View) TakeNewEntries() *controlpb.Entries {
	v.hasUrgentEntry = false
	return v.backlog.takeNew(v.position)
}

// HasUrgentEntry reports whether another node may be waiting for an entry that TakeNewEntries has not returned yet.
func (v *View) HasUrgentEntry() bool { return v.hasUrgentEntry }

// Install replaces the view with snapshot if that is strictly ahead, and otherwise leaves it unchanged.
func (v *View) Install(snapshot []byte) error {
	isAdopted, err := v.restoreSnapshot(snapshot)
	if isAdopted {
		v.storage.writeSnapshot(snapshot)
	}
	return err
}

func (v *View) restoreSnapshot(snapshot []byte) (isAdopted bool, err error) {
	state, position, err := decodeSnapshot(snapshot, v.state)
	switch {
	case err != nil:
		return false, fmt.Errorf("decode control snapshot: %w", err)
	case v.HasCluster() && state.ClusterID() != v.state.ClusterID():
		return false, fmt.Errorf("control snapshot has cluster id %x, expected %x", state.ClusterID(), v.state.ClusterID())
	case v.position.Covers(position) || !position.Covers(v.position):
		return false, nil
	}
	v.state.Replace(state)
	v.position, v.backlog = position, newBacklog(position)
	return true, nil
}

// Fork changes the state without consensus, for bootstrap and forced recovery. change must move it to a configuration
// epoch that no other node uses.
func (v *View) Fork(change func(*controlstate.State)) {
	change(v.state)
	v.position = Position{epoch: v.state.ConfigEpoch()}
	v.backlog = newBacklog(v.position)
	v.storage.writeSnapshot(encodeSnapshot(v.state, v.position))
}
