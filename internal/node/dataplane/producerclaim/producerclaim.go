// Package producerclaim decides which API token may use a producer's name, in a task and in a spool.
package producerclaim

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
)

// SelectToken returns the id of the token to which producer is bound after claim, which may be nil. boundID is the present one, or "".
func SelectToken(state *controlstate.State, producer, boundID string, claim *proxypb.ProducerClaim) (string, error) {
	switch {
	case claim == nil || claim.TokenId == boundID:
	case boundID == "" || state.IsTokenRevoked(boundID):
		return claim.TokenId, nil
	case claim.NeedsBinding:
		return boundID, errcode.New(errcode.PermissionDenied, "producer %q belongs to token %s, which used it first; use another name, or a token from "+
			"`furrow token create --role publish --producer %q`, or revoke that token if %s replaces it", producer, boundID, producer, claim.TokenId)
	}
	return boundID, nil
}
