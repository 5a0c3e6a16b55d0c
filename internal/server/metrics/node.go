package metrics

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/platform/wal"
)

// loopTimeout is below the default scrape timeout of Prometheus, so that a failed scrape names its cause.
const loopTimeout = 5 * time.Second

type nodeCollector struct {
	loop  *eventloop.Loop
	node  *node.Node
	store *wal.Store

	// These belong to the event loop. A task's counts include those of its earlier owners, so the node's totals are the
	// sums of the increases between scrapes.
	previousStatuses        map[ident.TaskID]health.TaskStatus
	inputCount, outputCount uint64
}

// Describe sends nothing, so each metric is defined only where it is collected.
func (*nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c *nodeCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), loopTimeout)
	defer cancel()
	var samples sampleList
	startTime := time.Now()
	err := c.loop.Call(ctx, func() {
		samples.addGauge("furrow_event_loop_delay_seconds", "How long this scrape waited for the event loop.", time.Since(startTime).Seconds(), nil)
		c.collectNode(&samples)
		collectStore(&samples, c.store.Stats())
		collectSpools(&samples, c.node.Spool)
		c.collectCluster(&samples)
		statuses, spools := c.node.Health.ListStatuses(), c.node.Health.ListSpools()
		collectPipelines(&samples, c.node.Control, statuses, spools)
		collectLatencies(&samples, c.node, statuses)
		collectSpoolBacklogs(&samples, c.node.Control.State(), spools)
		collectTasks(&samples, statuses)
		collectStages(&samples, c.node, statuses)
		c.collectMessageCounts(&samples, statuses)
	})
	if err != nil {
		err = fmt.Errorf("wait %v for the event loop: %w", loopTimeout, err)
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	samples.sendTo(output)
}

func (c *nodeCollector) collectNode(samples *sampleList) {
	control, usage := c.node.Control, c.node.Env.Store.Usage()
	samples.addBoolean("furrow_member", "1 if this node has joined the cluster.", control.IsMember())
	samples.addBoolean("furrow_quorum_reachable", "1 if this node has a path to a majority of the voters.", control.IsConnected())
	samples.addBoolean("furrow_voter", "1 if this node is a voter.", control.IsVoter())
	samples.addGauge("furrow_disk_used_bytes", "Size of the records that this node stores.", float64(usage.LiveBytes), nil)
	samples.addGauge("furrow_disk_capacity_bytes", "The most that this node stores.", float64(usage.CapacityBytes), nil)
	samples.addGauge("furrow_disk_backpressure_bytes", "The furrow_disk_used_bytes from which the largest backlog can block its pipeline.",
		float64(overview.ComputeBackpressureBytes(usage.CapacityBytes)), nil)
}

// collectCluster reports this node's view of the control state. All nodes report about the same values. Without a
// quorum, the view may show failed nodes as up, so it is left out.
func (c *nodeCollector) collectCluster(samples *sampleList) {
	if !c.node.Control.IsConnected() {
		return
	}
	state := c.node.Control.State()
	nodeCounts := map[string]float64{overview.NodeAbsent: 0}
	for _, status := range []controlstate.NodeStatus{controlstate.NodeUp, controlstate.NodeDraining, controlstate.NodeDegraded, controlstate.NodeDown} {
		nodeCounts[status.String()] = 0
	}
	for _, node := range c.node.Overview.DescribeNodes() {
		nodeCounts[node.GetStatus()]++
	}
	for status, count := range nodeCounts {
		samples.addGauge("furrow_cluster_nodes", "Members of the cluster, and absent nodes.", count, prometheus.Labels{"status": status})
	}
	var absentVoterCount, unownedTaskCount float64
	for _, voter := range state.Voters() {
		if !state.IsLive(voter) {
			absentVoterCount++
		}
	}
	for _, pipeline := range state.Pipelines() {
		for _, task := range state.TasksOfPipeline(pipeline.ID) {
			if !state.IsLive(task.Owner) || task.IsLogOnly {
				unownedTaskCount++
			}
		}
	}
	samples.addGauge("furrow_cluster_voters", "Voters, including absent ones.", float64(len(state.Voters())), nil)
	samples.addGauge("furrow_cluster_absent_voters", "Voters that are down or restarted, and not yet replaced.", absentVoterCount, nil)
	samples.addGauge("furrow_cluster_pipelines", "Pipelines of the cluster.", float64(len(state.Pipelines())), nil)
	samples.addGauge("furrow_cluster_unowned_tasks", "Tasks that are unplaced, or whose owner has failed.", unownedTaskCount, nil)
	samples.addCounter("furrow_cluster_task_failovers_total", "Tasks that left a failed or restarted owner.", c.node.Overview.FailoverCount(), nil)
}

func collectTasks(samples *sampleList, statuses []health.TaskStatus) {
	stateCounts := map[taskstatus.State]float64{
		taskstatus.Recovering: 0, taskstatus.Running: 0, taskstatus.Paused: 0, taskstatus.Waiting: 0, taskstatus.Blocked: 0,
		taskstatus.DataUnavailable: 0, taskstatus.Failed: 0, taskstatus.ReplayDiverged: 0, taskstatus.Unplaced: 0,
	}
	var underReplicatedCount, backlogCount float64
	for _, status := range statuses {
		stateCounts[status.State]++
		backlogCount += float64(status.BacklogCount)
		if status.IsUnderReplicated {
			underReplicatedCount++
		}
	}
	for state, count := range stateCounts {
		samples.addGauge("furrow_tasks", "Tasks that this node owns.", count, prometheus.Labels{"state": string(state)})
	}
	samples.addGauge("furrow_under_replicated_tasks", "Tasks of this node with data on fewer than three live nodes.", underReplicatedCount, nil)
	samples.addGauge("furrow_backlog_messages", "Messages that wait for the tasks of this node.", backlogCount, nil)
}

// collectMessageCounts misses what a task processes before the first scrape of its epoch, and after the last.
func (c *nodeCollector) collectMessageCounts(samples *sampleList, statuses []health.TaskStatus) {
	current := make(map[ident.TaskID]health.TaskStatus, len(statuses))
	for _, status := range statuses {
		if previous := c.previousStatuses[status.Task]; previous.HasCounts && previous.Epoch == status.Epoch {
			c.inputCount += status.InputCount - previous.InputCount
			c.outputCount += status.OutputCount - previous.OutputCount
		}
		current[status.Task] = status
	}
	c.previousStatuses = current
	samples.addCounter("furrow_input_messages_total", "Messages that the tasks of this node have processed.", c.inputCount, nil)
	samples.addCounter("furrow_output_messages_total", "Messages that the tasks of this node have emitted.", c.outputCount, nil)
}
