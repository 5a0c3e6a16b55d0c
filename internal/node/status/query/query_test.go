package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/query"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

type fakeRunner []taskstatus.Status

func (r fakeRunner) ListStatuses() (assessed []health.TaskStatus) {
	for _, status := range r {
		assessed = append(assessed, health.TaskStatus{Status: status, Health: &furrowv1.Health{State: health.Healthy, Cause: status.Reason}})
	}
	return assessed
}

func (fakeRunner) IsStandbyReady(ident.TaskID) bool { return false }

func (fakeRunner) HasStandbyLaunchFailed(ident.TaskID) bool { return false }

var statuses = fakeRunner{
	{Task: ident.NewTaskID(1, 0, 0), Condition: taskstatus.NewCondition(taskstatus.Running, "")},
	{Task: ident.NewTaskID(2, 0, 0), Condition: taskstatus.NewCondition(taskstatus.Failed, "invalid byte \xff")},
	{Task: ident.NewTaskID(3, 0, 0), Condition: taskstatus.NewCondition(taskstatus.Running, ""), IsUnderReplicated: true},
}

type cluster struct {
	*sim.World
	names    []string
	services map[string]*query.Service
}

func startCluster(nodeCount int) *cluster {
	c := &cluster{World: sim.NewWorld(1), services: map[string]*query.Service{}}
	c.Link = sim.Link{Delay: 20 * time.Millisecond, Duplication: 0.2}
	for index := range nodeCount {
		name := fmt.Sprint("node", index)
		c.names = append(c.names, name)
		c.AddHost(name, func(env platform.Env) { c.services[name] = query.New(env, statuses, statuses) }).Start()
	}
	return c
}

func (c *cluster) collectReports(t *testing.T, nodes []string, request *querypb.Request, timeout time.Duration) map[string]*querypb.Report {
	var results []map[string]*querypb.Report
	c.services["node0"].CollectReports(nodes, request, func(reports map[string]*querypb.Report) { results = append(results, reports) })
	require.True(t, c.RunUntil(timeout, func() bool { return len(results) > 0 }))
	c.RunFor(time.Minute)
	require.Len(t, results, 1)
	return results[0]
}

func TestRequestSelectsTasks(t *testing.T) {
	c := startCluster(2)
	report := c.collectReports(t, c.names, &querypb.Request{Pipeline: 2}, time.Second)["node1"]
	require.Len(t, report.GetTasks(), 1)
	require.Equal(t, "invalid byte \uFFFD", report.GetTasks()[0].GetReason())

	report = c.collectReports(t, c.names, &querypb.Request{UnhealthyTasks: true}, time.Second)["node1"]
	require.Len(t, report.GetTasks(), 2)
	require.Equal(t, []uint64{uint64(statuses[0].Task)}, report.GetHealthyTasks())

	require.Empty(t, c.collectReports(t, nil, &querypb.Request{}, time.Second))
}

func TestSilentNodesDoNotBlockLargeQuery(t *testing.T) {
	c := startCluster(600)
	for index := 1; index < 600; index += 12 {
		c.Host(c.names[index]).Pause()
	}
	require.Len(t, c.collectReports(t, c.names, &querypb.Request{UnhealthyTasks: true}, 2*time.Second), 550)
}

func TestLostRequestIsSentAgain(t *testing.T) {
	c := startCluster(2)
	c.Isolate("node1")
	c.After(300*time.Millisecond, c.Heal)
	require.Len(t, c.collectReports(t, c.names, &querypb.Request{}, time.Second), 2)
}
