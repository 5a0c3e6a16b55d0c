package view

import (
	"cmp"
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/epaxos"
)

// Position identifies the content of a view independently of execution order: all commands of earlier epochs, and a
// set of instances of the current one. It is an immutable value. The zero Position knows no cluster.
type Position struct {
	epoch uint64
	// prefixes[c] is the index through which all instances of coordinator c are in the set.
	prefixes [epaxos.MaxVoters]uint64
	// outliers holds the other members of the set, sorted. The proposal window of consensus bounds it.
	outliers []epaxos.InstanceID
}

// Epoch returns the configuration epoch.
func (p Position) Epoch() uint64 { return p.epoch }

// Covers reports whether a view at p has nothing to learn from one at other.
func (p Position) Covers(other Position) bool {
	if p.epoch != other.epoch {
		return p.epoch > other.epoch
	}
	for coordinator, prefix := range other.prefixes {
		if p.prefixes[coordinator] < prefix {
			return false
		}
	}
	return !slices.ContainsFunc(other.outliers, func(id epaxos.InstanceID) bool { return !p.hasInstance(id) })
}

func (p Position) String() string { return fmt.Sprintf("%d:%v+%v", p.epoch, p.prefixes, p.outliers) }

func (p Position) hasEntry(entry *controlpb.Entry) bool {
	return entry.GetEpoch() < p.epoch || entry.GetEpoch() == p.epoch && p.hasInstance(decodeInstance(entry.GetInstance()))
}

func (p Position) hasInstance(id epaxos.InstanceID) bool {
	_, isOutlier := slices.BinarySearchFunc(p.outliers, id, compareInstances)
	return isOutlier || id.Index <= p.prefixes[id.Coordinator]
}

// addEntry returns the position after an entry of the current epoch.
func (p Position) addEntry(entry *controlpb.Entry) Position {
	if len(entry.GetVoters()) > 0 {
		return Position{epoch: ident.ComputeNextConfigEpoch(p.epoch, len(entry.GetVoters()))}
	}
	return p.addInstances(decodeInstance(entry.GetInstance()))
}

func (p Position) addInstances(ids ...epaxos.InstanceID) Position {
	ids = append(ids, p.outliers...)
	slices.SortFunc(ids, compareInstances)
	p.outliers = nil
	for _, id := range slices.Compact(ids) {
		switch prefix := &p.prefixes[id.Coordinator]; {
		case id.Index <= *prefix:
		case id.Index == *prefix+1:
			*prefix = id.Index
		default:
			p.outliers = append(p.outliers, id)
		}
	}
	return p
}

// Encode returns the wire form of p.
func (p Position) Encode() *controlpb.Position {
	encoded := &controlpb.Position{Epoch: p.epoch, Prefixes: p.prefixes[:]}
	for _, id := range p.outliers {
		encoded.Outliers = append(encoded.Outliers, encodeInstance(id))
	}
	return encoded
}

// DecodePosition is the inverse of Position.Encode. It returns a well-formed position for any input.
func DecodePosition(encoded *controlpb.Position) Position {
	position := Position{epoch: encoded.GetEpoch()}
	copy(position.prefixes[:], encoded.GetPrefixes())
	var outliers []epaxos.InstanceID
	for _, outlier := range encoded.GetOutliers() {
		outliers = append(outliers, decodeInstance(outlier))
	}
	return position.addInstances(outliers...)
}

func compareInstances(a, b epaxos.InstanceID) int {
	return cmp.Or(cmp.Compare(a.Coordinator, b.Coordinator), cmp.Compare(a.Index, b.Index))
}

func encodeInstance(id epaxos.InstanceID) *controlpb.Instance {
	return &controlpb.Instance{Coordinator: uint32(id.Coordinator), Index: id.Index}
}

// decodeInstance maps a coordinator that is out of range to the zero id, which every position has. Malformed entries
// are therefore skipped like duplicates.
func decodeInstance(encoded *controlpb.Instance) epaxos.InstanceID {
	if encoded.GetCoordinator() >= epaxos.MaxVoters {
		return epaxos.InstanceID{}
	}
	return epaxos.InstanceID{Coordinator: int(encoded.GetCoordinator()), Index: encoded.GetIndex()}
}
