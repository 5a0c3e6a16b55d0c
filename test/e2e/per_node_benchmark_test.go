package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// BenchmarkPerNodeRate is BenchmarkTaskRate for a per-node stage: from a spool producer through one counting task to a local
// consumer. The node uploads all outputs meanwhile. Use -benchtime 500000x.
func BenchmarkPerNodeRate(b *testing.B) {
	for _, stage := range []*furrowv1.StageSpec{
		{Name: "in-process", Handler: "count"},
		{Name: "python", Command: []string{"python3", getCountScriptPath(b)}},
		{Name: "python-keyed", Command: []string{"python3", getKeyedScriptPath(b)}},
	} {
		stage.Placement = furrowv1.Placement_PLACEMENT_PER_NODE
		b.Run(stage.Name, func(b *testing.B) { measurePerNodeRate(b, stage) })
	}
}

func measurePerNodeRate(b *testing.B, stage *furrowv1.StageSpec) {
	cluster := startBenchmarkCluster(b, 3)
	_, err := cluster.client.SubmitPipeline(b.Context(), &furrowv1.PipelineSpec{Name: "load", Stages: []*furrowv1.StageSpec{stage}}, "")
	require.NoError(b, err)
	address, payload := cluster.Nodes()[0].APIAddress, []byte(strings.Repeat("x", 32))
	producer, err := cluster.client.NewSpoolProducer(b.Context(), client.SpoolConfig{Address: address, Pipeline: "load"})
	require.NoError(b, err)
	consumer, err := cluster.client.NewLocalConsumer(b.Context(), client.LocalConsumerConfig{Address: address, Pipeline: "load", Name: "reader"})
	require.NoError(b, err)
	require.NoError(b, producer.Spool(b.Context(), client.Message{Key: "0", Payload: payload}))
	_, err = consumer.Receive(b.Context())
	require.NoError(b, err)

	b.ResetTimer()
	group, ctx := errgroup.WithContext(b.Context())
	group.Go(func() error {
		for range b.N {
			if err := producer.Enqueue(ctx, client.Message{Key: "0", Payload: payload}); err != nil {
				return err
			}
		}
		return producer.Flush(ctx)
	})
	var result client.Result
	for range b.N {
		if result, err = consumer.Receive(ctx); err != nil {
			b.Fatal(err, group.Wait())
		}
		consumer.Acknowledge(result)
	}
	b.StopTimer()
	require.NoError(b, group.Wait())
	require.Equal(b, fmt.Sprintf("%d %s", b.N+1, payload), string(result.Payload))
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
}
