package controlstate

import "fmt"

// RevokeToken invalidates the API token with the given id permanently. Tokens are issued offline, so any id is accepted.
type RevokeToken struct{ ID string }

func (o RevokeToken) String() string             { return fmt.Sprintf("revoke token %q", o.ID) }
func (o RevokeToken) addKeys(keys *ConflictKeys) { keys.addWrite(hashToken(o.ID)) }

func (o RevokeToken) apply(state *State) verdict {
	if o.ID == "" {
		return invalidArgument
	}
	state.revokedTokens.put(o.ID, struct{}{})
	state.change.Tokens = append(state.change.Tokens, o.ID)
	return succeeded
}

// IsTokenRevoked reports whether the API token with the given id is invalid.
func (s *State) IsTokenRevoked(id string) bool {
	_, found := s.revokedTokens.get(id)
	return found
}
