package controlstate

import (
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// SetSpoolDisk records whether the disk of Member has or may get spooled messages. That record
// replaces any other of the node's name, and outlasts the node's own. It fails unless Member is the node's latest run.
type SetSpoolDisk struct {
	Member     ident.Member
	IsRecorded bool
}

func (o SetSpoolDisk) String() string {
	return fmt.Sprintf("set the spool disk of node %s to recorded=%t", o.Member, o.IsRecorded)
}
func (o SetSpoolDisk) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Member.Name)) }

func (o SetSpoolDisk) apply(state *State) verdict {
	_, result := state.matchLiveNode(o.Member)
	switch {
	case result != succeeded:
	case o.IsRecorded:
		state.spoolDisks.put(o.Member.Name, o.Member)
	default:
		state.spoolDisks.remove(o.Member.Name)
	}
	return result
}

func (o SetSpoolDisk) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.SetSpoolDisk{Member: encodeRequiredMember(o.Member), IsRecorded: o.IsRecorded}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetSpoolDisk{SetSpoolDisk: encoded}}
}

// GetSpoolDisk returns the run of the named node whose SetSpoolDisk is in effect.
func (s *State) GetSpoolDisk(name string) (_ ident.Member, found bool) { return s.spoolDisks.get(name) }
