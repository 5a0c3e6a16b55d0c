package coordinator

import (
	"context"
	"time"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

const (
	requestTimeout = 10 * time.Second
	retryInterval  = 500 * time.Millisecond
)

// admin is the operator's access to the cluster: the public client, over the emulated network.
type admin struct {
	*session
	authority *pki.Authority
	dialer    worker.Dialer
	// access has no addresses.
	access worker.Access
	client *client.Client
}

func newAdmin(s *session, authority *pki.Authority) (*admin, error) {
	token, err := authority.IssueToken(pki.RoleAdmin)
	link := overrideRadio(radio.Conditions{}, s.scenario.Network)
	link.Fades = radio.Fades{} // Fades belong to nodes.
	access := worker.Access{Authority: string(authority.Trust().Encode()), Token: token, Radio: link}
	return &admin{session: s, authority: authority, dialer: worker.Dialer{Mesh: s.mesh}, access: access}, err
}

// buildAccess returns the access through nodes.
func (a *admin) buildAccess(nodes ...*node) worker.Access {
	access := a.access
	for _, n := range nodes {
		access.APIAddresses = append(access.APIAddresses, n.addresses.API.String())
	}
	return access
}

// requestDrains asks the cluster to drain the named nodes, and retries until cancel is called.
func (a *admin) requestDrains(names []string) context.CancelFunc {
	ctx, cancel := context.WithCancel(a.ctx)
	for _, name := range names {
		// A request that never succeeds shows as a node that still has work at the drain's timeout.
		go func() {
			_ = retryRequest(ctx, func(ctx context.Context) error { return a.client.DrainNode(ctx, name) })
		}()
	}
	return cancel
}

// retryRequest repeats an idempotent request while its error is temporary, and returns the last error.
func retryRequest(ctx context.Context, request func(context.Context) error) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := request(attemptContext)
		hasTimedOut := err != nil && attemptContext.Err() != nil
		cancel()
		if code := errcode.Of(err); !hasTimedOut && code != errcode.NoQuorum && code != errcode.OutcomeUnknown && code != errcode.Unavailable {
			return err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return err
		}
	}
}
