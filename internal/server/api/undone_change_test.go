package api

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/internal/testing/virtualtime"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func TestResumeDoesNotTakeTheRevisionOfAnUndoneChange(t *testing.T) {
	for _, phase := range []string{"log opening", "log unavailable", "replicas returned"} {
		t.Run(phase, func(t *testing.T) { checkResumeAfterUndoneChange(t, phase) })
	}
}

func checkResumeAfterUndoneChange(t *testing.T, phase string) {
	const original = "name: survey\nstages:\n- {name: a, handler: identity}\n- {name: failing, handler: broken}\n"
	const extended = original + "- {name: tail, inputs: [a], handler: identity}"
	virtualtime.RunTest(t, func(t *testing.T) {
		handlers := task.Registry{"broken": func(task.Config) (task.Task, error) { return nil, errors.New("launch failed") }}
		cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 9, Handlers: handlers})
		require.NoError(t, err)
		pipeline, err := cluster.Submit(original)
		require.NoError(t, err)
		cluster.World.RunFor(5 * time.Second)
		sender := ident.NewTaskID(pipeline.ID, 0, 0)
		var survivors, others []*sim.Host
		for _, host := range cluster.World.Hosts() {
			if len(survivors) < 3 && !slices.Contains(cluster.GetTaskStatus(sender).Replicas, host.Name) {
				survivors = append(survivors, host)
			} else {
				others = append(others, host)
			}
		}
		applyToHosts := func(hosts []*sim.Host, action func(*sim.Host), duration time.Duration) {
			for _, host := range hosts {
				action(host)
			}
			cluster.World.RunFor(duration)
		}
		file, err := spec.Parse([]byte(extended))
		require.NoError(t, err)
		update := controlstate.UpdatePipeline{ID: pipeline.ID, Revision: 1, Spec: file.Pipeline}

		applyToHosts(survivors, (*sim.Host).Crash, 10*time.Second)
		require.NoError(t, cluster.Execute(cluster.DrawActiveNode(), update))
		cluster.World.RunFor(5 * time.Second)
		senderReplicas := cluster.GetTaskStatus(sender).Replicas
		applyToHosts(others, (*sim.Host).Crash, 0)
		applyToHosts(survivors, (*sim.Host).Start, 0)
		require.NoError(t, cluster.Await(func(done func(error)) {
			cluster.DrawActiveNode().Control.ForceRecovery(false, func(_ control.RecoveryReport, err error) { done(err) })
		}))
		expectedCode, expectedError := errcode.Conflict, `stage "a" waits for another`
		otherNonReplicas := slices.DeleteFunc(slices.Clone(others), func(host *sim.Host) bool { return slices.Contains(senderReplicas, host.Name) })
		switch phase {
		case "log opening":
			applyToHosts(otherNonReplicas, (*sim.Host).Start, 0)
			require.True(t, cluster.World.RunUntil(time.Minute, func() bool {
				return cluster.GetTaskStatus(ident.NewTaskID(pipeline.ID, 1, 0)).State == taskstatus.Failed &&
					cluster.GetTaskStatus(sender).Cause == taskstatus.CauseLogNotOpen
			}))
			expectedCode, expectedError = errcode.Unavailable, `before stage "a" has read its log`
		case "log unavailable":
			applyToHosts(otherNonReplicas, (*sim.Host).Start, time.Minute)
			require.Equal(t, taskstatus.DataUnavailable, cluster.GetTaskStatus(sender).State)
			expectedError = `would stop stage "a" for good`
		default:
			applyToHosts(others, (*sim.Host).Start, time.Minute)
			require.Equal(t, taskstatus.CauseUndoneChange, cluster.GetTaskStatus(sender).Cause)
		}

		ctx, s := serveInVirtualTime(t, cluster)
		err = s.setPipelinePaused(ctx, &furrowv1.SetPipelinePausedRequest{Name: "survey"})
		require.Equal(t, expectedCode, errcode.Of(err))
		require.ErrorContains(t, err, expectedError)
		if expectedCode == errcode.Conflict { // That refusal can be permanent, so it must not prevent the end of a pause.
			require.NoError(t, s.setPipelinePaused(ctx, &furrowv1.SetPipelinePausedRequest{Name: "survey", IsPaused: true}))
			require.NoError(t, s.setPipelinePaused(ctx, &furrowv1.SetPipelinePausedRequest{Name: "survey"}))
		}
		require.NoError(t, s.loop.Call(ctx, func() { pipeline = cluster.GetPipeline(pipeline.ID) }))
		require.EqualValues(t, 1, pipeline.Revision)
		require.False(t, pipeline.IsPaused)
	})
}
