package secret

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/secret/secretpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// searchWidth is the number of other nodes that each round after the first asks besides the holders.
const searchWidth = 8

// fetch obtains the current key of one secret.
type fetch struct {
	keyID    uint64
	requests retrySchedule
	// others holds the further sources of the present round.
	others []ident.Member
	// refusal is the last one, or "".
	refusal string
}

// requestKey asks the holders. Any node may have a key that they lack, so later rounds pass through all others.
func (s *Service) requestKey(record *controlstate.Secret) {
	name := record.GetName()
	pending := s.fetches[name]
	if pending == nil || pending.keyID != record.GetKeyId() {
		pending = &fetch{keyID: record.GetKeyId()}
		s.fetches[name] = pending
	}
	if roundCount := pending.requests.roundCount; roundCount > 0 && pending.requests.hasRoundEnded(s) {
		ranked := s.control.State().RankLiveNodes("secret", name)
		pending.others = nil
		for index := range min(searchWidth, len(ranked)) {
			pending.others = append(pending.others, ranked[((roundCount-1)*searchWidth+index)%len(ranked)].Member)
		}
	}
	request := &secretpb.Envelope{KeyId: pending.keyID, Body: &secretpb.Envelope_Fetch{Fetch: &secretpb.Fetch{ProposedStage: s.findProposedStage(name)}}}
	for _, source := range pending.requests.selectDue(s, slices.Concat(s.getHolders(name), pending.others)) {
		s.sendMessage(source.Name, request)
	}
}

// findProposedStage returns the stage of a start check that uses the named secret, or nil.
func (s *Service) findProposedStage(name string) *furrowv1.StageSpec {
	for _, open := range s.instances {
		if _, found := s.control.State().Pipeline(open.id.Pipeline()); !found && slices.Contains(open.names, name) {
			return open.getStage()
		}
	}
	return nil
}

// handleFetch checks the constraints of the stages, which guards against accidents: enrolled nodes are trusted.
func (s *Service) handleFetch(from ident.Member, id uint64, request *secretpb.Fetch) {
	key := s.keys[id]
	if key == nil {
		return
	}
	reply := &secretpb.Envelope{KeyId: id, Body: &secretpb.Envelope_Delivery{Delivery: key.Key}}
	switch node, found := s.control.State().Node(from.Name); {
	case !found || s.control.State().IsRevoked(from.Name):
		reply.Body = &secretpb.Envelope_Refusal{Refusal: "it is not a member"}
	case slices.ContainsFunc(s.getUsers()[key.GetName()], func(user controlstate.SecretUser) bool { return mayRun(node, user) }):
	case slices.Contains(spec.ListSecretNames(request.GetProposedStage()), key.GetName()) && node.MeetsConstraints(request.GetProposedStage()):
	default:
		reply.Body = &secretpb.Envelope_Refusal{Refusal: "it meets the constraints of no stage that uses the secret"}
	}
	s.sendMessage(from.Name, reply)
}

func (s *Service) handleDelivery(id uint64, delivered *secretpb.Key) {
	if pending := s.fetches[delivered.GetName()]; pending != nil && pending.keyID == id && isAuthentic(id, delivered) {
		s.addKey(id, delivered)
		s.reconcileAlarm.FireWithin(0)
	}
}

func (s *Service) handleRefusal(from ident.Member, id uint64, refusal string) {
	for _, pending := range s.fetches {
		if pending.keyID == id {
			pending.refusal = fmt.Sprintf("node %q refuses it to node %q, because %.200s", from.Name, s.env.Self.Name, refusal)
		}
	}
}

// explainWait returns why this node has no value of the named secret.
func (s *Service) explainWait(name string) string {
	subject, pending := fmt.Sprintf("the task waits for the key of secret %q", name), s.fetches[name]
	switch _, found := s.control.State().Secret(name); {
	case !found:
		return fmt.Sprintf("the task waits for secret %q, which does not exist; create it with `furrow secret set %[1]s`", name)
	case pending == nil || pending.requests.roundCount <= 1:
		return subject
	case pending.refusal != "":
		return subject + ": " + pending.refusal
	}
	return fmt.Sprintf("%s, which no reachable node has sent; start a node that had it, or repeat `furrow secret set %s`", subject, name)
}

// ExplainMissingValue returns why this node could not start stage without any peer, or "" if it has all its secrets.
func (s *Service) ExplainMissingValue(stage *furrowv1.StageSpec) string {
	for _, name := range spec.ListSecretNames(stage) {
		if s.latest[name] == nil {
			return s.explainWait(name)
		}
	}
	return ""
}
