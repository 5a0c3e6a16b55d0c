package api

import (
	"context"
	"crypto/sha256"
	"sync"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/eventloop"
)

const maxCachedTokens = 256

type verifiedToken struct {
	pki.Claims
	// validity ends, with an UNAUTHENTICATED cause, when this node learns that the token is revoked.
	validity    context.Context
	endValidity context.CancelCauseFunc
}

func (t *verifiedToken) markRevoked() {
	t.endValidity(errcode.New(errcode.Unauthenticated, "token %s is revoked", t.ID))
}

// tokenVerifier checks signatures and revocations. A token that it has seen before needs neither cryptography nor the
// event loop.
type tokenVerifier struct {
	trust *pki.Trust
	loop  *eventloop.Loop

	// state and byID belong to the event loop. Only the authority can create the ids that fill byID.
	state *controlstate.State
	byID  map[string]*verifiedToken

	mutex sync.Mutex
	// The keys of byHash are hashes, so that lookup times reveal no token.
	byHash map[[sha256.Size]byte]*verifiedToken
}

func newTokenVerifier(config Config) *tokenVerifier {
	v := &tokenVerifier{
		trust: config.Credentials.Trust(), loop: config.Loop, state: config.Node.Control.State(),
		byID: map[string]*verifiedToken{}, byHash: map[[sha256.Size]byte]*verifiedToken{},
	}
	v.loop.Post(func() { config.Node.Control.Watch(v.applyRevocations) })
	return v
}

func (v *tokenVerifier) verifyToken(ctx context.Context, text string) (*verifiedToken, error) {
	hash := sha256.Sum256([]byte(text))
	v.mutex.Lock()
	cached := v.byHash[hash]
	v.mutex.Unlock()
	if cached != nil {
		return cached, context.Cause(cached.validity)
	}

	claims, err := v.trust.VerifyToken(text)
	if err != nil {
		return nil, err
	}
	var token *verifiedToken
	if err := v.loop.Call(ctx, func() { token = v.registerToken(claims) }); err != nil {
		return nil, errcode.New(errcode.Unavailable, "check the revocation of token %s: %v", claims.ID, err)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.byHash) >= maxCachedTokens {
		clear(v.byHash)
	}
	v.byHash[hash] = token
	return token, context.Cause(token.validity)
}

// registerToken runs on the event loop, so no revocation can fall between its check and its registration.
func (v *tokenVerifier) registerToken(claims pki.Claims) *verifiedToken {
	if token := v.byID[claims.ID]; token != nil {
		return token
	}
	token := &verifiedToken{Claims: claims}
	token.validity, token.endValidity = context.WithCancelCause(context.Background())
	if v.state.IsTokenRevoked(claims.ID) {
		token.markRevoked()
	}
	v.byID[claims.ID] = token
	return token
}

func (v *tokenVerifier) applyRevocations(change controlstate.Change) {
	for _, id := range change.Tokens {
		if token := v.byID[id]; token != nil {
			token.markRevoked()
		}
	}
}
