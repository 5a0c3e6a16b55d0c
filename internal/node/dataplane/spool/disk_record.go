package spool

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

// A record in the control state shows a new disk that its predecessor may have had spooled messages. A task's position
// does not suffice, because it ends with its pipeline, and is read only if the new disk spools for that stage. A node
// that no producer uses has no record, so the replacement of its disk needs no operator.

// addUsedTarget stores the names of target, because its producer may outlive both this process and the pipeline.
func (s *Service) addUsedTarget(target *spoolpb.Target) (isNew bool) {
	index := xxhash.Sum64String(fmt.Sprint(target.GetPipeline(), "/", target.GetStage()))
	if isNew = s.usedTargets[index] == nil; isNew {
		s.usedTargets[index] = &spoolpb.Target{Pipeline: target.GetPipeline(), Stage: target.GetStage()}
		s.env.Store.Put(nameStream(0, usedTargetStream), index, platform.Encode(s.usedTargets[index]))
	}
	return isNew
}

// loadUsedTargets follows loadSpools, because an earlier release has stored only the spools.
func (s *Service) loadUsedTargets() {
	stream := nameStream(0, usedTargetStream)
	for _, index := range s.env.Store.ListIndexes(stream) {
		if target := readRecord[spoolpb.Target](s.env.Store, stream, index); target != nil {
			s.usedTargets[index] = target
		}
	}
	for _, loaded := range platform.ListSortedValues(s.spools) {
		if !loaded.state.IsClosed {
			s.addUsedTarget(loaded.state.Target)
		}
	}
}

// recordProducerCall follows every request of a producer.
func (s *Service) recordProducerCall(request Request) {
	if s.addUsedTarget(request.getTarget()) {
		s.scheduleRecordUpdate()
		s.markAlarm.FireWithin(spoolMarkInterval)
	}
}

// needsDiskRecord reports whether the disk has spooled messages, or is expected to get some out of range.
func (s *Service) needsDiskRecord() bool {
	return s.usage.UsedBytes > 0 || len(s.listUsedSources()) > 0
}

// listUsedSources returns the first task of each of usedTargets that exists.
func (s *Service) listUsedSources() (firstTasks []ident.TaskID) {
	for _, target := range platform.ListSortedValues(s.usedTargets) {
		if pipeline, found := s.control.State().PipelineByName(target.Pipeline); found {
			tasks := listSourceTasks(pipeline, target.Stage)
			firstTasks = append(firstTasks, tasks[:min(1, len(tasks))]...)
		}
	}
	return firstTasks
}

func (s *Service) isDiskRecordOutdated() bool {
	recorded, isRecorded := s.control.State().GetSpoolDisk(s.env.Self.Name)
	return isRecorded != s.needsDiskRecord() || isRecorded && !recorded.HasSameDisk(s.env.Self)
}

// updateDiskRecord reports the loss of a recorded disk, and proposes the record that this one needs. The next call repeats a failed proposal.
func (s *Service) updateDiskRecord() {
	self := s.env.Self
	if s.isProposingRecord || !s.control.IsConnected() || !s.isDiskRecordOutdated() {
		return
	}
	if recorded, found := s.control.State().GetSpoolDisk(self.Name); found && !recorded.HasSameDisk(self) && !s.hasReportedReplacement {
		s.hasReportedReplacement = true
		s.reportLoss("disk", nil, "the disk of node %s was replaced; any messages that the previous one had spooled "+
			"are lost unless they were uploaded before", self.Name)
	}
	s.isProposingRecord = true
	s.env.Store.Sync(func() { // The report must outlast the record.
		operations := []controlstate.Operation{controlstate.SetSpoolDisk{Member: self, IsRecorded: s.needsDiskRecord()}}
		s.control.Propose(0, operations, spoolMarkInterval, func(results []error, err error) {
			if s.isProposingRecord = false; err == nil && results[0] == nil {
				s.scheduleRecordUpdate()
			}
		})
	})
}

// scheduleRecordUpdate follows an event that may have outdated the record of this node's name.
func (s *Service) scheduleRecordUpdate() {
	if !s.isProposingRecord && s.control.IsMember() && s.isDiskRecordOutdated() {
		s.markAlarm.FireWithin(0)
	}
}
