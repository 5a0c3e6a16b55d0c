// Package query collects status reports from other nodes on demand.
//
// Task status is not replicated and not sent periodically, so it costs nothing until a user asks. A query then goes
// only to the nodes concerned, in parallel, and leaves out those that do not answer in time.
package query

import (
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/steptiming"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// maxConcurrentRequests keeps the handshakes and reports of a cluster-wide query from overflowing the radio.
	maxConcurrentRequests = 64
	// A request is sent attemptCount times. One attempt allows for a handshake and a retransmission.
	attemptCount      = 2
	attemptRoundTrips = 6
	minAttemptTimeout = 400 * time.Millisecond
)

// Runner is the part of runner.Service that reports use.
type Runner interface {
	IsStandbyReady(task ident.TaskID) bool
	HasStandbyLaunchFailed(task ident.TaskID) bool
}

// Monitor is health.Monitor.
type Monitor interface {
	ListStatuses() []health.TaskStatus
}

// Service answers the queries of other nodes, and runs those of this node.
type Service struct {
	// ReadLogs, if not nil, returns the output of a task on this node.
	ReadLogs func(ident.TaskID, *furrowv1.TaskLogCursor) *furrowv1.TaskLogs
	// CheckStart, if not nil, is runner.Service.CheckStart.
	CheckStart func(checkID uint64, pipeline *furrowv1.PipelineSpec) (isFinished bool, traits executor.Traits, err error)
	// FindManifest is replog.Service.FindWitnessedManifest. Only FenceSources needs it and SuspendPublishing.
	FindManifest      func(ident.TaskID) (*manifest.Manifest, bool)
	SuspendPublishing func(suspensionID uint64, pipeline ident.PipelineID)
	// ListSpools, if not nil, returns the spools of this node.
	ListSpools func() []*furrowv1.Spool
	// AssessSpools, if not nil, is health.Monitor.ListSpools.
	AssessSpools func() []*furrowv1.SpoolBacklog
	// ListSpoolNodes, if not nil, is runner.Service.ListSpoolNodes.
	ListSpoolNodes func(ident.PipelineID) []string
	// ListTimings, if not nil, is node.Node.ListTimings.
	ListTimings func() []steptiming.Source
	// ListNodeTasks, if not nil, is nodetask.Service.ListStatuses.
	ListNodeTasks func(ident.PipelineID) []*furrowv1.NodeTaskStatus
	// HasNeededArtifact, if not nil, reports artifact.Service.HasNeededCopy or secret.Service.HasNeededKey.
	HasNeededArtifact func() bool
	// IsDownloading, if not nil, is artifact.Service.IsDownloading.
	IsDownloading func(task ident.TaskID) bool
	// IsWithinLargeMessage, if not nil, is runner.Service.IsWithinLargeMessage.
	IsWithinLargeMessage func(task ident.TaskID) bool
	// IsUp, if not nil, reports whether the named node is up in this node's view.
	IsUp func(name string) bool

	env      platform.Env
	runner   Runner
	monitor  Monitor
	requests map[uint64]*pendingRequest
}

// collection is one call of CollectReports.
type collection struct {
	request *querypb.Request
	// attemptCount is how often request is sent to a node, and timeoutFactor multiplies the timeout of each attempt.
	attemptCount, timeoutFactor int
	unasked                     []string
	pendingCount                int
	reports                     map[string]*querypb.Report
	done                        func(map[string]*querypb.Report)
}

type pendingRequest struct {
	collection *collection
	id         uint64
	node       string
	timer      platform.Timer
}

// New starts the service.
func New(env platform.Env, runner Runner, monitor Monitor) *Service {
	s := &Service{env: env, runner: runner, monitor: monitor, requests: map[uint64]*pendingRequest{}}
	platform.HandleMessages(env, platform.ServiceQuery, s.handleMessage)
	return s
}

// CollectReports sends request to the named nodes, and calls done with the reports of those that answered in time.
func (s *Service) CollectReports(nodes []string, request *querypb.Request, done func(map[string]*querypb.Report)) {
	s.startCollection(&collection{request: request, attemptCount: attemptCount, timeoutFactor: 1, unasked: nodes, done: done})
}

func (s *Service) startCollection(c *collection) {
	c.reports = map[string]*querypb.Report{}
	s.env.Clock.AfterFunc(0, func() { s.advanceCollection(c) })
}

// CheckStandby reports whether the named node has answered that it is ready to take over task, that it cannot start its code,
// or that it is downloading its artifacts.
func (s *Service) CheckStandby(node string, task ident.TaskID, done func(isReady, hasLaunchFailed, isDownloading bool)) {
	s.CollectReports([]string{node}, &querypb.Request{StandbyTask: new(uint64(task))}, func(reports map[string]*querypb.Report) {
		done(reports[node].GetIsStandbyReady(), reports[node].GetHasStandbyLaunchFailed(), reports[node].GetIsStandbyDownloading())
	})
}

// CheckOwner reports whether the named node has answered that task is within a large message.
func (s *Service) CheckOwner(node string, task ident.TaskID, done func(isWithinLargeMessage bool)) {
	s.CollectReports([]string{node}, &querypb.Request{StandbyTask: new(uint64(task))}, func(reports map[string]*querypb.Report) {
		done(reports[node].GetIsWithinLargeMessage())
	})
}

func (s *Service) advanceCollection(c *collection) {
	for len(c.unasked) > 0 && c.pendingCount < maxConcurrentRequests {
		request := &pendingRequest{collection: c, id: s.env.Random.Uint64(), node: c.unasked[0]}
		c.unasked = c.unasked[1:]
		c.pendingCount++
		s.requests[request.id] = request
		s.sendRequest(request, c.attemptCount)
	}
	if c.pendingCount == 0 {
		c.done(c.reports)
	}
}

func (s *Service) sendRequest(request *pendingRequest, remainingAttempts int) {
	if remainingAttempts == 0 {
		s.finishRequest(request)
		return
	}
	envelope := &querypb.Envelope{RequestId: request.id, Body: &querypb.Envelope_Request{Request: request.collection.request}}
	s.env.Network.Send(request.node, platform.ServiceQuery, platform.ClassUrgent, envelope)
	computeTimeout := func() time.Duration {
		return time.Duration(request.collection.timeoutFactor) * s.computeAttemptTimeout(request.node)
	}
	request.timer = platform.RunAfterTimeout(s.env, computeTimeout, func() { s.sendRequest(request, remainingAttempts-1) })
}

// computeAttemptTimeout takes "" for a typical node.
func (s *Service) computeAttemptTimeout(node string) time.Duration {
	return platform.ComputeTimeout(s.env.Network, node, attemptRoundTrips, minAttemptTimeout)
}

func (s *Service) finishRequest(request *pendingRequest) {
	request.timer.Stop()
	delete(s.requests, request.id)
	request.collection.pendingCount--
	s.advanceCollection(request.collection)
}

func (s *Service) handleMessage(from ident.Member, envelope *querypb.Envelope) {
	if request := envelope.GetRequest(); len(request.GetDelegatedNodes()) > 0 {
		s.serveDelegation(from.Name, envelope.GetRequestId(), request)
	} else if request != nil {
		s.sendReport(from.Name, envelope.GetRequestId(), request)
	} else if pending, found := s.requests[envelope.GetRequestId()]; found && pending.node == from.Name {
		pending.collection.reports[from.Name] = envelope.GetReport()
		s.finishRequest(pending)
	}
}
