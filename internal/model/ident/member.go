// Package ident defines the identifiers that every layer shares.
package ident

import (
	"cmp"
	"fmt"

	"furrow.example/furrow/internal/model/ident/identpb"
)

// Member identifies one run of one node on one disk.
type Member struct {
	// Name is the node name in its certificate. Messages are addressed to it.
	Name string
	// Disk is drawn when a node starts on an empty or corrupt data directory.
	Disk uint64
	// Incarnation is drawn at every start.
	Incarnation uint64
}

// IsZero reports whether m names no node.
func (m Member) IsZero() bool { return m == Member{} }

// HasSameDisk reports whether m and other are runs of one node on one disk.
func (m Member) HasSameDisk(other Member) bool { return m.Name == other.Name && m.Disk == other.Disk }

// IsRestartOf reports whether m is another run on the disk of recorded. That disk may have been rolled back.
func (m Member) IsRestartOf(recorded Member) bool { return m.HasSameDisk(recorded) && m != recorded }

// Compare orders members by name, disk and incarnation.
func (m Member) Compare(other Member) int {
	return cmp.Or(cmp.Compare(m.Name, other.Name), cmp.Compare(m.Disk, other.Disk), cmp.Compare(m.Incarnation, other.Incarnation))
}

// String abbreviates the disk and the incarnation, for logs.
func (m Member) String() string {
	return fmt.Sprintf("%s/%04x/%04x", m.Name, m.Disk&0xffff, m.Incarnation&0xffff)
}

// Encode returns the wire form of m, which is nil for the zero Member.
func (m Member) Encode() *identpb.Member {
	if m.IsZero() {
		return nil
	}
	return &identpb.Member{Name: m.Name, Disk: m.Disk, Incarnation: m.Incarnation}
}

// DecodeMember is the inverse of Member.Encode.
func DecodeMember(encoded *identpb.Member) Member {
	return Member{Name: encoded.GetName(), Disk: encoded.GetDisk(), Incarnation: encoded.GetIncarnation()}
}

// EncodeMembers returns the wire form of members.
func EncodeMembers(members []Member) []*identpb.Member {
	encoded := make([]*identpb.Member, len(members))
	for index, member := range members {
		encoded[index] = member.Encode()
	}
	return encoded
}

// DecodeMembers is the inverse of EncodeMembers.
func DecodeMembers(encoded []*identpb.Member) []Member {
	members := make([]Member, len(encoded))
	for index, member := range encoded {
		members[index] = DecodeMember(member)
	}
	return members
}
