// Package controltest replaces the control plane in the tests of its users: one in-memory authority orders all
// requests, and each node's view follows it after a delay. It uses no network, so partitions do not affect it;
// see Authority.HasQuorum and Service.SetConnected.
package controltest

import (
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// Authority is the source of all views of one simulated cluster.
type Authority struct {
	// CommitDelay is the time from a proposal to its execution on the authority and the proposer.
	CommitDelay time.Duration
	// ViewDelay is the time from an execution to its appearance in the other views.
	ViewDelay time.Duration
	// HasQuorum may be cleared to keep proposals from executing.
	HasQuorum bool
	// ProposalCount counts the calls of Propose and Submit.
	ProposalCount int
	// ReadCount counts the calls of ConfirmDeletions.
	ReadCount int

	state    *controlstate.State
	commands []func(*controlstate.State)
	services []*Service
}

// NewAuthority returns an authority with an empty state and a quorum.
func NewAuthority() *Authority {
	return &Authority{
		CommitDelay: 60 * time.Millisecond,
		ViewDelay:   20 * time.Millisecond,
		HasQuorum:   true,
		state:       controlstate.NewState(),
	}
}

// State returns the newest state. Change it only through the Authority.
func (a *Authority) State() *controlstate.State { return a.state }

// Apply executes operations at once, even without a quorum, and returns their results.
func (a *Authority) Apply(operations ...controlstate.Operation) []error {
	results, _ := a.state.Apply(operations...)
	a.publish(func(state *controlstate.State) { state.Execute(controlstate.Request{Operations: operations}) })
	return results
}

// SetVoters starts a new configuration at once.
func (a *Authority) SetVoters(voters []ident.Member) {
	voters = slices.Clone(voters)
	a.execute(func(state *controlstate.State) { state.Reconfigure(voters) })
}

// StartGeneration executes a forced recovery on survivor at once.
func (a *Authority) StartGeneration(survivor controlstate.Node) {
	a.execute(func(state *controlstate.State) { state.StartGeneration(state.Generation()+1, survivor) })
}

// NewService returns the view of the node that runs in env. It starts with the authority's current state.
func (a *Authority) NewService(env platform.Env) *Service {
	service := &Service{authority: a, env: env, state: controlstate.NewState(), isConnected: true}
	a.services = slices.DeleteFunc(a.services, func(old *Service) bool { return old.env.Self.Name == env.Self.Name })
	a.services = append(a.services, service)
	service.catchUp()
	return service
}

// Join admits env.Self with the attributes of node, and returns its view.
func (a *Authority) Join(env platform.Env, node controlstate.Node) *Service {
	node.Member, node.Address = env.Self, env.Self.Name
	a.Apply(controlstate.Join{Node: node})
	return a.NewService(env)
}

func (a *Authority) execute(command func(*controlstate.State)) {
	command(a.state)
	a.publish(command)
}

func (a *Authority) publish(command func(*controlstate.State)) {
	a.commands = append(a.commands, command)
	commandCount := len(a.commands)
	for _, service := range a.services {
		service.env.Clock.AfterFunc(a.ViewDelay, func() { service.advanceTo(commandCount) })
	}
}

// Service has the methods of control.Service that other components use.
type Service struct {
	authority    *Authority
	env          platform.Env
	state        *controlstate.State
	commandCount int
	isConnected  bool
	watchers     []func(controlstate.Change)
}

// SetConnected freezes this view, and keeps its proposals from executing, while isConnected is false.
func (s *Service) SetConnected(isConnected bool) {
	s.isConnected = isConnected
	s.env.Clock.AfterFunc(s.authority.ViewDelay, s.catchUp)
}

// State returns this node's view.
func (s *Service) State() *controlstate.State { return s.state }

// Watch adds a listener for changes of the view.
func (s *Service) Watch(watcher func(controlstate.Change)) { s.watchers = append(s.watchers, watcher) }

// IsVoter reports whether this incarnation is a voter in its view.
func (s *Service) IsVoter() bool { return slices.Contains(s.state.Voters(), s.env.Self) }

// IsMember reports whether this incarnation is Up or Draining in its view.
func (s *Service) IsMember() bool { return s.state.IsLive(s.env.Self) }

// IsConnected ignores HasQuorum, as the real hint does for a while.
func (s *Service) IsConnected() bool { return s.IsMember() && s.isConnected }

// Propose executes operations after CommitDelay. Without a quorum it retries until timeout.
func (s *Service) Propose(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func([]error, error)) {
	s.authority.ProposalCount++
	if requestID == 0 {
		requestID = s.env.Random.Uint64()
	}
	if done == nil {
		done = func([]error, error) {}
	}
	s.attemptRequest(controlstate.Request{ID: requestID, Operations: slices.Clone(operations)}, s.env.Clock.Now()+timeout, done)
}

func (s *Service) attemptRequest(request controlstate.Request, deadline time.Duration, done func([]error, error)) {
	s.CheckQuorum(func(hasQuorum bool) {
		switch {
		case hasQuorum:
			s.authority.execute(func(state *controlstate.State) { state.Execute(request) })
			s.catchUp()
			results, _ := s.state.FindResults(request)
			done(results, nil)
		case s.env.Clock.Now() >= deadline:
			done(nil, errcode.New(errcode.OutcomeUnknown, "request %x timed out", request.ID))
		default:
			s.attemptRequest(request, deadline, done)
		}
	})
}

// Submit is Propose after a quorum check.
func (s *Service) Submit(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func([]error, error)) {
	s.CheckQuorum(func(hasQuorum bool) {
		if hasQuorum {
			s.Propose(requestID, operations, timeout, done)
		} else {
			done(nil, errcode.New(errcode.NoQuorum, "request %x was refused", requestID))
		}
	})
}

// Reconfigure replaces the voters, unless the configuration in this view is no longer the current one.
func (s *Service) Reconfigure(voters []ident.Member) {
	expectedEpoch := s.state.ConfigEpoch()
	s.CheckQuorum(func(hasQuorum bool) {
		if hasQuorum && s.authority.state.ConfigEpoch() == expectedEpoch {
			s.authority.SetVoters(voters)
		}
	})
}

// CheckQuorum reports after CommitDelay whether a proposal could execute.
func (s *Service) CheckQuorum(done func(hasQuorum bool)) {
	s.env.Clock.AfterFunc(max(s.authority.CommitDelay, time.Millisecond), func() {
		done(s.isConnected && s.authority.HasQuorum)
	})
}

// ListSilentVoters reports none.
func (s *Service) ListSilentVoters(done func(names []string)) {
	s.CheckQuorum(func(bool) { done(nil) })
}

// ConfirmDeleted reports whether the authority has a quorum and lacks the pipeline.
func (s *Service) ConfirmDeleted(id ident.PipelineID, done func(isDeleted bool)) {
	s.CheckQuorum(func(hasQuorum bool) {
		_, found := s.authority.state.Pipeline(id)
		done(hasQuorum && !found)
	})
}

// ConfirmDeletions is ConfirmDeleted for several pipelines. It counts as one read.
func (s *Service) ConfirmDeletions(ids []ident.PipelineID, done func(deleted []ident.PipelineID)) {
	s.authority.ReadCount++
	s.CheckQuorum(func(hasQuorum bool) {
		done(slices.DeleteFunc(slices.Clone(ids), func(id ident.PipelineID) bool {
			_, found := s.authority.state.Pipeline(id)
			return found || !hasQuorum
		}))
	})
}

func (s *Service) catchUp() { s.advanceTo(len(s.authority.commands)) }

func (s *Service) advanceTo(commandCount int) {
	for ; s.isConnected && s.commandCount < commandCount; s.commandCount++ {
		s.authority.commands[s.commandCount](s.state)
	}
	change := s.state.TakeChange()
	for _, name := range change.Nodes {
		if node, found := s.state.Node(name); found && node.Address != "" {
			s.env.Network.SetAddress(name, node.Address)
		}
	}
	if !change.IsEmpty() {
		for _, watcher := range s.watchers {
			watcher(change)
		}
	}
}

// ProposeDeferred is Propose.
func (s *Service) ProposeDeferred(operations []controlstate.Operation, timeout time.Duration, done func([]error, error)) {
	s.Propose(0, operations, timeout, done)
}
