package epaxos

import (
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
)

// MaxCommandBytes bounds the encoded size of a Command. It holds the largest pipeline definition.
const MaxCommandBytes = 1<<20 + 16<<10

// Command is the unit of ordering. Two commands conflict if one writes a key that the other reads or writes, or if
// either is a Reconfigure. A Command is immutable once proposed.
type Command struct {
	Payload []byte
	// Reads and Writes are hashes of record keys. A collision only adds a conflict.
	Reads, Writes []uint64
	// Voters, if not empty, makes the command a Reconfigure: it ends the epoch and names the voters of the next.
	Voters []ident.Member
}

// IsReconfigure reports whether c ends its epoch.
func (c Command) IsReconfigure() bool { return len(c.Voters) > 0 }

func (c Command) validate() error {
	if size := c.encode().SizeVT(); size > MaxCommandBytes {
		return fmt.Errorf("size %d exceeds MaxCommandBytes %d", size, MaxCommandBytes)
	}
	if c.IsReconfigure() {
		return validateVoters(c.Voters)
	}
	return nil
}

func (c Command) encode() *epaxospb.Command {
	return &epaxospb.Command{Payload: c.Payload, Reads: c.Reads, Writes: c.Writes, Voters: ident.EncodeMembers(c.Voters)}
}

func decodeCommand(encoded *epaxospb.Command) Command {
	command := Command{Payload: encoded.GetPayload(), Reads: encoded.GetReads(), Writes: encoded.GetWrites()}
	if len(encoded.GetVoters()) > 0 {
		command.Voters = ident.DecodeMembers(encoded.GetVoters())
	}
	return command
}
