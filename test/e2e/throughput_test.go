package e2e

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/devcluster"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// BenchmarkPublish measures acknowledged 4 KiB messages from one producer to three nodes. Nothing consumes them, so
// the message count must fit the disk limit: use -benchtime 100000x.
func BenchmarkPublish(b *testing.B) {
	for _, parallelism := range []uint32{1, 3} {
		b.Run(fmt.Sprint("partitions=", parallelism), func(b *testing.B) {
			cluster, err := devcluster.Start(b.Context(), devcluster.Config{Directory: b.TempDir(), NodeCount: 3, Executable: furrowPath})
			require.NoError(b, err)
			defer func() { require.NoError(b, cluster.Stop()) }()
			connection, err := client.New(cluster.ClientConfig())
			require.NoError(b, err)
			defer connection.Close()
			stages := []*furrowv1.StageSpec{{Name: "store", Handler: "identity", Parallelism: parallelism}}
			_, err = connection.SubmitPipeline(b.Context(), &furrowv1.PipelineSpec{Name: "load", Stages: stages}, "")
			require.NoError(b, err)
			producer, err := connection.NewProducer(b.Context(), client.ProducerConfig{Pipeline: "load"})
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
