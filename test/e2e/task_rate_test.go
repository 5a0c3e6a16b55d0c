package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// BenchmarkTaskRate measures 32-byte messages from a producer through one counting task to a consumer, on three nodes.
// Use -benchtime 500000x.
func BenchmarkTaskRate(b *testing.B) {
	for _, stage := range listCountingStages(b) {
		b.Run(stage.Name, func(b *testing.B) { measureTaskRate(b, stage, 1) })
		for _, keyCount := range []int{10_000, 100_000} { // The directory of the last does not stay in memory.
			b.Run(fmt.Sprintf("%s-%d-keys", stage.Name, keyCount), func(b *testing.B) { measureTaskRate(b, stage, keyCount) })
		}
	}
}

// listCountingStages returns the same task for each way to run code.
func listCountingStages(b *testing.B) []*furrowv1.StageSpec {
	goTaskPath := filepath.Join(b.TempDir(), "gotask")
	output, err := exec.Command("go", "build", "-o", goTaskPath, "./testdata/gotask").CombinedOutput()
	require.NoError(b, err, "%s", output)
	return []*furrowv1.StageSpec{
		{Name: "in-process", Handler: "count"},
		{Name: "go-subprocess", Command: []string{goTaskPath}},
		{Name: "python", Command: []string{"python3", getCountScriptPath(b)}},
		{Name: "python-keyed", Command: []string{"python3", getKeyedScriptPath(b)}},
	}
}

func startLoadPipeline(b *testing.B, connection *client.Client, stages ...*furrowv1.StageSpec) (*client.Producer, *client.Consumer) {
	_, err := connection.SubmitPipeline(b.Context(), &furrowv1.PipelineSpec{Name: "load", Stages: stages}, "")
	require.NoError(b, err)
	producer, err := connection.NewProducer(b.Context(), client.ProducerConfig{Pipeline: "load"})
	require.NoError(b, err)
	consumer, err := connection.NewConsumer(b.Context(), client.ConsumerConfig{Pipeline: "load", Name: "reader"})
	require.NoError(b, err)
	return producer, consumer
}

func measureTaskRate(b *testing.B, stage *furrowv1.StageSpec, keyCount int) {
	cluster := startBenchmarkCluster(b, 3)
	producer, consumer := startLoadPipeline(b, cluster.client, stage)

	var startMetrics map[string]float64
	message := client.Message{Payload: []byte(strings.Repeat("x", 32))}
	group, ctx := errgroup.WithContext(b.Context())
	group.Go(func() (err error) {
		for index := 0; index <= b.N && err == nil; index++ {
			err = producer.Publish(ctx, client.Message{Key: fmt.Sprint(index % keyCount), Payload: message.Payload}, nil)
		}
		return err
	})
	for index := range b.N + 1 {
		result, err := consumer.Receive(ctx)
		if err != nil {
			b.Fatal(err)
		}
		consumer.Acknowledge(result)
		switch index {
		case 0:
			startMetrics = cluster.readMetrics(b)
			b.ResetTimer() // Excludes the placement and the start of the task.
		case b.N:
			require.Equal(b, fmt.Sprintf("%d %s", b.N/keyCount+1, message.Payload), string(result.Payload))
		}
	}
	b.StopTimer()
	require.NoError(b, group.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
	const cpuMetric = "process_cpu_seconds_total"
	b.ReportMetric((cluster.readMetrics(b)[cpuMetric]-startMetrics[cpuMetric])*1e6/float64(b.N), "cluster-cpu-us/op")
}
