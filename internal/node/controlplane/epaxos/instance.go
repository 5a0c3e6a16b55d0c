package epaxos

import (
	"cmp"
	"fmt"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
)

// InstanceID names an instance within one Config.
type InstanceID struct {
	// Coordinator is the index in Config.Voters of the voter that proposed the instance.
	Coordinator int
	// Index counts that voter's instances from 1.
	Index uint64
}

// String returns "coordinator.index".
func (id InstanceID) String() string { return fmt.Sprintf("%d.%d", id.Coordinator, id.Index) }

func (id InstanceID) encode() *epaxospb.InstanceID {
	return &epaxospb.InstanceID{Coordinator: uint32(id.Coordinator), Index: id.Index}
}

func decodeInstanceID(encoded *epaxospb.InstanceID) InstanceID {
	return InstanceID{Coordinator: int(encoded.GetCoordinator()), Index: encoded.GetIndex()}
}

// ballot orders the attempts to decide one instance. The zero ballot belongs to the initial coordinator. The
// incarnation keeps a voter that has lost state from using one ballot for two values.
type ballot struct {
	counter     uint64
	voter       int
	incarnation uint64
}

func (b ballot) isInitial() bool { return b == ballot{} }

func (b ballot) exceeds(other ballot) bool {
	return cmp.Or(cmp.Compare(b.counter, other.counter), cmp.Compare(b.voter, other.voter),
		cmp.Compare(b.incarnation, other.incarnation)) > 0
}

func (b ballot) encode() *epaxospb.Ballot {
	if b.isInitial() {
		return nil
	}
	return &epaxospb.Ballot{Counter: b.counter, Voter: uint32(b.voter), Incarnation: b.incarnation}
}

func decodeBallot(encoded *epaxospb.Ballot) ballot {
	return ballot{counter: encoded.GetCounter(), voter: int(encoded.GetVoter()), incarnation: encoded.GetIncarnation()}
}

// value is what consensus decides. An instance has only one command, so a value need not contain it.
type value struct {
	isNop bool
	// dependencies is immutable, and nil for Nop.
	dependencies prefixSet
}

func (v value) encode() *epaxospb.Value {
	return &epaxospb.Value{IsNop: v.isNop, Dependencies: v.dependencies}
}

func decodeValue(encoded *epaxospb.Value) value {
	return value{isNop: encoded.GetIsNop(), dependencies: encoded.GetDependencies()}
}

// record is a voter's durable state of one instance. It is immutable once committed.
type record struct {
	phase          epaxospb.Phase
	promisedBallot ballot
	acceptedBallot ballot
	value          value
	// initialDependencies are those that the coordinator proposed. They are nil until a PreAccept or a Validate
	// arrives. Every value other than Nop includes them.
	initialDependencies prefixSet
	// isFastVote is set if the voter preaccepted initialDependencies unchanged, and neither it nor the coordinator
	// had restarted by then.
	isFastVote bool
}

func (r record) isCommitted() bool { return r.phase == epaxospb.Phase_PHASE_COMMITTED }

func (r record) encode() *epaxospb.Record {
	return &epaxospb.Record{
		Phase:               r.phase,
		PromisedBallot:      r.promisedBallot.encode(),
		AcceptedBallot:      r.acceptedBallot.encode(),
		Value:               r.value.encode(),
		InitialDependencies: r.initialDependencies,
		IsFastVote:          r.isFastVote,
	}
}

func decodeRecord(encoded *epaxospb.Record) record {
	return record{
		phase:               encoded.GetPhase(),
		promisedBallot:      decodeBallot(encoded.GetPromisedBallot()),
		acceptedBallot:      decodeBallot(encoded.GetAcceptedBallot()),
		value:               decodeValue(encoded.GetValue()),
		initialDependencies: encoded.GetInitialDependencies(),
		isFastVote:          encoded.GetIsFastVote(),
	}
}

// instance is everything that a voter knows about one InstanceID.
type instance struct {
	id InstanceID
	record
	// command is durable, and nil while unknown. It is known whenever the record holds a value other than Nop.
	command *Command

	// isIndexed is set once command is in the conflict index.
	isIndexed  bool
	isExecuted bool
	// hasWaitingRecovery is set once any recovery of this instance has announced that it waits.
	hasWaitingRecovery bool
	// attempt is not nil while this voter is trying to decide the instance at promisedBallot.
	attempt *attempt
	// stall is not nil while the monitor is timing another voter's attempt.
	stall *stall
}

// isBarrier reports whether the instance is, or may still be, committed as a Reconfigure.
func (i *instance) isBarrier() bool {
	isAborted := i.isCommitted() && i.value.isNop
	return i.command != nil && i.command.IsReconfigure() && !isAborted
}

// getBallotOwner returns the index of the voter that is expected to decide the instance.
func (i *instance) getBallotOwner() int {
	if i.promisedBallot.isInitial() {
		return i.id.Coordinator
	}
	return i.promisedBallot.voter
}

// mayOmit reports whether the instance is known to have, or to have been proposed with, dependencies without id.
func (i *instance) mayOmit(id InstanceID) bool {
	if i.isCommitted() {
		return !i.value.isNop && !i.value.dependencies.contains(id)
	}
	return i.initialDependencies != nil && !i.initialDependencies.contains(id)
}

// newMessage returns a message about the instance at its promised ballot.
func (i *instance) newMessage(kind epaxospb.Kind) *epaxospb.InstanceMessage {
	return &epaxospb.InstanceMessage{Kind: kind, Id: i.id.encode(), Ballot: i.promisedBallot.encode(), HasCommand: i.command != nil}
}

// newCommitMessage returns all that another voter needs to commit the committed instance.
func (i *instance) newCommitMessage() *epaxospb.InstanceMessage {
	message := i.newMessage(epaxospb.Kind_KIND_COMMIT)
	message.Value = i.value.encode()
	if !i.value.isNop {
		message.Command = i.command.encode()
	}
	return message
}
