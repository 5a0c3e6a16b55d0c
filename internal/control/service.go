// Package control keeps a node's view of the control state current, and changes that state through consensus.
package control

import (
	"time"

	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/ident"
	"furrow.example/furrow/internal/platform"
)

type Config struct {
	Node          controlstate.Node
	JoinAddresses []string
}
type Service struct{ state *controlstate.State }
type RecoveryReport struct {
	Generation      uint64
	ReachableNodes  []string
	MissingNodes    []string
	MissingVoters   []string
	PipelineCount   int
	PossibleLosses  []string
}

func New(env platform.Env, config Config) *Service { return &Service{controlstate.NewState()} }
func (s *Service) State() *controlstate.State { return s.state }
func (s *Service) Watch(func(controlstate.Change)) {}
func (s *Service) Propose(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error)) {}
func (s *Service) Submit(requestID uint64, operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error)) {}
func (s *Service) Reconfigure(voters []ident.Member) {}
func (s *Service) Bootstrap(done func(error)) {}
func (s *Service) ForceRecovery(isDryRun bool, done func(RecoveryReport, error)) {}
func (s *Service) IsVoter() bool { return false }
func (s *Service) IsMember() bool { return false }
func (s *Service) CheckQuorum(done func(bool)) {}
func (s *Service) ConfirmDeleted(id ident.PipelineID, done func(isDeleted bool)) {}
