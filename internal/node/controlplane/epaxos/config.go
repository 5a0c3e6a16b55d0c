package epaxos

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// MaxVoters bounds the size of a configuration.
const MaxVoters = 15

// Config is the fixed voter set of one epoch. The zero Config means that no configuration is known.
type Config struct {
	// Epoch rises at each Reconfigure. Forced recovery raises its high 32 bits.
	Epoch  uint64
	Voters []ident.Member
}

// voter is the position of a node in a Config.
type voter struct {
	index int
	// isRestarted is set if the node runs on the voter's disk in another incarnation.
	isRestarted bool
}

// followsEpoch reports whether c is the configuration directly after that of epoch.
func (c Config) followsEpoch(epoch uint64) bool {
	return c.Epoch == ident.ComputeNextConfigEpoch(epoch, len(c.Voters))
}

// findVoter returns the voter on whose disk member runs.
func (c Config) findVoter(member ident.Member) (voter, bool) {
	index := slices.IndexFunc(c.Voters, member.HasSameDisk)
	if index < 0 {
		return voter{}, false
	}
	return voter{index: index, isRestarted: member != c.Voters[index]}, true
}

func validateVoters(voters []ident.Member) error {
	if len(voters) == 0 || len(voters) > MaxVoters {
		return fmt.Errorf("voter count %d is outside [1, %d]", len(voters), MaxVoters)
	}
	names := make(map[string]bool, len(voters))
	for _, member := range voters {
		if member.Name == "" || names[member.Name] {
			return fmt.Errorf("voter name %q is empty or repeated", member.Name)
		}
		names[member.Name] = true
	}
	return nil
}
