package secret

import (
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/secret/secretpb"
)

const (
	holderCount = 3
	// setTimeout covers the replacement of a holder that has just failed.
	setTimeout = 3 * time.Second
)

// mayRun reports whether node meets the constraints of user's code, or those under which its stage now replays that code.
func mayRun(node *controlstate.Node, user controlstate.SecretUser) bool {
	return node.MeetsConstraints(user.GetStage()) || node.MeetsConstraints(user.Code)
}

// getHolders returns the holders of the named secret. Within a zone it prefers a node that may run one of its stages, so
// that few other nodes have the key.
func (s *Service) getHolders(name string) []ident.Member {
	if _, found := s.holders[name]; !found {
		ranked, users := s.control.State().RankLiveNodes("secret", name), s.getUsers()[name]
		var eligible, others []*controlstate.Node
		for _, node := range ranked {
			if slices.ContainsFunc(users, func(user controlstate.SecretUser) bool { return mayRun(node, user) }) {
				eligible = append(eligible, node)
			} else {
				others = append(others, node)
			}
		}
		s.holders[name] = controlstate.SelectHolders(append(eligible, others...), holderCount)
	}
	return s.holders[name]
}

// ListHolders names the nodes that should keep the key of the named secret.
func (s *Service) ListHolders(name string) (names []string) {
	for _, holder := range s.getHolders(name) {
		names = append(names, holder.Name)
	}
	return names
}

// Encrypt passes done the record for controlstate.SetSecret, once three holders have fsynced the key of value. They keep it
// for RetentionPeriod without that operation.
func (s *Service) Encrypt(name, value string, done func(*controlstate.Secret, error)) {
	key := &localKey{Key: newKey(s.config.Entropy, name, []byte(value))}
	key.id = computeKeyID(key.Key)
	s.keys[key.id] = key
	timeout := s.env.Network.TimeScale().ScaleInterval(setTimeout)
	timer := s.env.Clock.AfterFunc(timeout, func() {
		key.onReplicated(errcode.New(errcode.InsufficientReplicas, "only %d of %d nodes have stored the key of secret %q within %v, so it is unchanged",
			len(key.confirmed), holderCount, name, timeout))
	})
	key.onReplicated = func(err error) {
		timer.Stop()
		if key.onReplicated = nil; err != nil {
			done(nil, err)
		} else {
			done(&controlstate.Secret{Name: name, KeyId: key.id, Ciphertext: key.GetCiphertext(), SetUnixTimeMs: s.env.Clock.WallTime().UnixMilli()}, nil)
		}
	}
	s.reconcileAlarm.FireWithin(0)
}

// replicateKey offers a key to the holders that have not confirmed it. A node that only uses the key leaves that to a holder
// that it knows to have it, because a stage can have hundreds of such nodes.
func (s *Service) replicateKey(key *localKey) {
	if !s.isCurrent(key) && key.onReplicated == nil {
		return
	}
	holders := s.getHolders(key.GetName())
	key.confirmed = slices.DeleteFunc(key.confirmed, func(member ident.Member) bool { return !slices.Contains(holders, member) })
	unconfirmed := slices.DeleteFunc(slices.Clone(holders), func(member ident.Member) bool { return slices.Contains(key.confirmed, member) })
	if s.isNeeded[key.GetName()] && key.onReplicated == nil && len(key.confirmed) > 0 && !slices.Contains(holders, s.env.Self) {
		unconfirmed = nil
	}
	for _, holder := range key.offers.selectDue(s, unconfirmed) {
		s.sendMessage(holder.Name, &secretpb.Envelope{KeyId: key.id, Body: &secretpb.Envelope_Store{Store: key.Key}})
	}
}

func (s *Service) handleOffer(from ident.Member, id uint64, offered *secretpb.Key) {
	if !isAuthentic(id, offered) {
		return
	}
	s.addKey(id, offered)
	s.reconcileAlarm.FireWithin(reconcileDelay)
	s.env.Store.Sync(func() {
		s.sendMessage(from.Name, &secretpb.Envelope{KeyId: id, Body: &secretpb.Envelope_IsStored{IsStored: true}})
	})
}

func (s *Service) handleConfirmation(from ident.Member, id uint64) {
	key := s.keys[id]
	if key == nil || slices.Contains(key.confirmed, from) || !slices.Contains(s.getHolders(key.GetName()), from) {
		return
	}
	if key.confirmed = append(key.confirmed, from); key.onReplicated != nil && s.countConfirmedHolders(key) == holderCount {
		key.onReplicated(nil)
	}
}

func (s *Service) countConfirmedHolders(key *localKey) (count int) {
	for _, holder := range s.getHolders(key.GetName()) {
		if slices.Contains(key.confirmed, holder) {
			count++
		}
	}
	return count
}

// isReplicatedElsewhere reports whether three other holders have confirmed key.
func (s *Service) isReplicatedElsewhere(key *localKey) bool {
	return s.countConfirmedHolders(key) == holderCount && !slices.Contains(s.getHolders(key.GetName()), s.env.Self)
}

// HasNeededKey reports whether this node has a current key that three other holders have not confirmed. A drain waits for that.
func (s *Service) HasNeededKey() bool {
	return slices.ContainsFunc(s.listKeys(), func(key *localKey) bool { return s.isCurrent(key) && !s.isReplicatedElsewhere(key) })
}
