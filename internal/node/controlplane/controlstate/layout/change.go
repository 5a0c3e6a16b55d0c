package layout

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Update is the replacement of a pipeline's definition.
type Update struct {
	Definition *furrowv1.PipelineSpec
	// Revision is that of Definition.
	Revision uint64
	// Consumers holds, for each stage of Definition, the consumers for which it retains its outputs from now on. It may be empty.
	Consumers []*controlstatepb.Consumers
	// KeptStages holds the indexes of the removed stages whose code a stage of the same name does not replace.
	KeptStages []uint32
	// ProtocolVersion is that of the cluster.
	ProtocolVersion uint32
	// IsNeverAssigned reports whether a task has never had an owner. It is required from InheritanceProtocolVersion.
	IsNeverAssigned func(ident.TaskID) bool
}

// change builds the record that follows an Update.
type change struct {
	Update
	spec    *furrowv1.PipelineSpec
	history *controlstatepb.Layout
	// version is the second of the update's versions.
	version uint64
}

// ApplyUpdate returns the spec and the history of the pipeline's record after update.
func (g Graph) ApplyUpdate(update Update) (*furrowv1.PipelineSpec, *controlstatepb.Layout, error) {
	recorded := &furrowv1.PipelineSpec{Name: update.Definition.Name, Priority: update.Definition.Priority, Stages: g.stages}
	current := spec.GetDefinition(recorded)
	if err := spec.CheckRewiring(current, update.Definition); err != nil {
		return nil, nil, err
	}
	c := &change{Update: update, spec: proto.CloneOf(recorded), history: proto.CloneOf(g.Layout), version: 2 * update.Revision}
	for index, stage := range c.spec.Stages {
		if spec.GetStage(update.Definition, spec.GetDefinedName(stage)) == nil {
			c.endStage(index)
		}
	}
	for _, stage := range update.Definition.Stages {
		c.defineStage(proto.CloneOf(stage))
	}
	if count := len(c.spec.Stages); count > ident.MaxStages {
		return nil, nil, errcode.New(errcode.TooLarge, "the pipeline would have had %d stages, which exceeds the limit of %d; "+
			"each added or rescaled stage counts for as long as the pipeline exists", count, ident.MaxStages)
	}
	if !spec.HasSameGraph(current, update.Definition) {
		c.history.Version = c.version
		c.connectStages()
		c.assignConsumers()
	}
	if update.ProtocolVersion >= InheritanceProtocolVersion {
		c.recordOutputs(g)
	}
	if c.history.Version == 0 {
		return c.spec, nil, nil
	}
	return c.spec, c.history, nil
}

// endStage retires a stage, whose tasks end after their inputs.
func (c *change) endStage(index int) {
	if stage := c.spec.Stages[index]; c.history.Stages[index].EndVersion == 0 {
		stage.Name, stage.Inputs = spec.FormatRetiredName(stage, index), nil
		c.history.Stages[index].EndVersion = c.version
	}
}

func (c *change) defineStage(stage *furrowv1.StageSpec) {
	for index, earlier := range c.spec.Stages {
		// The tasks of a removed stage may fail before their end. Adding the stage again is the way to correct their code.
		if history := c.history.Stages[index]; spec.IsRetired(earlier) && spec.GetDefinedName(earlier) == stage.Name &&
			earlier.Placement == stage.Placement && history.HandoverVersion == 0 && !history.IsDeleted && !slices.Contains(c.KeptStages, uint32(index)) {
			corrected := proto.CloneOf(stage)
			corrected.Name, corrected.Inputs, corrected.Parallelism = earlier.Name, nil, earlier.Parallelism
			c.spec.Stages[index] = corrected
		}
	}
	index, found := spec.FindStage(c.spec, stage.Name)
	if found && c.spec.Stages[index].Parallelism == stage.Parallelism {
		c.spec.Stages[index] = stage
	} else {
		if found {
			c.handOverStage(index, len(c.spec.Stages))
		}
		c.spec.Stages, c.history.Stages = append(c.spec.Stages, stage), append(c.history.Stages, &controlstatepb.StageLayout{})
	}
	if entry := spec.GetStage(c.spec, spec.FormatEntryName(stage)); entry != nil {
		stage.Inputs, entry.Constraints, entry.ConstraintLists = []string{entry.Name}, stage.Constraints, stage.ConstraintLists
	}
}

// handOverStage connects a stage to its successor alone. Its tasks need no code and no resources from then on.
func (c *change) handOverStage(index, successorIndex int) {
	stage, handoverVersion := c.spec.Stages[index], c.version-1
	c.spec.Stages[index] = &furrowv1.StageSpec{Name: spec.FormatEntryName(stage), Parallelism: stage.Parallelism, DeadLetter: spec.HasDeadLetters(stage)}
	if len(stage.Inputs) > 0 {
		c.endStage(index)
	}
	c.history.Stages[index].HandoverVersion = handoverVersion
	for _, connection := range c.history.Connections {
		if int(connection.SenderIndex) == index && connection.CloseVersion == 0 {
			connection.CloseVersion = handoverVersion
		}
	}
	c.openConnection(index, successorIndex, handoverVersion)
}

// connectStages closes and opens connections, so that the open ones are the inputs of the stages. The
// handover of a source closes too, so that an end marker follows the state, and another connection carries later messages.
func (c *change) connectStages() {
	isOpen := map[[2]int]bool{}
	for _, connection := range c.history.Connections {
		sender, receiver := int(connection.SenderIndex), int(connection.ReceiverIndex)
		switch {
		case connection.CloseVersion != 0:
		case slices.Contains(c.spec.Stages[receiver].Inputs, c.spec.Stages[sender].Name) && !isHandover(connection):
			isOpen[[2]int{sender, receiver}] = true
		default:
			connection.CloseVersion = c.version
		}
	}
	for sender := range c.spec.Stages {
		for _, receiver := range spec.ListReaders(c.spec, sender) {
			if !isOpen[[2]int{sender, receiver}] {
				c.openConnection(sender, receiver, c.version)
			}
		}
	}
	for _, index := range spec.ListFinals(c.spec) {
		c.history.Stages[index].HasResults = true
	}
}

func (c *change) openConnection(sender, receiver int, version uint64) {
	c.history.Connections = append(c.history.Connections,
		&controlstatepb.Connection{SenderIndex: uint32(sender), ReceiverIndex: uint32(receiver), OpenVersion: version})
}

func (c *change) assignConsumers() {
	for definitionIndex, consumers := range c.Consumers[:min(len(c.Consumers), len(c.Definition.Stages))] {
		if index, _ := spec.FindStage(c.spec, c.Definition.Stages[definitionIndex].Name); consumers.SizeVT() > 0 {
			c.history.Stages[index].Consumers, c.history.Stages[index].ConsumersVersion = consumers, c.version
		}
	}
}

// ReleaseTask returns the spec's stages and the history after the release of a task of an ended stage. With its last
// task, the stage is deleted.
func (g Graph) ReleaseTask(id ident.TaskID, resultCount, deadLetterCount uint64, protocolVersion uint32) ([]*furrowv1.StageSpec, *controlstatepb.Layout) {
	stages, history, index := slices.Clone(g.stages), proto.CloneOf(g.Layout), id.StageIndex()
	released := history.Stages[index]
	if partition := uint32(id.Partition()); !slices.Contains(released.ReleasedPartitions, partition) {
		released.ReleasedPartitions = append(released.ReleasedPartitions, partition)
		released.ResultCount, released.DeadLetterCount = released.ResultCount+resultCount, released.DeadLetterCount+deadLetterCount
	}
	if len(released.ReleasedPartitions) == len(g.ListTasks(index)) {
		history.Stages[index] = &controlstatepb.StageLayout{
			EndVersion: released.EndVersion, IsDeleted: true, ResultCount: released.ResultCount, DeadLetterCount: released.DeadLetterCount,
			HadDeadLetters:    released.HadDeadLetters || spec.HasDeadLetters(stages[index]) && protocolVersion >= InheritanceProtocolVersion,
			OrphanedConsumers: released.OrphanedConsumers,
		}
		stages[index] = &furrowv1.StageSpec{Name: stages[index].Name}
		removeOrigin(history, index)
		Graph{Layout: history, id: g.id, stages: stages}.pruneOrphanedConsumers()
	}
	return stages, history
}
