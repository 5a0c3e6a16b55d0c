package controlstate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// SetWitnessesByDelta is SetWitnesses with the members that KeptMask selects from the witnesses of Base, and Added, sorted. It
// fails unless their hash is MembersHash. Every node receives each change of witnesses, and a full list is most of its bytes.
// It needs protocol version 4.
type SetWitnessesByDelta struct {
	Tasks       []TaskWitnessChange
	Base        ident.TaskID
	KeptMask    uint32
	Added       []ident.Member
	MembersHash uint64
}

func (o SetWitnessesByDelta) String() string {
	return fmt.Sprintf("set the witnesses of tasks %+v from those of task %s", o.Tasks, o.Base)
}

func (o SetWitnessesByDelta) addKeys(keys *ConflictKeys) {
	SetWitnesses{Tasks: o.Tasks}.addKeys(keys)
	keys.addTaskRead(o.Base)
}

func (o SetWitnessesByDelta) apply(state *State) verdict {
	base, found := state.loadTask(o.Base)
	if !found {
		return taskNotFound
	}
	members := slices.Clone(o.Added)
	for index, member := range base.Witnesses.Members {
		if o.KeptMask&(1<<index) != 0 {
			members = append(members, member)
		}
	}
	if slices.SortFunc(members, ident.Member.Compare); hashMembers(members) != o.MembersHash {
		return witnessesChanged
	}
	return SetWitnesses{Tasks: o.Tasks, Members: members}.apply(state)
}

// hashMembers is part of the disk format.
func hashMembers(members []ident.Member) uint64 {
	var encoded []byte
	for _, member := range members {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, member.Disk), member.Incarnation)
		encoded = append(binary.AppendUvarint(encoded, uint64(len(member.Name))), member.Name...)
	}
	return xxhash.Sum64(encoded)
}

// ShortenWitnessChange returns an operation with the effect of change, unless its base has changed by its execution. It then
// fails without effect. The base is a nearby task with the same members, or else the first task of change.
func (s *State) ShortenWitnessChange(change SetWitnesses) Operation {
	base, found := s.Task(change.Tasks[0].Task)
	if !found || !s.HasProtocol4() || !slices.IsSortedFunc(change.Members, ident.Member.Compare) {
		return change
	}
	if other := s.findTaskWithWitnesses(base.ID, change.Members); other != nil {
		base = other
	}
	delta := SetWitnessesByDelta{Tasks: change.Tasks, Base: base.ID, MembersHash: hashMembers(change.Members)}
	for _, member := range change.Members {
		if index := slices.Index(base.Witnesses.Members, member); index >= 0 && index < 32 {
			delta.KeptMask |= 1 << index
		} else {
			delta.Added = append(delta.Added, member)
		}
	}
	if delta.KeptMask == 0 {
		return change
	}
	return delta
}

func (o SetWitnessesByDelta) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.SetWitnessesByDelta{
		Change: SetWitnesses{Tasks: o.Tasks, Members: o.Added}.encode().GetSetWitnesses(), Base: uint64(o.Base), KeptMask: o.KeptMask, MembersHash: o.MembersHash,
	}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetWitnessesByDelta{SetWitnessesByDelta: encoded}}
}

func decodeSetWitnessesByDelta(encoded *controlstatepb.SetWitnessesByDelta) SetWitnessesByDelta {
	change := decodeSetWitnesses(encoded.GetChange())
	return SetWitnessesByDelta{
		Tasks: change.Tasks, Base: ident.TaskID(encoded.GetBase()), KeptMask: encoded.GetKeptMask(), Added: change.Members, MembersHash: encoded.GetMembersHash(),
	}
}
