// Package spool accepts messages on one node's disk, without any peer, and uploads them to their pipeline exactly once
// and in order.
//
// A spool is a queue of batches for one source stage. It has two independent sides. Clients append to it as they would
// publish to a task with one partition (append.go). The spool itself is one producer of the stage's tasks (uploader.go).
//
// Before it uploads, a spool compares its messages with the positions of that producer (comparison.go). If they disagree,
// as after a rollback of the disk, the messages that a task may already have are moved to a held spool, which waits for
// an operator's command. A held spool without messages is the report of a loss.
//
// A per-node task reads one spool instead of its uploader (feed.go), and is a producer of others (outputs.go).
//
// Callbacks run on the event loop, and never from within the call that registered them.
package spool

import (
	"strings"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/diskmark"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/platform"
)

// Control is the part of the control plane that a Service uses.
type Control interface {
	State() *controlstate.State
	Watch(watcher func(controlstate.Change))
	IsMember() bool
	IsConnected() bool
	ConfirmDeleted(id ident.PipelineID, done func(isDeleted bool))
	DiskMarks() *diskmark.Service
	Propose(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func([]error, error))
}

// Service holds the spools of one node.
type Service struct {
	env     platform.Env
	control Control
	gateway *gateway.Gateway

	spools map[uint64]*spool
	usage  Usage
	// maxBatchBytes is the size of the largest batch since all spools were empty.
	maxBatchBytes int64
	// hasJoined means that this run has been a member. Without a quorum, it cannot become one again after an absence.
	hasJoined bool
	markAlarm *platform.Alarm
	runs      runTable
	// reportAlarm runs while a watermark may wait for this node. reports is indexed by the receiving task.
	reportAlarm *platform.Alarm
	reports     map[ident.TaskID]*emptyReport
	ageClock    ageClock
	// initialSources holds the first task of each used source stage when this run joined. Any other is newer than this run.
	initialSources []ident.TaskID
	// usedTargets holds the names of the stages for which a producer has called this node, by their index in usedTargetStream.
	usedTargets       map[uint64]*spoolpb.Target
	isProposingRecord bool
	// hasReportedReplacement keeps a discarded report from returning before the disk record has changed.
	hasReportedReplacement bool

	// feeds holds those of this node's per-node tasks, in the order of their creation.
	feeds []*Feed
	// progressAlarm tells them, and all else that waits for a spool, that one has changed.
	progressAlarm *platform.Alarm
	// holdCount counts the spools that this run has held.
	holdCount uint64
	// damageCount is the result of GetDamageCount.
	damageCount uint64

	// payloadReferences counts the batches and stagings that name each payload. payloadAlarm deletes those with none.
	payloadReferences map[uint64]int64
	payloadAlarm      *platform.Alarm
	// stagings holds at most one for each producer. They have reserved stagedBytes.
	stagings    map[string]*staging
	stagedBytes int64
}

// New loads the stored spools, which may hold limitBytes together, and resumes their upload.
func New(env platform.Env, control Control, gateway *gateway.Gateway, limitBytes int64) *Service {
	s := &Service{env: env, control: control, gateway: gateway, spools: map[uint64]*spool{}, usage: Usage{LimitBytes: limitBytes}}
	s.usedTargets = map[uint64]*spoolpb.Target{}
	s.progressAlarm = platform.NewAlarm(env.Clock, s.announceProgress)
	s.ageClock = ageClock{clock: env.Clock, alarm: platform.NewAlarm(env.Clock, s.storeAgeClock)}
	s.reportAlarm = platform.NewAlarm(env.Clock, s.reportEmptySpools)
	s.loadDamageCount()
	s.payloadReferences, s.payloadAlarm, s.stagings = map[uint64]int64{}, platform.NewAlarm(env.Clock, s.deleteUnusedPayloads), map[string]*staging{}
	s.checkDisk(s.loadSpools())
	s.findUnusedPayloads()
	s.updateOutputHolds()
	s.loadUsedTargets()
	s.markAlarm = platform.NewAlarm(env.Clock, s.markIdleDisk)
	s.scheduleMark()
	env.Store.WatchDamage(platform.SpaceSpool, s.handleDamage)
	wasMember := false
	control.Watch(func(change controlstate.Change) {
		hasJoined := control.IsMember() && !wasMember
		if hasJoined && !s.hasJoined {
			s.initialSources = s.listUsedSources()
		}
		wasMember, s.hasJoined = control.IsMember(), s.hasJoined || hasJoined
		if hasJoined || len(change.Pipelines) > 0 {
			s.scheduleRecordUpdate()
			s.reportAlarm.FireWithin(0)
			for _, current := range platform.ListSortedValues(s.spools) {
				current.uploader.retryNow()
			}
		}
	})
	return s
}

// Release uploads a held spool to the pipeline that now has the name of its own. done runs when that is durable.
func (s *Service) Release(id string, done func(error)) {
	s.changeSpool(id, done, func(held *spool) error {
		if held.state.HoldCause == "" {
			return nil
		}
		if held.state.FormatVersion != formatVersion || len(held.batches) == 0 {
			return errcode.New(errcode.InvalidArgument, "spool %s has no messages that this release can upload", id)
		}
		pipeline, found := s.control.State().PipelineByName(held.state.Target.GetPipeline())
		if !found || len(listSourceTasks(pipeline, held.state.Target.GetStage())) == 0 {
			return errcode.New(errcode.NotFound, "node %s knows no pipeline %q with the source stage %q",
				s.env.Self.Name, held.state.Target.GetPipeline(), held.state.Target.GetStage())
		}
		if open := s.findOpenSpool(ident.PipelineID(held.state.Target.PipelineId), held.state.Target.Stage); open != nil {
			open.confirmPosition(held)
			open.state.ReleaseCount++
			open.writeState()
		}
		held.announceUncertainRelease()
		held.state.Target = &spoolpb.Target{PipelineId: uint64(pipeline.ID), Pipeline: pipeline.Spec.Name, Stage: held.state.Target.Stage}
		held.state.HoldCause, held.state.FirstTask, held.state.Partitions, held.state.RepetitionRanges = "", 0, nil, nil
		held.writeState()
		held.uploader.retryNow()
		return nil
	})
}

// Discard deletes the messages of a spool, or a report. An open spool keeps those that a task may have received.
func (s *Service) Discard(id string, done func(error)) {
	s.changeSpool(id, done, func(discarded *spool) error {
		s.env.Logger.Warn("spool discarded", "spool", id, "message_count", discarded.messageCount)
		if discarded.state.IsClosed {
			discarded.remove()
			s.endRepetitionRanges(discarded.state.Target)
			s.updateOutputHolds()
		} else {
			sentCount, _ := discarded.searchBatch(discarded.uploader.firstDiscardableBatch)
			discarded.truncateBatches(sentCount)
			discarded.uploader.stop() // Its comparison may have covered the deleted batches.
			discarded.uploader.retryNow()
		}
		return nil
	})
}

func (s *Service) changeSpool(id string, done func(error), change func(*spool) error) {
	err := errcode.New(errcode.NotFound, "node %s has no spool %.40q", s.env.Self.Name, id)
	for _, candidate := range platform.ListSortedValues(s.spools) {
		if formatID(candidate.id) == id {
			err = change(candidate)
		}
	}
	s.env.Store.Sync(func() { done(err) })
}

// listSourceTasks returns the tasks of a stage, indexed by partition, or nil unless a spool can have it as its target.
func listSourceTasks(pipeline *controlstate.Pipeline, stage string) (tasks []ident.TaskID) {
	if stageIndex, found := findPerNodeStage(pipeline, strings.TrimSuffix(stage, outputSuffix)); found {
		return []ident.TaskID{ident.NewTaskID(pipeline.ID, stageIndex, 0)}
	}
	if stageIndex, found := spec.FindSource(pipeline.Spec, stage); found {
		for partition := range int(pipeline.Spec.Stages[stageIndex].Parallelism) {
			tasks = append(tasks, ident.NewTaskID(pipeline.ID, stageIndex, partition))
		}
	}
	return tasks
}
