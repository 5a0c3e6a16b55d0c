//go:build linux

package main

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	stateBytesSetting = "state_bytes"
	// minFillBytesPerSecond bounds the wait for the replication of the state.
	minFillBytesPerSecond = 256 << 10
	// stateRampDuration keeps most measurements apart. Together they saturate 8 CPUs, which delays the start of Python.
	stateRampDuration = 6 * time.Minute
)

//go:embed padded_count.py
var pythonSource []byte

var stateSizes = []int{64 << 10, 512 << 10, 4 << 20, 32 << 20, 256 << 20}

// stateSeries is one implementation of the counting stage with additional state.
type stateSeries struct {
	label, kind string
	isPython    bool
}

var allStateSeries = []stateSeries{
	{"Go, in process", statefulHandler, false},
	{"Python", statefulHandler, true},
	{"Go, in process, keyed", keyedHandler, false},
	{"Python, keyed", keyedHandler, true},
}

// listStateSystems returns the largest states first, because they take longest.
func listStateSystems() (all []system) {
	for _, stateBytes := range slices.Backward(stateSizes) {
		for _, series := range allStateSeries {
			all = append(all, system{
				name: series.formatName(stateBytes), nodeCount: 5, isExactlyOnce: true, clusterCount: 1,
				startStage: func(ctx context.Context, c *cluster, outputs *recorder) (stage, error) {
					return series.startStage(ctx, c, outputs, stateBytes)
				},
			})
		}
	}
	return all
}

func (s stateSeries) formatName(stateBytes int) string {
	language := "go"
	if s.isPython {
		language = "python"
	}
	return fmt.Sprintf("%s-%s/%dKiB", language, s.kind, stateBytes>>10)
}

// startStage returns when the stage's log holds stateBytes, and the stage has no backlog.
func (s stateSeries) startStage(ctx context.Context, c *cluster, outputs *recorder, stateBytes int) (stage, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := startFurrow(ctx, c, executable, "--disk-limit", "8GiB"); err != nil {
		return nil, err
	}
	definition := &furrowv1.StageSpec{Name: "count", Handler: s.kind, Config: map[string]string{stateBytesSetting: strconv.Itoa(stateBytes)}}
	if s.isPython {
		definition.Handler, definition.Command = "", []string{"python3", "padded_count.py", s.kind}
		if definition.Artifact, err = uploadPythonStage(ctx, c); err != nil {
			return nil, err
		}
	}
	p, err := startFurrowLoad(ctx, c, definition, outputs)
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	deadline := startTime.Add(stepTimeout + time.Duration(stateBytes/minFillBytesPerSecond)*time.Second)
	for sleepFor(ctx, time.Second) {
		task, err := p.waitForTask(ctx)
		lag := time.Since(startTime) - time.Duration(outputs.getProgress().nextSequence)*messageInterval
		if err != nil || task.GetRetainedBytes() >= int64(stateBytes) && lag < time.Second {
			return p, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("the log has %d of %d bytes, and outputs lag by %v", task.GetRetainedBytes(), stateBytes, lag)
		}
	}
	return nil, ctx.Err()
}

func uploadPythonStage(ctx context.Context, c *cluster) (hash string, err error) {
	path := c.getPath("padded_count.py")
	if err := os.WriteFile(path, pythonSource, 0o644); err != nil {
		return "", err
	}
	archive, err := client.PackArtifact(path)
	if err != nil {
		return "", err
	}
	connection, err := connectFurrow(ctx, c)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return connection.UploadArtifact(ctx, archive)
}
