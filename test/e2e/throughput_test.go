package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

// BenchmarkPublish measures acknowledged 4 KiB messages from one producer to three nodes. Nothing consumes them, so
// the message count must fit the disk limit: use -benchtime 100000x.
func BenchmarkPublish(b *testing.B) {
	for _, parallelism := range []uint32{1, 3} {
		b.Run(fmt.Sprint("partitions=", parallelism), func(b *testing.B) {
			cluster := startBenchmarkCluster(b, 3)
			cluster.startIdentityPipeline(b, "load", parallelism)
			producer, err := cluster.client.NewProducer(b.Context(), client.ProducerConfig{Pipeline: "load"})
			require.NoError(b, err)
			payload := make([]byte, 4<<10)
			_, _ = rand.Read(payload)

			b.SetBytes(int64(len(payload)))
			b.ResetTimer()
			for index := range b.N {
				if err := producer.Publish(b.Context(), client.Message{Key: fmt.Sprint(index), Payload: payload}, nil); err != nil {
					b.Fatal(err)
				}
			}
			require.NoError(b, producer.Flush(b.Context()))
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
		})
	}
}

// BenchmarkMessages measures a whole run of a producer, and then of a consumer, on three nodes. A consumer reads what
// the step before it has published: use -benchtime 3x.
func BenchmarkMessages(b *testing.B) {
	cluster := startBenchmarkCluster(b, 3)
	for _, size := range []struct{ payloadBytes, count int }{
		{100, 1}, {100, 100_000}, {4 << 10, 10_000}, {1 << 20, 64}, {16 << 20, 1}, {16 << 20, 10},
	} {
		batch := messageBatch{cluster, fmt.Sprintf("%dx%dB", size.count, size.payloadBytes), make([]byte, size.payloadBytes), size.count}
		b.Run(batch.pipeline, func(b *testing.B) {
			_, _ = rand.Read(batch.payload)
			batch.payload = bytes.ReplaceAll(batch.payload, []byte("\n"), []byte(" "))
			lines := bytes.Repeat(append(bytes.Clone(batch.payload), '\n'), batch.count)
			output := bytes.NewBuffer(make([]byte, 0, len(lines)+bytes.MinRead))
			cluster.startIdentityPipeline(b, batch.pipeline, 1)
			cluster.runMeasured(b, "go_publish", batch.publishMessages)
			cluster.runMeasured(b, "go_consume", batch.consumeResults)
			cluster.runMeasured(b, "cli_publish", func(b *testing.B) { cluster.runCommand(b, lines, nil, "publish", batch.pipeline) })
			cluster.runMeasured(b, "cli_consume", func(b *testing.B) {
				output.Reset()
				cluster.runCommand(b, nil, output, "consume", batch.pipeline, "--consumer", "reader", "--count", fmt.Sprint(batch.count))
				require.True(b, bytes.Equal(lines, output.Bytes()), "the results differ from the input")
			})
			require.NoError(b, cluster.client.DeletePipeline(b.Context(), batch.pipeline))
		})
	}
}

// messageBatch is count copies of payload.
type messageBatch struct {
	cluster  benchmarkCluster
	pipeline string
	payload  []byte
	count    int
}

func (m messageBatch) publishMessages(b *testing.B) {
	producer, err := m.cluster.client.NewProducer(b.Context(), client.ProducerConfig{Pipeline: m.pipeline})
	for index := 0; index < m.count && err == nil; index++ {
		err = producer.Publish(b.Context(), client.Message{Payload: m.payload}, nil)
	}
	require.NoError(b, err)
	require.NoError(b, producer.Close(b.Context()))
}

func (m messageBatch) consumeResults(b *testing.B) {
	consumer, err := m.cluster.client.NewConsumer(b.Context(), client.ConsumerConfig{Pipeline: m.pipeline, Name: "reader"})
	require.NoError(b, err)
	for index := range m.count {
		result, err := consumer.Receive(b.Context())
		if err != nil || !bytes.Equal(result.Payload, m.payload) {
			b.Fatalf("result %d differs from its message; error: %v", index, err)
		}
		consumer.Acknowledge(result)
	}
	require.NoError(b, consumer.Close(b.Context()))
}
