package epaxos

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
)

// maxIndexLead bounds how far an index in a message may exceed the committed prefix, and with it the work that one
// message can cause. A voter that lags by more ignores such messages until it has caught up.
const maxIndexLead = 1 << 16

// isValidMessage reports whether message has the fields that its kind requires, all within range.
func (l *instanceLog) isValidMessage(message *epaxospb.InstanceMessage) bool {
	if !l.isValidID(message.GetId()) || !l.isValidVoter(message.GetBallot().GetVoter()) {
		return false
	}
	if message.GetCommand() != nil && decodeCommand(message.GetCommand()).validate() != nil {
		return false
	}
	switch message.GetKind() {
	case epaxospb.Kind_KIND_PRE_ACCEPT:
		return decodeBallot(message.GetBallot()).isInitial() && l.isValidProposal(message.GetValue())
	case epaxospb.Kind_KIND_VALIDATE:
		return l.isValidProposal(message.GetValue())
	case epaxospb.Kind_KIND_ACCEPT, epaxospb.Kind_KIND_COMMIT:
		return l.isValidValue(message.GetValue())
	case epaxospb.Kind_KIND_PRE_ACCEPT_REPLY:
		return l.isValidProposal(message.GetRecord().GetValue())
	case epaxospb.Kind_KIND_RECOVER_REPLY:
		return l.isValidRecoverReply(message)
	case epaxospb.Kind_KIND_VALIDATE_REPLY:
		return !slices.ContainsFunc(message.GetConflicts(), func(conflict *epaxospb.Conflict) bool {
			return !l.isValidID(conflict.GetId())
		})
	default:
		return true
	}
}

func (l *instanceLog) isValidRecoverReply(message *epaxospb.InstanceMessage) bool {
	reported := message.GetRecord()
	if reported.GetPhase() == epaxospb.Phase_PHASE_UNSPECIFIED {
		return !reported.GetIsFastVote()
	}
	if reported.GetValue().GetIsNop() {
		return reported.GetPhase() == epaxospb.Phase_PHASE_ACCEPTED && l.isValidValue(reported.GetValue())
	}
	target := l.instances[decodeInstanceID(message.GetId())]
	return (message.GetCommand() != nil || target != nil && target.command != nil) && l.isValidValue(reported.GetValue())
}

func (l *instanceLog) isValidProposal(encoded *epaxospb.Value) bool {
	return !encoded.GetIsNop() && l.isValidValue(encoded)
}

func (l *instanceLog) isValidValue(encoded *epaxospb.Value) bool {
	if encoded.GetIsNop() {
		return len(encoded.GetDependencies()) == 0
	}
	return l.isValidPrefixSet(encoded.GetDependencies())
}

func (l *instanceLog) isValidPrefixSet(set prefixSet) bool {
	if len(set) != len(l.committed) {
		return false
	}
	for coordinator, index := range set {
		if index > l.committed[coordinator]+maxIndexLead {
			return false
		}
	}
	return true
}

func (l *instanceLog) isValidID(id *epaxospb.InstanceID) bool {
	return l.isValidVoter(id.GetCoordinator()) &&
		id.GetIndex() > 0 && id.GetIndex() <= l.committed[id.GetCoordinator()]+maxIndexLead
}

func (l *instanceLog) isValidVoter(index uint32) bool { return index < uint32(len(l.committed)) }
