// Package statetransfer exports the state of a task in pages, and imports such pages into a task that has never run. It also reads single keys.
package statetransfer

import (
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

// Log is the part of replog.Log that a transfer reads, and whose quota an import respects.
type Log interface {
	steplog.Reader
	RetainedBytes() int64
	MeasureDiskSpace() replog.DiskSpace
	RefreshDiskUsage()
}

// Code is the part of supervisor.Running that a transfer uses.
type Code interface {
	// IsWithinBatch reports whether steps have started that are not logged yet.
	IsWithinBatch() bool
	// GetFailure returns why the code cannot run, if that is so.
	GetFailure() (failure taskstatus.Condition, isStopped bool)
	// DiscardState ends the instance, and RetryTask starts another.
	DiscardState()
	RetryTask()
	// AddStatus sets the kind of the code.
	AddStatus(*taskstatus.Status)
}

// Config connects a Service to its task.
type Config struct {
	Env       *taskenv.Env
	Appender  *steplog.Appender
	Keyed     *keyedstate.Store
	Pages     *keyedstate.PageCache
	Retention *retention.Controller
	Log       Log
	Code      Code
	// SuspendTrim keeps the log from being trimmed, or allows that again.
	SuspendTrim func(isSuspended bool)
	// AwaitsMovedState reports whether a predecessor of the task has yet to send state.
	AwaitsMovedState func() bool
	// OnImportedPage follows the append of each page of an import.
	OnImportedPage func()
}

// Service runs the transfers of one task, one in each direction at a time.
type Service struct {
	Config
	// export and stateImport are the latest transfers, if any.
	export      *stateExport
	stateImport *stateImport
}

// NewService returns a Service without a transfer.
func NewService(config Config) *Service { return &Service{Config: config} }

// Execute answers c, now or later, and reports false if it is no request about state.
func (s *Service) Execute(c *request.Call) bool {
	switch operation := c.Request.Operation.(type) {
	case *proxypb.Request_ReadState:
		if selected := operation.ReadState.KeyRange; selected != nil {
			s.readKey(c, selected)
		} else {
			s.readState(c, operation.ReadState)
		}
	case *proxypb.Request_WriteState:
		s.writeState(c, operation.WriteState)
	default:
		return false
	}
	return true
}

// AwaitsImport reports whether the import into this task, or into another one of its stage, is incomplete.
func (s *Service) AwaitsImport() bool {
	state := s.Appender.State()
	return state.ImportPhase() == steplogpb.ImportPhase_IMPORT_PHASE_STARTED || !state.HasStarted() && s.Env.Pipeline.HasIncompleteImport(s.Env.ID.StageIndex())
}

// Close fails the calls that wait for an export.
func (s *Service) Close() { s.export.close(s.newTransferError()) }
