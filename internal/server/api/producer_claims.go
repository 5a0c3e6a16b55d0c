package api

import (
	"context"
	"strings"
	"sync"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
)

// A publish token without prefixes may use a producer's name only if no other token has used it first.

const (
	// claimLifetime bounds how long a token can keep using a name that was deleted, and then bound to another.
	claimLifetime = time.Minute
	maxClaimCount = 16_384
)

type claimKey struct {
	task              ident.TaskID
	producer, tokenID string
}

// claimCache holds the claims that tasks have recently accepted, so that a request needs no further round trip.
type claimCache struct {
	mutex  sync.Mutex
	keys   map[claimKey]bool
	expiry time.Time
}

func (c *claimCache) hasClaim(key claimKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.keys[key] && time.Now().Before(c.expiry)
}

func (c *claimCache) addClaim(key claimKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); !now.Before(c.expiry) || len(c.keys) >= maxClaimCount {
		c.keys, c.expiry = map[claimKey]bool{}, now.Add(claimLifetime)
	}
	c.keys[key] = true
}

// buildClaim returns nil for a name that no other client can know, or that only an admin may use.
func buildClaim(ctx context.Context, producer string) *proxypb.ProducerClaim {
	if strings.HasPrefix(producer, ident.UnnamedProducerPrefix) || strings.HasPrefix(producer, ident.SpoolProducerPrefix) {
		return nil
	}
	claims := getClaims(ctx)
	return &proxypb.ProducerClaim{TokenId: claims.ID, NeedsBinding: claims.Role == pki.RolePublish && len(claims.ProducerPrefixes) == 0}
}

// getProducerRun also claims the name for the request's token.
func (s *server) getProducerRun(ctx context.Context, id ident.TaskID, producer string, minRunID uint64) (gateway.ProducerRun, error) {
	claim := buildClaim(ctx, producer)
	run, err := awaitResult(ctx, s, func(done func(gateway.ProducerRun, error)) func() {
		return s.node.Gateway.ClaimProducerRun(id, producer, minRunID, claim, done)
	})
	if err == nil && claim != nil {
		s.claims.addClaim(claimKey{id, producer, claim.TokenId})
	}
	return run, err
}

// claimProducer fails unless the request's token may use the name in the task. hasRun means that the client has called
// GetProducer, which leaves nothing to do for a token that needs no binding.
func (s *server) claimProducer(ctx context.Context, id ident.TaskID, producer string, hasRun bool) error {
	claim := buildClaim(ctx, producer)
	key := claimKey{id, producer, claim.GetTokenId()}
	if claim == nil || hasRun && !claim.NeedsBinding || s.claims.hasClaim(key) {
		return nil
	}
	err := s.awaitCompletion(ctx, func(done func(error)) func() { return s.node.Gateway.ClaimProducer(id, producer, claim, done) })
	if err == nil {
		s.claims.addClaim(key)
	}
	return err
}
