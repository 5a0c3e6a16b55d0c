// Package layout records how a pipeline's graph has changed, and tells each task what to read and where to send.
//
// A change never alters an existing task's partition of the keys. A rescaled stage gets new tasks under a new stage
// index, and connections between stages open and close at numbered versions. Three local rules then keep every key's
// messages complete and in order, without any coordination between tasks:
//
//  1. A task logs the version by which it routes. The same record puts an end marker on each edge that closes.
//  2. A task reads an edge only after the end markers of all its edges that closed when that one opened, or earlier.
//     An edge that only replaces one from a rescaled stage waits for that one alone.
//  3. A retired task reaches its end version only after the end markers of all its inputs, and after it has sent its state.
//
// An update has two versions. At the first, the tasks of a rescaled stage close their outputs, and connect to their
// successors instead. They send their state there, then an end marker with that version, which closes nothing, and then
// their inputs. A successor reads those only after the state of all its predecessors. The second version has all other changes.
package layout

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ProtocolVersion is the protocol version from which a pipeline's graph can change.
const ProtocolVersion = 2

// GetRevision returns the revision of the update that has the given version.
func GetRevision(version uint64) uint64 { return (version + 1) / 2 }

// Graph is the immutable history of one pipeline.
type Graph struct {
	*controlstatepb.Layout
	id     ident.PipelineID
	stages []*furrowv1.StageSpec
}

// NewGraph returns the Graph of a pipeline's record. history is nil if the graph has never changed.
func NewGraph(id ident.PipelineID, recorded *furrowv1.PipelineSpec, history *controlstatepb.Layout) Graph {
	if history == nil {
		history = &controlstatepb.Layout{}
		for index := range recorded.Stages {
			readers := spec.ListReaders(recorded, index)
			history.Stages = append(history.Stages, &controlstatepb.StageLayout{HasResults: len(readers) == 0})
			for _, reader := range readers {
				history.Connections = append(history.Connections, &controlstatepb.Connection{SenderIndex: uint32(index), ReceiverIndex: uint32(reader)})
			}
		}
	}
	return Graph{Layout: history, id: id, stages: recorded.Stages}
}

// ListTasks returns the tasks of a stage that have not been deleted.
func (g Graph) ListTasks(stageIndex int) (tasks []ident.TaskID) {
	if !g.Stages[stageIndex].IsDeleted {
		for partition := range int(max(1, g.stages[stageIndex].Parallelism)) {
			tasks = append(tasks, ident.NewTaskID(g.id, stageIndex, partition))
		}
	}
	return tasks
}

// ListReaders returns the stages to which a stage sends at version.
func (g Graph) ListReaders(stageIndex int, version uint64) (readers []int) {
	for _, connection := range g.Connections {
		if int(connection.SenderIndex) == stageIndex && connection.OpenVersion <= version && !isClosedAt(connection, version) {
			readers = append(readers, int(connection.ReceiverIndex))
		}
	}
	return readers
}

// ListClosedOutputs returns the connections from a stage that close after fromVersion, up to toVersion.
func (g Graph) ListClosedOutputs(stageIndex int, fromVersion, toVersion uint64) (closed []*controlstatepb.Connection) {
	for _, connection := range g.Connections {
		if int(connection.SenderIndex) == stageIndex && isClosedAt(connection, toVersion) && !isClosedAt(connection, fromVersion) {
			closed = append(closed, connection)
		}
	}
	return closed
}

// ListSenders returns the existing tasks that are or were connected to a stage, sorted.
func (g Graph) ListSenders(stageIndex int) (senders []ident.TaskID) {
	for _, connection := range g.Connections {
		if int(connection.ReceiverIndex) == stageIndex {
			senders = append(senders, g.ListTasks(int(connection.SenderIndex))...)
		}
	}
	slices.Sort(senders)
	return slices.Compact(senders)
}

// ListReadableSenders applies rule 2. getEndVersion returns the version of the last end marker that a task of the stage
// has consumed from a sender. The result is empty exactly if all inputs of the task have ended.
func (g Graph) ListReadableSenders(stageIndex int, getEndVersion func(sender ident.TaskID) uint64) (senders []ident.TaskID) {
	if senders = g.listStateSenders(stageIndex, getEndVersion); len(senders) > 0 {
		return senders
	}
	var unfinished []*controlstatepb.Connection
	for _, connection := range g.Connections {
		if int(connection.ReceiverIndex) != stageIndex {
			continue
		}
		if pending := g.listPendingSenders(connection, getEndVersion); len(pending) > 0 {
			if !slices.ContainsFunc(unfinished, func(earlier *controlstatepb.Connection) bool { return g.mustFollow(connection, earlier) }) {
				senders = append(senders, pending...)
			}
			unfinished = append(unfinished, connection)
		}
	}
	return senders
}

// ListOpenSenders returns the tasks from which a task of the stage may still receive a message, now or later. isKnown is
// false if it has consumed an end marker of a later version, which may have further senders.
func (g Graph) ListOpenSenders(stageIndex int, getEndVersion func(sender ident.TaskID) uint64) (senders []ident.TaskID, isKnown bool) {
	for _, connection := range g.Connections {
		if int(connection.ReceiverIndex) == stageIndex {
			senders = append(senders, g.listPendingSenders(connection, getEndVersion)...)
		}
	}
	return senders, !slices.ContainsFunc(g.ListSenders(stageIndex), func(sender ident.TaskID) bool { return getEndVersion(sender) > g.Version })
}

// mustFollow reports whether connection is read only after the end of earlier, which has the same receiver.
func (g Graph) mustFollow(connection, earlier *controlstatepb.Connection) bool {
	for _, handover := range g.Connections {
		if !isHandover(handover) || handover.ReceiverIndex != connection.SenderIndex || handover.CloseVersion != connection.OpenVersion {
			continue
		}
		if slices.ContainsFunc(g.Connections, func(replaced *controlstatepb.Connection) bool {
			return replaced != earlier && replaced.SenderIndex == handover.SenderIndex && replaced.ReceiverIndex == connection.ReceiverIndex &&
				replaced.CloseVersion == handover.OpenVersion
		}) {
			return false
		}
	}
	return isClosedAt(earlier, connection.OpenVersion)
}

// AwaitsHandover reports whether a task of the stage has yet to receive some of the state of its predecessors.
func (g Graph) AwaitsHandover(stageIndex int, getEndVersion func(sender ident.TaskID) uint64) bool {
	return len(g.listStateSenders(stageIndex, getEndVersion)) > 0
}

// listStateSenders returns the predecessors whose state a task of the stage has not received completely.
func (g Graph) listStateSenders(stageIndex int, getEndVersion func(sender ident.TaskID) uint64) []ident.TaskID {
	for _, connection := range g.Connections {
		if int(connection.ReceiverIndex) == stageIndex && isHandover(connection) {
			return slices.DeleteFunc(g.ListTasks(int(connection.SenderIndex)), func(sender ident.TaskID) bool {
				return getEndVersion(sender) >= connection.OpenVersion
			})
		}
	}
	return nil
}

// listPendingSenders also omits those whose end marker this node's record does not explain yet.
func (g Graph) listPendingSenders(connection *controlstatepb.Connection, getEndVersion func(sender ident.TaskID) uint64) []ident.TaskID {
	return slices.DeleteFunc(g.ListTasks(int(connection.SenderIndex)), func(sender ident.TaskID) bool {
		return getEndVersion(sender) > connection.OpenVersion
	})
}

// GetTargetVersion applies rule 3: it returns the version by which a task of the stage should route now.
func (g Graph) GetTargetVersion(stageIndex int, hasState, haveInputsEnded bool) uint64 {
	switch endVersion := g.Stages[stageIndex].EndVersion; {
	case hasState && g.Stages[stageIndex].HandoverVersion != 0:
		return g.Stages[stageIndex].HandoverVersion
	case endVersion == 0:
		return g.Version
	case haveInputsEnded:
		return endVersion
	default:
		return endVersion - 1
	}
}

func isHandover(connection *controlstatepb.Connection) bool { return connection.OpenVersion%2 == 1 }

func isClosedAt(connection *controlstatepb.Connection, version uint64) bool {
	return connection.CloseVersion != 0 && connection.CloseVersion <= version
}
