package devcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
)

const (
	pollInterval = 50 * time.Millisecond
	pollTimeout  = 5 * time.Second
)

// bootstrapOnce founds the cluster, unless the first node or its join addresses know one. A founder that is still the only
// voter needs the request after each restart.
func (c *Cluster) bootstrapOnce(ctx context.Context) error {
	founder := c.processes[0]
	// The founder waits for its join addresses, so the exit of any node ends the attempt.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, p := range c.processes {
		go func() {
			select {
			case <-p.exited:
				cancel(p.describeExit())
			case <-ctx.Done():
			}
		}()
	}
	return c.pollNode(ctx, founder, func(ctx context.Context, connection *client.Client) error {
		if err := connection.Bootstrap(ctx, founder.node.APIAddress, c.authority.Encode()); errcode.Of(err) != errcode.AlreadyExists {
			return err
		}
		return nil
	})
}

// WaitUntilReady waits until every node that has not been killed or paused is a member, and sees a quorum, exactly
// those nodes as live, and a complete voter set.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	c.mutex.Lock()
	enabled := slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return p.isDisabled })
	c.mutex.Unlock()
	checkReady := func(ctx context.Context, connection *client.Client) error {
		status, err := connection.GetQuorumStatus(ctx)
		switch {
		case err != nil:
			return err
		case !status.GetIsMember(), !status.GetHasQuorum(), int(status.GetLiveNodeCount()) != len(enabled),
			len(status.GetAbsentVoters()) > 0, len(status.GetVoters()) < int(status.GetTargetVoterCount()):
			return fmt.Errorf("expected %d live nodes and a complete voter set; status is {%v}", len(enabled), status)
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range enabled {
		group.Go(func() error { return c.pollNode(ctx, process, checkReady) })
	}
	return group.Wait()
}

// pollNode repeats attempt, with a client that uses only one node, until it succeeds or the node exits.
func (c *Cluster) pollNode(ctx context.Context, p *process, attempt func(context.Context, *client.Client) error) error {
	config := c.ClientConfig()
	config.Addresses, config.DisableDiscovery = []string{p.node.APIAddress}, true
	connection, err := client.New(config)
	if err != nil {
		return err
	}
	defer connection.Close()
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, pollTimeout)
		err := attempt(attemptCtx, connection)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-p.exited:
			return p.describeExit()
		case <-ctx.Done():
			return fmt.Errorf("node %s is not ready: %w (%w); see %s", p.node.Name, err, context.Cause(ctx), p.node.LogPath)
		}
	}
}
