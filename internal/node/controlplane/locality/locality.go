// Package locality measures where nodes and producers are, and keeps that in the control state for package placement.
//
// One node of each cell surveys the round trips to the other cells. If they differ clearly from that within the cell, the
// fleet has a geography, and only then does the rest run: each node checks that it is still in its cell, and the owner of a
// pipeline's first task chooses its home. See journal/decisions/locality.md.
package locality

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/locality/localitypb"
	"furrow.example/furrow/internal/platform"
)

const proposalTimeout = 3 * time.Second

// Control is the part of control.Service that a Service uses.
type Control interface {
	State() *controlstate.State
	ProposeDeferred(operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error))
}

// Service is one node's part of the measurement.
type Service struct {
	context
	locator *locator
	origins *originReporter
	homes   *homeChooser
}

// context is what all parts of a Service use.
type context struct {
	env     platform.Env
	control Control
	state   *controlstate.State
}

// New starts the measurements.
func New(env platform.Env, control Control) *Service {
	shared := context{env: env, control: control, state: control.State()}
	s := &Service{context: shared, locator: newLocator(shared), origins: newOriginReporter(shared), homes: newHomeChooser(shared)}
	platform.HandleMessages(env, platform.ServiceLocality, s.handleMessage)
	return s
}

// RecordPublish counts a publish through this node's gateway. clientCell is "" if the producer does not know its cell.
func (s *Service) RecordPublish(task ident.TaskID, clientCell string, byteCount int) {
	s.origins.recordPublish(task, clientCell, byteCount)
}

// IsCellBusy reports whether this node's cell has had a standing queue in the last seconds.
func (s *Service) IsCellBusy() bool {
	own, found := s.findOwnRecord()
	return found && s.locator.queues.samples[own.GetCell()].getStandingDelay(2) >= fullQueueDelay
}

func (s *Service) handleMessage(from ident.Member, envelope *localitypb.Envelope) {
	switch message := envelope.GetMessage().(type) {
	case *localitypb.Envelope_Ping:
		s.sendDatagram(from.Name, &localitypb.Envelope{Message: &localitypb.Envelope_Pong{Pong: message.Ping}})
	case *localitypb.Envelope_Pong:
		s.locator.handleRoundTrip(from.Name, s.env.Clock.Now()-time.Duration(message.Pong))
	case *localitypb.Envelope_Origin:
		s.homes.handleOrigin(message.Origin)
	}
}

func (c context) sendDatagram(to string, envelope *localitypb.Envelope) {
	c.env.Network.Send(to, platform.ServiceLocality, platform.ClassHeartbeat, envelope)
}

// sendPing reports whether it has sent one. Otherwise it starts a handshake, if the budget admits that.
func (c context) sendPing(to string) (isSent bool) {
	if c.env.Network.HasSession(to) {
		c.sendDatagram(to, &localitypb.Envelope{Message: &localitypb.Envelope_Ping{Ping: int64(c.env.Clock.Now())}})
		return true
	}
	if c.env.Budget.AdmitOptional(platform.WorkDial) {
		c.env.Network.EnsureSession(to)
	}
	return false
}

// findOwnRecord finds nothing while this node is no member, or some member would not understand its messages.
func (c context) findOwnRecord() (*controlstate.Node, bool) {
	own, _ := c.state.Node(c.env.Self.Name)
	return own, c.state.HasProtocol4() && c.state.IsLive(c.env.Self)
}

func (c context) scaleInterval(interval time.Duration) time.Duration {
	return c.env.Network.TimeScale().ScaleInterval(interval)
}

// propose ignores the result, because each caller compares the state with its measurements again later.
func (c context) propose(operations ...controlstate.Operation) {
	if len(operations) > 0 {
		c.control.ProposeDeferred(operations, c.scaleInterval(proposalTimeout), func([]error, error) {})
	}
}
