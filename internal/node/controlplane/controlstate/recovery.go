package controlstate

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// Recovery tells placement what a takeover of a task needs, and which nodes have it. It is immutable, and only a hint:
// the safety of a log never depends on it.
type Recovery struct {
	// NeedsHotStandby means that the standby runs a second instance of the task.
	NeedsHotStandby bool
	// HasLargeState means that a copy of the log takes longer than a failover may. Only then are the replicas listed.
	HasLargeState bool
	// CompleteReplicas store every entry. FormerReplicas have left the replica set, and store more than a current follower.
	CompleteReplicas, FormerReplicas []ident.Member
}

// Equal reports whether r and other are the same report.
func (r Recovery) Equal(other Recovery) bool {
	return r.NeedsHotStandby == other.NeedsHotStandby && r.HasLargeState == other.HasLargeState &&
		slices.Equal(r.CompleteReplicas, other.CompleteReplicas) && slices.Equal(r.FormerReplicas, other.FormerReplicas)
}

// GetRecovery returns the last report of an owner, or the zero Recovery.
func (t *Task) GetRecovery() Recovery {
	if t.Recovery == nil {
		return Recovery{}
	}
	return *t.Recovery
}

// SetRecovery records the report of the owner of a task whose epoch is Epoch.
type SetRecovery struct {
	Task     ident.TaskID
	Epoch    uint64
	Recovery Recovery
}

func (o SetRecovery) String() string {
	return fmt.Sprintf("set the recovery report of task %s at epoch %d to %+v", o.Task, o.Epoch, o.Recovery)
}
func (o SetRecovery) addKeys(keys *ConflictKeys) { keys.addTask(o.Task) }

func (o SetRecovery) apply(state *State) verdict {
	task, result := state.matchTask(o.Task, o.Epoch)
	if result == succeeded {
		task.Recovery = decodeRecovery(o.Recovery.encode())
		state.storeTask(task)
	}
	return result
}

func (o SetRecovery) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.SetRecovery{Task: uint64(o.Task), Epoch: o.Epoch, Recovery: o.Recovery.encode()}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetRecovery{SetRecovery: encoded}}
}

func decodeSetRecovery(encoded *controlstatepb.SetRecovery) SetRecovery {
	operation := SetRecovery{Task: ident.TaskID(encoded.GetTask()), Epoch: encoded.GetEpoch()}
	if recovery := decodeRecovery(encoded.GetRecovery()); recovery != nil {
		operation.Recovery = *recovery
	}
	return operation
}

// encode returns nil for the zero Recovery.
func (r Recovery) encode() *controlstatepb.Recovery {
	if r.Equal(Recovery{}) {
		return nil
	}
	return &controlstatepb.Recovery{
		NeedsHotStandby: r.NeedsHotStandby, HasLargeState: r.HasLargeState,
		CompleteReplicas: ident.EncodeMembers(r.CompleteReplicas), FormerReplicas: ident.EncodeMembers(r.FormerReplicas),
	}
}

func decodeRecovery(encoded *controlstatepb.Recovery) *Recovery {
	if encoded == nil {
		return nil
	}
	return &Recovery{
		NeedsHotStandby: encoded.GetNeedsHotStandby(), HasLargeState: encoded.GetHasLargeState(),
		CompleteReplicas: append([]ident.Member(nil), ident.DecodeMembers(encoded.GetCompleteReplicas())...),
		FormerReplicas:   append([]ident.Member(nil), ident.DecodeMembers(encoded.GetFormerReplicas())...),
	}
}
