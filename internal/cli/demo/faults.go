package demo

import (
	"context"
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/examples/cropsurvey"
	"furrow.example/furrow/internal/cli/devcluster"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	statusInterval  = 50 * time.Millisecond
	recoveryTimeout = time.Minute
)

// fault stops the owner of one task of stage, and brings the node back once the task runs elsewhere.
type fault struct {
	stage       string
	description string
	start, end  func(cluster *devcluster.Cluster, node string) error
}

var faults = []fault{
	{"detect", "killed", (*devcluster.Cluster).Kill, (*devcluster.Cluster).Restart},
	{"aggregate", "paused", (*devcluster.Cluster).Pause, (*devcluster.Cluster).Resume},
	{"yield_map", "killed", (*devcluster.Cluster).Kill, (*devcluster.Cluster).Restart},
	{"ingest", "paused", (*devcluster.Cluster).Pause, (*devcluster.Cluster).Resume},
}

// injectFault stops the owner of the task that nextImage is about to pass. The returned function waits for the result
// of that image, which only the task's replacement can have computed, and reports the time since the fault.
func (s *survey) injectFault(ctx context.Context, injected fault, nextImage cropsurvey.Image) (awaitFailover func() error, err error) {
	oldOwner, err := s.findOwner(ctx, injected.stage, nextImage.Name)
	if err != nil {
		return nil, err
	}
	faultTime := time.Now()
	return func() error {
		select {
		case <-s.hasResult[nextImage.Name]:
		case <-ctx.Done():
			return ctx.Err()
		}
		elapsed := time.Since(faultTime)
		newOwner, err := s.findOwner(ctx, injected.stage, nextImage.Name)
		if err != nil {
			return err
		}
		s.printLine("  %s %s: %-9s moved to %s, next result after %d ms",
			injected.description, oldOwner, injected.stage, newOwner, elapsed.Milliseconds())
		return injected.end(s.cluster, oldOwner)
	}, injected.start(s.cluster, oldOwner)
}

// findOwner waits until every task runs on three replicas, and returns the node that handles key in stage.
func (s *survey) findOwner(ctx context.Context, stage, key string) (string, error) {
	stageIndex, _ := spec.FindStage(s.pipeline, stage)
	partition := task.SelectPartition(key, int(s.pipeline.Stages[stageIndex].Parallelism))
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(statusInterval) {
		status, err := s.client.GetPipelineStatus(ctx, s.pipeline.Name)
		if err != nil {
			return "", err
		}
		index := slices.IndexFunc(status.Tasks, func(t *furrowv1.TaskStatus) bool { return t.State != "running" || t.IsUnderReplicated })
		if index < 0 {
			index = slices.IndexFunc(status.Tasks, func(t *furrowv1.TaskStatus) bool { return t.Stage == stage && int(t.Partition) == partition })
			return status.Tasks[index].Node, nil
		}
		if time.Now().After(deadline) {
			return "", fmt.Errorf("a task has not recovered after %v: %v", recoveryTimeout, status.Tasks[index])
		}
	}
}
