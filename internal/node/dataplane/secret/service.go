// Package secret gives tasks the values of their stage's secrets, without a quorum and without a plain text on any disk.
//
// Each value is encrypted with a key of its own, and the control state has only the ciphertext (cipher.go). The key is stored
// by three holders, which every node computes from its view and which repair each other (replication.go), and by the
// owners and standbys of the tasks that use it, which fetch it in advance (fetch.go). Each node seals its keys with its own
// credentials (keyring.go). The launcher starts an instance once its node has the values, and reports their rotation.
package secret

import (
	"io"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/secret/secretpb"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// reconcileDelay combines changes of the view, and keeps their processing off the failover path.
	reconcileDelay = 100 * time.Millisecond
	// RetentionPeriod is how long a connected node keeps a key that it does not need. It covers stale views.
	RetentionPeriod    = 10 * time.Minute
	collectionInterval = time.Minute
)

// Config is the key material of one node.
type Config struct {
	// SealingKey encrypts the keys on the node's disk. It must be the same after a restart, and must not be stored there.
	SealingKey [keyBytes]byte
	// Entropy provides keys and nonces, and never fails.
	Entropy io.Reader
}

// Control is the part of the control plane that the service uses.
type Control interface {
	State() *controlstate.State
	Watch(watcher func(controlstate.Change))
	IsConnected() bool
}

// Service is the secret state machine of one node.
type Service struct {
	*keyring
	control Control
	// ListNodeStages returns the code of this node's per-node tasks, which have no record. It must be set before the first event.
	ListNodeStages func() []*furrowv1.StageSpec

	// users caches State.ListSecretUsers, or is nil. holders caches getHolders.
	users   map[string][]controlstate.SecretUser
	holders map[string][]ident.Member
	// instances holds the open instances that have secrets.
	instances []*instance
	// isNeeded holds the secrets of those instances, of ListNodeStages, and of the tasks of which this node is the owner or a standby.
	isNeeded map[string]bool
	fetches  map[string]*fetch

	reconcileAlarm, collectAlarm *platform.Alarm
}

// New loads the stored keys and starts the service.
func New(env platform.Env, control Control, config Config) *Service {
	s := &Service{keyring: loadKeyring(env, config), control: control, holders: map[string][]ident.Member{}, fetches: map[string]*fetch{}}
	s.reconcileAlarm, s.collectAlarm = platform.NewAlarm(env.Clock, s.reconcileSecrets), platform.NewAlarm(env.Clock, s.collectKeys)
	platform.HandleMessages(env, platform.ServiceSecret, s.handleEnvelope)
	env.Network.OnReconnect(s.handleReconnection)
	control.Watch(s.handleChange)
	s.handleChange(controlstate.Change{})
	return s
}

func (s *Service) handleChange(change controlstate.Change) {
	if len(change.Pipelines)+len(change.Tasks) > 0 {
		s.users = nil
	}
	if len(change.Pipelines)+len(change.Nodes)+len(change.Secrets) > 0 {
		clear(s.holders)
	}
	// Most nodes of a large cluster have no key, and skip the changes that cannot give them a task with secrets.
	if len(s.keys)+len(s.fetches) > 0 || len(s.control.State().Secrets()) > 0 &&
		(len(change.Pipelines)+len(change.Secrets) > 0 || slices.ContainsFunc(change.Tasks, s.hasRole)) {
		s.reconcileAlarm.FireWithin(reconcileDelay)
	}
}

// hasRole reports whether this node is the owner or a standby of the task.
func (s *Service) hasRole(id ident.TaskID) bool {
	task, found := s.control.State().Task(id)
	return found && slices.Contains([]string{task.Owner.Name, task.Standby, task.SecondStandby}, s.env.Self.Name)
}

func (s *Service) getUsers() map[string][]controlstate.SecretUser {
	if s.users == nil {
		s.users = s.control.State().ListSecretUsers()
	}
	return s.users
}

// isCurrent reports whether key is that of its secret in this node's view.
func (s *Service) isCurrent(key *localKey) bool {
	record, found := s.control.State().Secret(key.GetName())
	return found && record.GetKeyId() == key.id
}

// findNeededSecrets computes isNeeded.
func (s *Service) findNeededSecrets() map[string]bool {
	state, isNeeded := s.control.State(), map[string]bool{}
	for _, open := range s.instances {
		for _, name := range open.names {
			isNeeded[name] = true
		}
	}
	for _, stage := range s.ListNodeStages() {
		for _, name := range spec.ListSecretNames(stage) {
			isNeeded[name] = true
		}
	}
	self, isMember := state.Node(s.env.Self.Name)
	tasks := slices.Concat(state.TasksOwnedBy(s.env.Self.Name), state.TasksWithEitherStandby(s.env.Self.Name))
	for name, users := range s.getUsers() {
		for _, user := range users {
			isOfStage := func(task *controlstate.Task) bool {
				return task.ID.Pipeline() == user.Pipeline.ID && task.ID.StageIndex() == user.StageIndex
			}
			if isMember && mayRun(self, user) && slices.ContainsFunc(tasks, isOfStage) {
				isNeeded[name] = true
			}
		}
	}
	return isNeeded
}

// reconcileSecrets starts the fetches, offers and launches that the view calls for.
func (s *Service) reconcileSecrets() {
	s.isNeeded = s.findNeededSecrets()
	for _, name := range s.listLatestNames() {
		// A later task of this node must not start with a replaced value. One that has no peer has no other.
		if !s.isNeeded[name] && !s.isCurrent(s.latest[name]) && s.control.IsConnected() {
			s.setLatest(name, nil)
		}
	}
	maps.DeleteFunc(s.fetches, func(name string, _ *fetch) bool { return !s.isNeeded[name] })
	for _, name := range slices.Sorted(maps.Keys(s.isNeeded)) {
		record, found := s.control.State().Secret(name)
		if key := s.keys[record.GetKeyId()]; found && key == nil {
			s.requestKey(record)
		} else if delete(s.fetches, name); found {
			s.setLatest(name, key)
		}
	}
	for _, key := range s.listKeys() {
		s.replicateKey(key)
		s.collectAlarm.FireWithin(collectionInterval)
	}
	for _, open := range slices.Clone(s.instances) {
		open.followValues()
	}
}

// collectKeys deletes the keys that this node has not needed for RetentionPeriod.
func (s *Service) collectKeys() {
	s.reconcileSecrets()
	for _, key := range s.listKeys() {
		isInUse := s.isLatest(key) && s.isNeeded[key.GetName()]
		if isInUse || key.onReplicated != nil || s.isCurrent(key) && !s.isReplicatedElsewhere(key) || !s.control.IsConnected() {
			key.unusedCount = 0
		} else if key.unusedCount++; key.unusedCount > int(RetentionPeriod/collectionInterval) {
			s.deleteKey(key)
		}
	}
}

func (s *Service) handleEnvelope(from ident.Member, envelope *secretpb.Envelope) {
	id := envelope.GetKeyId()
	switch body := envelope.GetBody().(type) {
	case *secretpb.Envelope_Store:
		s.handleOffer(from, id, body.Store)
	case *secretpb.Envelope_IsStored:
		s.handleConfirmation(from, id)
	case *secretpb.Envelope_Fetch:
		s.handleFetch(from, id, body.Fetch)
	case *secretpb.Envelope_Delivery:
		s.handleDelivery(id, body.Delivery)
	case *secretpb.Envelope_Refusal:
		s.handleRefusal(from, id, body.Refusal)
	}
}

// sendMessage is urgent, because a task may wait for the key. A log can keep a slow link busy for longer than a retry delay.
func (s *Service) sendMessage(to string, envelope *secretpb.Envelope) {
	s.env.Network.Send(to, platform.ServiceSecret, platform.ClassUrgent, envelope)
}

// handleReconnection repeats the requests that the network may have dropped.
func (s *Service) handleReconnection(name string) {
	for _, pending := range platform.ListSortedValues(s.fetches) {
		pending.requests.forgetNode(s, name)
	}
	for _, key := range s.listKeys() {
		key.offers.forgetNode(s, name)
	}
}
