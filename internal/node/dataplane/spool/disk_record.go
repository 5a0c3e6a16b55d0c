package spool

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

// A task's position shows a new disk that its predecessor had a spool. Until the first upload, a record in the control
// state does. A node that no producer uses has none, so the replacement of its disk needs no operator.

// addAwaitedTarget follows a request for a stage that has no open spool. It is stored, because the producer may outlive this process.
func (s *Service) addAwaitedTarget(request Request) {
	if index := xxhash.Sum64String(fmt.Sprint(request.PipelineID, "/", request.Stage)); s.awaitedTargets[index] == nil {
		s.awaitedTargets[index] = request.getTarget()
		s.env.Store.Put(nameStream(0, awaitedTargetStream), index, platform.Encode(s.awaitedTargets[index]))
	}
	s.markAlarm.FireWithin(spoolMarkInterval)
}

func (s *Service) loadAwaitedTargets() {
	stream := nameStream(0, awaitedTargetStream)
	for _, index := range s.env.Store.ListIndexes(stream) {
		if target := readRecord[spoolpb.Target](s.env.Store, stream, index); target != nil {
			s.awaitedTargets[index] = target
		}
	}
}

// pruneAwaitedTargets requires a current view.
func (s *Service) pruneAwaitedTargets() {
	for _, index := range slices.Sorted(maps.Keys(s.awaitedTargets)) {
		id, stage := ident.PipelineID(s.awaitedTargets[index].PipelineId), s.awaitedTargets[index].Stage
		if pipeline, found := s.control.State().Pipeline(id); !found || len(listSourceTasks(pipeline, stage)) == 0 || s.findOpenSpool(id, stage) != nil {
			delete(s.awaitedTargets, index)
			s.env.Store.Delete(nameStream(0, awaitedTargetStream), index, index+1)
		}
	}
}

// updateDiskRecord reports the loss of a recorded disk, and proposes the record that this one needs. The next call repeats a failed proposal.
func (s *Service) updateDiskRecord() {
	state, self := s.control.State(), s.env.Self
	if !s.control.IsConnected() {
		return
	}
	if s.pruneAwaitedTargets(); state.ProtocolVersion() < controlstate.SpoolDiskProtocolVersion {
		return
	}
	needsRecord := len(s.awaitedTargets) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(s.spools)), (*spool).isUnknownToTasks)
	switch recorded, isRecorded := state.GetSpoolDisk(self.Name); {
	case isRecorded && !recorded.HasSameDisk(self):
		if !s.hasReportedReplacement {
			s.hasReportedReplacement = true
			s.reportLoss("disk", nil, "the disk of node %s was replaced; any messages that the previous one had spooled "+
				"are lost unless they were uploaded before", self.Name)
		}
	case needsRecord == isRecorded:
		return
	case isRecorded && len(s.spools) == 0: // The producer of an earlier run may return when the node is out of range.
		return
	}
	s.env.Store.Sync(func() { // The report must outlast the record.
		operations := []controlstate.Operation{controlstate.SetSpoolDisk{Member: self, IsRecorded: needsRecord}}
		s.control.Propose(0, operations, spoolMarkInterval, func([]error, error) {
			if needsRecord {
				s.scheduleRecordUpdate()
			}
		})
	})
}

// scheduleRecordUpdate follows an event that may have outdated a record of this node's name, if there is one.
func (s *Service) scheduleRecordUpdate() {
	if recorded, found := s.control.State().GetSpoolDisk(s.env.Self.Name); found && (recorded.HasSameDisk(s.env.Self) || !s.hasReportedReplacement) {
		s.markAlarm.FireWithin(0)
	}
}

// isUnknownToTasks reports whether the spool has or accepts messages, and its stage has acknowledged none of this node's.
func (s *spool) isUnknownToTasks() bool {
	if s.state.IsClosed {
		return len(s.batches) > 0 && s.findOpenSpool(ident.PipelineID(s.state.Target.GetPipelineId()), s.state.Target.GetStage()) == nil
	}
	return !slices.ContainsFunc(s.state.Partitions, func(partition *spoolpb.Partition) bool { return partition.Position.GetSequence() > 0 })
}
