package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/model/spec"
)

// rateProgram has the handlers of testdata/gotask.
const rateProgram = `
import sys, furrow
@furrow.keyed(int)
def keyed(context, state, message):
    state.value += 1
    context.emit(message.key, f"1 {state.value}")
@furrow.stateless
def operator(context, message):
    context.emit(message.key, f"{len(message.window.messages)} " if message.window else f"1 {message.match is not None}")
globals()[sys.argv[1]].run()
`

// BenchmarkEventTimeRate compares windows and a join with a keyed counter, on three nodes. Messages have 32 bytes, and event times
// 1 ms apart. A stage with two inputs gets half from each. Use -benchtime 500000x.
func BenchmarkEventTimeRate(b *testing.B) {
	goPath, pythonPath := filepath.Join(b.TempDir(), "gotask"), filepath.Join(b.TempDir(), "rate.py")
	output, err := exec.Command("go", "build", "-o", goPath, "./testdata/gotask").CombinedOutput()
	require.NoError(b, err, "%s", output)
	require.NoError(b, os.WriteFile(pythonPath, []byte(rateProgram), 0o600))
	const sources, limits = "{name: left, handler: identity}, {name: right, handler: identity}, ", "allowed_lateness: 0s, idle_timeout: 2s"
	for _, language := range [][2]string{{"go", goPath}, {"python", "python3, " + pythonPath}} {
		for _, kind := range [][2]string{
			{"counter", "{name: left, command: [%s, keyed]}"},
			{"tumbling", "{name: left, command: [%s, operator], window: {size: 10s, " + limits + "}}"},
			{"session", "{name: left, command: [%s, operator], window: {gap: 5s, " + limits + "}}"},
			{"counter-of-two", sources + "{name: last, inputs: [left, right], command: [%s, keyed]}"},
			{"join", sources + "{name: last, inputs: [left, right], command: [%s, operator], join: {left: left, right: right, tolerance: 20s, " + limits + "}}"},
		} {
			for _, keyCount := range []int{100, 10_000} {
				b.Run(fmt.Sprintf("%s/%s/%d-keys", language[0], kind[0], keyCount), func(b *testing.B) {
					measureEventTimeRate(b, fmt.Sprintf("{name: load, stages: ["+kind[1]+"]}", language[1]), keyCount)
				})
			}
		}
	}
}

// eventLoad publishes numbered messages, and counts those that the results cover.
type eventLoad struct {
	*testing.B
	producers []*client.Producer
	consumer  *client.Consumer
	keyCount  int
	// resultWeight is 2 for a join, which has no result for its right input.
	resultWeight, coveredCount int
}

// publishMessages ends with a much later message of another key, which closes all before it.
func (l *eventLoad) publishMessages(firstIndex, count int) error {
	payload := bytes.Repeat([]byte("x"), 32)
	for index := firstIndex; index < firstIndex+count+len(l.producers); index++ {
		message := client.Message{Key: strconv.Itoa(index / len(l.producers) % l.keyCount), Payload: payload, EventTime: time.Unix(1e9, 0).Add(time.Duration(index) * time.Millisecond)}
		if index >= firstIndex+count {
			message.Key, message.EventTime = "end", message.EventTime.Add(time.Minute)
		}
		if err := l.producers[index%len(l.producers)].Publish(l.Context(), message, nil); err != nil {
			return err
		}
	}
	return nil
}

func (l *eventLoad) runPhase(firstIndex, count int) {
	var group errgroup.Group
	group.Go(func() error { return l.publishMessages(firstIndex, count) })
	for l.coveredCount = 0; l.coveredCount < count; {
		result, err := l.consumer.Receive(l.Context())
		require.NoError(l, err)
		l.consumer.Acknowledge(result)
		if text, _, _ := bytes.Cut(result.Payload, []byte(" ")); result.Key != "end" {
			covered, _ := strconv.Atoi(string(text))
			l.coveredCount += covered * l.resultWeight
		}
	}
	require.NoError(l, group.Wait())
	require.Equal(l, count, l.coveredCount)
}

func measureEventTimeRate(b *testing.B, pipelineFile string, keyCount int) {
	cluster := startBenchmarkCluster(b, 3)
	file, err := spec.Parse([]byte(pipelineFile))
	require.NoError(b, err)
	_, err = cluster.client.SubmitPipeline(b.Context(), file.Pipeline, "")
	require.NoError(b, err)
	load := &eventLoad{B: b, keyCount: keyCount, resultWeight: 1}
	for _, stage := range file.Pipeline.Stages {
		if stage.EventTime.GetJoinLeft() != "" {
			load.resultWeight = 2
		} else if len(stage.Inputs) == 0 {
			producer, err := cluster.client.NewProducer(b.Context(), client.ProducerConfig{Pipeline: "load", Stage: stage.Name})
			require.NoError(b, err)
			load.producers = append(load.producers, producer)
		}
	}
	load.consumer, err = cluster.client.NewConsumer(b.Context(), client.ConsumerConfig{Pipeline: "load", Name: "reader"})
	require.NoError(b, err)
	load.runPhase(0, 2) // Excludes the start of the tasks, and the wait for further producers.

	const cpuMetric = "process_cpu_seconds_total"
	startSeconds, count := cluster.readMetrics(b)[cpuMetric], b.N+b.N%2
	b.ResetTimer()
	load.runPhase(100_000, count)
	b.StopTimer()
	metrics := cluster.readMetrics(b)
	b.ReportMetric(float64(count)/b.Elapsed().Seconds(), "messages/s")
	b.ReportMetric((metrics[cpuMetric]-startSeconds)*1e6/float64(count), "cluster-cpu-us/op")
	b.ReportMetric(metrics["process_resident_memory_bytes"]/(1<<20), "cluster-rss-MiB")
}
