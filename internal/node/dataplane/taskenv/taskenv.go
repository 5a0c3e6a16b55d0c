// Package taskenv holds what all parts of a running task share: its identity, its pipeline and the platform. It refers
// to none of those parts.
package taskenv

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// RetryInterval is the time between two attempts of a task that waits for disk space or for the release of its outputs.
const RetryInterval = 500 * time.Millisecond

// Control provides this node's view of the control state.
type Control interface {
	State() *controlstate.State
}

// Env describes one epoch of one task on this node. Only the code that has created it modifies it.
type Env struct {
	platform.Env
	Control Control
	ID      ident.TaskID
	// Epoch is that of the assignment. The log may create its entries in a lower one.
	Epoch uint64
	// Pipeline is the latest record of the task's pipeline, and Graph its history.
	Pipeline *controlstate.Pipeline
	Graph    layout.Graph
	// MaxTTL is the longest ttl of the pipeline's stages. If it is 0, no message has an age.
	MaxTTL time.Duration
	// IsLogOpen means that the log has completed its failover.
	IsLogOpen bool

	advanceAlarm *platform.Alarm
	isClosed     bool
}

// New returns the Env of the task of record. ScheduleAdvance runs advance.
func New(env platform.Env, control Control, record *controlstate.Task, pipeline *controlstate.Pipeline, advance func()) *Env {
	e := &Env{Env: env, Control: control, ID: record.ID, Epoch: record.Epoch, advanceAlarm: platform.NewAlarm(env.Clock, advance)}
	e.SetPipeline(pipeline)
	return e
}

// SetPipeline follows a change of the pipeline's record.
func (e *Env) SetPipeline(pipeline *controlstate.Pipeline) {
	e.Pipeline, e.Graph, e.MaxTTL = pipeline, pipeline.GetGraph(), spec.FindMaxTTL(pipeline.Spec)
}

// ScheduleAdvance lets the task start whatever work is possible, after the events that are already queued. Their
// messages thus share a batch.
func (e *Env) ScheduleAdvance() { e.ScheduleAdvanceWithin(0) }

// ScheduleAdvanceWithin is like ScheduleAdvance, after at most delay.
func (e *Env) ScheduleAdvanceWithin(delay time.Duration) {
	if !e.isClosed {
		e.advanceAlarm.FireWithin(delay)
	}
}

// EndEpoch ends the epoch. The task never advances again.
func (e *Env) EndEpoch() {
	e.isClosed = true
	e.advanceAlarm.Stop()
}

// IsClosed reports whether the epoch has ended.
func (e *Env) IsClosed() bool { return e.isClosed }

// GetStage returns the current spec of the task's stage.
func (e *Env) GetStage() *furrowv1.StageSpec { return e.Pipeline.Spec.Stages[e.ID.StageIndex()] }

// GetStageLayout returns the history of the task's stage.
func (e *Env) GetStageLayout() *controlstatepb.StageLayout { return e.Graph.Stages[e.ID.StageIndex()] }

// IsForwarding reports whether the task's stage has been rescaled.
func (e *Env) IsForwarding() bool { return e.GetStageLayout().HandoverVersion != 0 }

// DescribeTask names a task of the same pipeline for users.
func (e *Env) DescribeTask(id ident.TaskID) string {
	return fmt.Sprintf("partition %d of stage %q", id.Partition(), e.Pipeline.Spec.Stages[id.StageIndex()].Name)
}

// LogEvent writes an event of the task to the node's log.
func (e *Env) LogEvent(event string, attributes ...any) {
	e.Logger.Info(event, append([]any{"task", e.ID.String(), "epoch", e.Epoch}, attributes...)...)
}
