package epaxos

import (
	"fmt"
	"slices"
)

// assertInvariants stops a voter before it stores a record that the protocol cannot produce.
func (i *instance) assertInvariants() {
	if i.acceptedBallot.exceeds(i.promisedBallot) {
		panic(fmt.Sprintf("epaxos: instance %v has acceptedBallot %v above promisedBallot %v", i.id, i.acceptedBallot, i.promisedBallot))
	}
}

// assertAgreement stops a voter that learns of a second decision for a committed instance.
func (i *instance) assertAgreement(decided value) {
	if decided.isNop != i.value.isNop || !slices.Equal(decided.dependencies, i.value.dependencies) {
		panic(fmt.Sprintf("epaxos: instance %v is committed with both %+v and %+v", i.id, i.value, decided))
	}
}
