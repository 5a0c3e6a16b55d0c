package controlstate

import (
	"encoding/binary"
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/ident/identpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

func (n *Node) encode() *controlstatepb.Node {
	return &controlstatepb.Node{
		Member: n.Member.Encode(), Address: n.Address, ApiAddress: n.APIAddress, Zone: n.Zone, Labels: n.Labels,
		Cpu: n.CPU, MemoryBytes: n.MemoryBytes, DiskLimit: n.DiskLimit, Handlers: n.encodeHandlers(),
		Status: uint32(n.Status), WasDraining: n.WasDraining, JoinCount: n.JoinCount, Version: n.Version, IsStopping: n.IsStopping,
		MeasuredCell: n.MeasuredCell,
	}
}

func decodeNode(encoded *controlstatepb.Node) *Node {
	node := &Node{
		Member:      ident.DecodeMember(encoded.GetMember()),
		Address:     encoded.GetAddress(),
		APIAddress:  encoded.GetApiAddress(),
		Zone:        encoded.GetZone(),
		Labels:      encoded.GetLabels(),
		CPU:         encoded.GetCpu(),
		MemoryBytes: encoded.GetMemoryBytes(),
		DiskLimit:   encoded.GetDiskLimit(),
		Status:      NodeStatus(min(encoded.GetStatus(), uint32(NodeDegraded))),
		IsStopping:  encoded.GetIsStopping(),
		WasDraining: encoded.GetWasDraining(),
		JoinCount:   encoded.GetJoinCount(),
		Version:     encoded.GetVersion(),
	}
	node.MeasuredCell = encoded.GetMeasuredCell()
	node.decodeHandlers(encoded.GetHandlers())
	return node
}

func (p *Pipeline) encode() *controlstatepb.Pipeline {
	return &controlstatepb.Pipeline{
		Id: uint64(p.ID), Spec: p.Spec, Revision: p.Revision, IsPaused: p.IsPaused, Version: p.Version, Home: p.Home,
		CodeRevisions: p.CodeRevisions, RetiredCode: p.RetiredCode, Layout: p.Layout, Imports: p.Imports, ConsumerDeletions: p.ConsumerDeletions,
	}
}

func decodePipeline(encoded *controlstatepb.Pipeline) *Pipeline {
	return &Pipeline{
		ID:                ident.PipelineID(encoded.GetId()),
		Spec:              encoded.GetSpec(),
		Layout:            encoded.GetLayout(),
		Imports:           encoded.GetImports(),
		ConsumerDeletions: encoded.GetConsumerDeletions(),
		Revision:          encoded.GetRevision(),
		CodeRevisions:     encoded.GetCodeRevisions(),
		RetiredCode:       encoded.GetRetiredCode(),
		IsPaused:          encoded.GetIsPaused(),
		Home:              encoded.GetHome(),
		Version:           encoded.GetVersion(),
	}
}

// encodeRequiredMember encodes the zero Member as an empty message, for lists and oneofs, which cannot hold nil.
func encodeRequiredMember(member ident.Member) *identpb.Member {
	if member.IsZero() {
		return &identpb.Member{}
	}
	return member.Encode()
}

// EncodeTasks returns the wire form of task records.
func EncodeTasks(tasks []*Task) *controlstatepb.TaskList {
	return newTaskEncoder().encodeTasks(tasks)
}

// taskEncoder encodes one list in parts. A part may refer to the members and witness sets of earlier ones.
type taskEncoder struct {
	list              *controlstatepb.TaskList
	memberIndexes     map[ident.Member]uint32
	witnessSetIndexes map[string]uint32
}

func newTaskEncoder() *taskEncoder {
	return &taskEncoder{memberIndexes: map[ident.Member]uint32{}, witnessSetIndexes: map[string]uint32{}}
}

func (e *taskEncoder) encodeTasks(tasks []*Task) *controlstatepb.TaskList {
	e.list = &controlstatepb.TaskList{}
	for _, task := range tasks {
		e.list.Tasks = append(e.list.Tasks, &controlstatepb.TaskList_Task{
			Id:                uint64(task.ID),
			OwnerIndex:        e.internMember(task.Owner),
			Epoch:             task.Epoch,
			Standby:           task.Standby,
			SecondStandby:     task.SecondStandby,
			HasClaims:         task.HasClaims,
			IsLogOnly:         task.IsLogOnly,
			FormerOwner:       task.FormerOwner,
			Recovery:          task.GetRecovery().encode(),
			MoveId:            task.MoveID,
			MinRevision:       task.MinRevision,
			KibPerSecond:      task.KiBPerSecond,
			WitnessGeneration: task.Witnesses.Generation,
			WitnessSetIndex:   e.internWitnessSet(task.Witnesses.Members),
			Version:           task.Version,
		})
	}
	return e.list
}

func (e *taskEncoder) internMember(member ident.Member) uint32 {
	index, found := e.memberIndexes[member]
	if !found {
		index = uint32(len(e.memberIndexes))
		e.memberIndexes[member] = index
		e.list.Members = append(e.list.Members, encodeRequiredMember(member))
	}
	return index
}

func (e *taskEncoder) internWitnessSet(members []ident.Member) uint32 {
	memberIndexes := make([]uint32, len(members))
	key := make([]byte, 0, 64)
	for index, member := range members {
		memberIndexes[index] = e.internMember(member)
		key = binary.LittleEndian.AppendUint32(key, memberIndexes[index])
	}
	index, found := e.witnessSetIndexes[string(key)]
	if !found {
		index = uint32(len(e.witnessSetIndexes))
		e.witnessSetIndexes[string(key)] = index
		e.list.WitnessSets = append(e.list.WitnessSets, &controlstatepb.TaskList_WitnessSet{MemberIndexes: memberIndexes})
	}
	return index
}

// DecodeTasks is the inverse of EncodeTasks.
func DecodeTasks(list *controlstatepb.TaskList) ([]*Task, error) {
	members := ident.DecodeMembers(list.GetMembers())
	witnessSets := make([][]ident.Member, len(list.GetWitnessSets()))
	for setIndex, set := range list.GetWitnessSets() {
		if count := len(set.GetMemberIndexes()); count > 0 {
			witnessSets[setIndex] = make([]ident.Member, count)
		}
		for index, memberIndex := range set.GetMemberIndexes() {
			if memberIndex >= uint32(len(members)) {
				return nil, fmt.Errorf("decode tasks: member index %d exceeds member count %d", memberIndex, len(members))
			}
			witnessSets[setIndex][index] = members[memberIndex]
		}
	}
	tasks := make([]*Task, len(list.GetTasks()))
	for index, task := range list.GetTasks() {
		if task.GetOwnerIndex() >= uint32(len(members)) || task.GetWitnessSetIndex() >= uint32(len(witnessSets)) {
			return nil, fmt.Errorf("decode tasks: owner index %d or witness set index %d is out of range",
				task.GetOwnerIndex(), task.GetWitnessSetIndex())
		}
		tasks[index] = &Task{
			ID:            ident.TaskID(task.GetId()),
			Owner:         members[task.GetOwnerIndex()],
			Epoch:         task.GetEpoch(),
			Standby:       task.GetStandby(),
			SecondStandby: task.GetSecondStandby(),
			HasClaims:     task.GetHasClaims(),
			IsLogOnly:     task.GetIsLogOnly(),
			FormerOwner:   task.GetFormerOwner(),
			Recovery:      decodeRecovery(task.GetRecovery()),
			MoveID:        task.GetMoveId(),
			MinRevision:   task.GetMinRevision(),
			KiBPerSecond:  task.GetKibPerSecond(),
			Witnesses:     WitnessSet{Generation: task.GetWitnessGeneration(), Members: witnessSets[task.GetWitnessSetIndex()]},
			Version:       task.GetVersion(),
		}
	}
	return tasks, nil
}
