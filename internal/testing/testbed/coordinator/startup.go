package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/node/controlplane/scheduler"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

const (
	// startupTimeout bounds each step before warmup.
	startupTimeout           = 3 * time.Minute
	maxConcurrentSubmissions = 16
	// joinBatchSize is the number of nodes that are started together. The next batch starts when they have joined.
	joinBatchSize = 100
)

// startCluster starts the scenario's nodes, and returns when all are members and the voter set is complete.
func (r *run) startCluster() error {
	nodes := make([]*node, r.scenario.CountNodes())
	r.printProgress("starting %d nodes", len(nodes))
	r.loop.Post(func() { r.addInitialNodes(nodes) })
	if err := r.waitUntil(startupTimeout, func() bool { return !slices.Contains(nodes, nil) }); err != nil {
		return fmt.Errorf("add nodes: %w", err)
	}
	if err := r.bootstrapCluster(nodes[0]); err != nil {
		return fmt.Errorf("bootstrap the cluster on %s: %w", nodes[0].name, err)
	}
	for batch := range slices.Chunk(nodes[1:], joinBatchSize) {
		r.loop.Post(func() { r.fleet.admitNodes(batch...) })
		if err := r.waitUntilJoined(batch...); err != nil {
			return err
		}
	}
	r.admin.client.AddAddresses(r.admin.buildAccess(nodes...).APIAddresses...)
	expected := scheduler.CountVoters(len(nodes))
	if err := r.waitUntil(startupTimeout, func() bool { return len(r.fleet.voters.Disks) >= expected }); err != nil {
		return fmt.Errorf("wait for %d voters: %w", expected, err)
	}
	return nil
}

// addInitialNodes fills nodes. Zones and machines are assigned round-robin, and profiles at even distances.
func (r *run) addInitialNodes(nodes []*node) {
	addedCount := 0
	for classIndex, class := range r.scenario.Nodes {
		for range class.Count {
			index, profiledCount := addedCount, r.options.ProfiledNodeCount
			addedCount++
			isProfiled := (index*profiledCount+len(nodes)/2)%len(nodes) < profiledCount
			host := r.machines[index%len(r.machines)]
			r.fleet.addNode(&r.scenario.Nodes[classIndex], index%r.scenario.Zones, host, isProfiled, func(n *node) { nodes[index] = n })
		}
	}
}

func (r *run) bootstrapCluster(founder *node) (err error) {
	access := r.admin.buildAccess(founder)
	if r.admin.client, err = r.admin.dialer.Dial(r.ctx, access, r.scenario.Seed, client.Config{}); err != nil {
		return err
	}
	r.loop.Post(func() { r.fleet.admitNodes(founder) })
	ctx, cancel := context.WithTimeout(r.ctx, startupTimeout)
	defer cancel()
	err = retryRequest(ctx, func(ctx context.Context) error {
		return r.admin.client.Bootstrap(ctx, access.APIAddresses[0], r.admin.authority.Encode())
	})
	if err != nil {
		return err
	}
	return r.waitUntilJoined(founder)
}

func (r *run) waitUntilJoined(nodes ...*node) error {
	for _, n := range nodes {
		if err := r.waitUntil(startupTimeout, func() bool { return n.hasJoined }); err != nil {
			return fmt.Errorf("wait for node %s to join: %w", n.name, err)
		}
	}
	return nil
}

func (r *run) submitPipelines() error {
	r.printProgress("submitting %d pipelines", len(r.plan.Pipelines))
	group, ctx := errgroup.WithContext(r.ctx)
	group.SetLimit(maxConcurrentSubmissions)
	for _, pipeline := range r.plan.Pipelines {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, startupTimeout)
			defer cancel()
			err := retryRequest(ctx, func(ctx context.Context) error {
				_, err := r.admin.client.SubmitPipeline(ctx, pipeline.BuildSpec(), pipeline.Name)
				return err
			})
			if err != nil {
				return fmt.Errorf("submit pipeline %s: %w", pipeline.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *run) waitForTasks() error {
	var longestStartup time.Duration
	for _, id := range r.plan.Topology.ListAllTasks() {
		longestStartup = max(longestStartup, r.plan.GetStage(id).StartupTime)
	}
	var stopped []*checker.TaskStopped
	err := r.waitUntil(startupTimeout+longestStartup, func() bool {
		stopped = r.fleet.listStoppedTasks()
		return len(stopped) == 0
	})
	if err != nil && r.ctx.Err() == nil {
		return fmt.Errorf("wait for %d tasks to run, such as %s: %w", len(stopped), stopped[0].Detail, err)
	}
	return err
}

// fillKeyedState returns when the results of all fill messages have been delivered.
func (r *run) fillKeyedState() error {
	fillCount := 0
	for id, endpoint := range r.plan.Topology.Endpoints {
		if endpoint.IsProducer {
			fillCount += len(r.plan.ListFillKeys(checker.EndpointID(id)))
		}
	}
	if fillCount == 0 {
		return nil
	}
	r.printProgress("filling keyed state with %d messages", fillCount)
	if err := r.callAllMachines("StartFill", worker.Empty{}); err != nil {
		return err
	}
	// The time grows with the state, so the timeout applies to each result.
	for resultCount, isFilled := 0, false; !isFilled; {
		err := r.waitUntil(startupTimeout, func() bool {
			e, previousCount := r.evaluation, resultCount
			resultCount, isFilled = e.resultCount, e.publishedCount == fillCount && e.checker.IsDrained()
			return isFilled || resultCount > previousCount
		})
		if err != nil {
			return fmt.Errorf("fill keyed state, after %d results: %w", resultCount, err)
		}
	}
	return nil
}
