package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

var largeBatchSizes = []struct{ mebibytes, count int }{{1, 1}, {1, 128}, {16, 1}, {16, 8}, {256, 1}}

// runLargeBatches runs measure for each of largeBatchSizes, on three new nodes.
func runLargeBatches(b *testing.B, measure func(*testing.B, messageBatch)) {
	for _, size := range largeBatchSizes {
		b.Run(fmt.Sprintf("%dx%dMiB", size.count, size.mebibytes), func(b *testing.B) {
			// The counting tasks decode their input, and prepend a number.
			payload := bytes.Repeat([]byte(rand.Text()), size.mebibytes<<16)[:size.mebibytes<<20-8]
			measure(b, messageBatch{startBenchmarkCluster(b, 3), "frames", payload, size.count})
		})
	}
}

// BenchmarkLargeMessages measures each way to store large payloads, followed by a way to read them. The Python client is that of the
// JSON API. Use -benchtime 1x.
func BenchmarkLargeMessages(b *testing.B) {
	runLargeBatches(b, func(b *testing.B, m messageBatch) {
		c, path, address := m.cluster, filepath.Join(b.TempDir(), "frame"), m.cluster.ClientConfig().Addresses[0]
		require.NoError(b, os.WriteFile(path, m.payload, 0o600))
		c.startIdentityPipeline(b, m.pipeline, 1)
		publishFiles := slices.Concat([]string{"publish", m.pipeline}, slices.Repeat([]string{"--file", path}, m.count))
		runCLI := func(arguments ...string) func(*testing.B) {
			return func(b *testing.B) { c.runCommand(b, nil, io.Discard, arguments...) }
		}
		runPython := func(operation string) func(*testing.B) {
			return func(b *testing.B) {
				c.runPython(b, "testdata/large_client.py", operation, m.pipeline, path, fmt.Sprint(m.count), address)
			}
		}
		c.runMeasured(b, "go_publish", m.publishMessages)
		c.runMeasured(b, "go_consume", m.consumeResults)
		c.runMeasured(b, "cli_publish", runCLI(publishFiles...))
		c.runMeasured(b, "cli_consume", runCLI("consume", m.pipeline, "--consumer", "reader", "--count", fmt.Sprint(m.count)))
		c.runMeasured(b, "python_publish", runPython("publish"))
		c.runMeasured(b, "python_consume", runPython("consume"))
		c.runMeasured(b, "go_spool", func(b *testing.B) {
			producer, err := c.client.NewSpoolProducer(b.Context(), client.SpoolConfig{Address: address, Pipeline: m.pipeline})
			require.NoError(b, err)
			require.NoError(b, producer.Spool(b.Context(), slices.Repeat([]client.Message{{Payload: m.payload}}, m.count)...))
			require.NoError(b, producer.Close(b.Context()))
		})
		c.runMeasured(b, "upload_and_consume", m.consumeResults)
		c.runMeasured(b, "cli_spool", runCLI(append(publishFiles, "--spool", "--address", address)...))
		m.consumeResults(b)
		c.runMeasured(b, "python_spool", runPython("spool"))
	})
}

// BenchmarkLargeSteps measures large payloads from a producer through one counting task to a consumer. Use -benchtime 1x.
func BenchmarkLargeSteps(b *testing.B) {
	for _, stage := range listCountingStages(b) {
		b.Run(stage.Name, func(b *testing.B) {
			runLargeBatches(b, func(b *testing.B, m messageBatch) { m.measureSteps(b, stage) })
		})
	}
}

func (m messageBatch) measureSteps(b *testing.B, stage *furrowv1.StageSpec) {
	producer, consumer := startLoadPipeline(b, m.cluster.client, stage)
	m.cluster.waitForTasks(b)
	m.cluster.runMeasured(b, "round_trip", func(b *testing.B) {
		group, ctx := errgroup.WithContext(b.Context())
		group.Go(func() (err error) {
			for index := 0; index < m.count && err == nil; index++ {
				err = producer.Publish(ctx, client.Message{Payload: m.payload}, nil)
			}
			return err
		})
		for range m.count {
			result, err := consumer.Receive(ctx)
			require.NoError(b, err)
			require.True(b, bytes.HasSuffix(result.Payload, m.payload), "the result differs from its message")
			consumer.Acknowledge(result)
		}
		require.NoError(b, group.Wait())
	})
}
