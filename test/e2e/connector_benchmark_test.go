package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/servers"
)

func formatPosition(number int) string {
	return fmt.Sprintf(`{"number": %d, "latitude": 48.137154, "longitude": 11.576124}`, number)
}

// BenchmarkConnectorRate measures messages of about 65 bytes on three nodes. The time includes publishing them. Use -benchtime 300000x.
func BenchmarkConnectorRate(b *testing.B) {
	b.Run("mqtt-source", measureMQTTSource)
	b.Run("postgres-sink", func(b *testing.B) {
		database := servers.StartPostgres(b)
		database.Execute("CREATE TABLE positions (message_id text PRIMARY KEY, number int, latitude float8, longitude float8)")
		measureSink(b, fmt.Sprintf("sink: {postgres: {url: %q, table: positions}}, secrets: {PGPASSWORD: password}", database.URL))
		require.Equal(b, []string{fmt.Sprint(b.N, "|", b.N)}, database.Execute("SELECT count(*), count(DISTINCT number) FROM positions"))
	})
	b.Run("mqtt-sink", func(b *testing.B) {
		broker := servers.StartMosquitto(b)
		subscriber := broker.Connect("positions")
		measureSink(b, fmt.Sprintf("sink: {mqtt: {url: %q, topic: positions}}, secrets: {MQTT_PASSWORD: password}", broker.URL))
		require.Eventually(b, func() bool { return len(subscriber.ListReceived()) == b.N }, waitTimeout, pollInterval)
	})
	b.Run("http-sink", func(b *testing.B) {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
		defer server.Close()
		measureSink(b, fmt.Sprintf("sink: {http: {url: %q}}", server.URL))
		require.EqualValues(b, b.N, requestCount.Load())
	})
}

func startConnectorPipeline(b *testing.B, stages string) benchmarkCluster {
	cluster := startBenchmarkCluster(b, 3)
	cluster.runCommand(b, []byte(servers.Password), io.Discard, "secret", "set", "password")
	cluster.runCommand(b, []byte("{name: load, stages: ["+stages+"]}"), io.Discard, "pipeline", "submit", "-")
	cluster.waitForTasks(b)
	return cluster
}

func measureMQTTSource(b *testing.B) {
	broker := servers.StartMosquitto(b)
	cluster := startConnectorPipeline(b, fmt.Sprintf("{name: broker, source: {mqtt: {url: %q, topics: [positions]}}, secrets: {MQTT_PASSWORD: password}}", broker.URL))
	consumer, err := cluster.client.NewConsumer(b.Context(), client.ConsumerConfig{Pipeline: "load", Name: "reader"})
	require.NoError(b, err)
	publisher, payloads := broker.Connect(), make([]string, b.N)
	for index := range payloads {
		payloads[index] = formatPosition(index + 1)
	}
	require.Eventually(b, func() bool { return publisher.Publish("positions", formatPosition(0)) }, waitTimeout, pollInterval)
	b.ResetTimer()
	go publisher.Publish("positions", payloads...)
	for number := range b.N + 1 {
		result, err := consumer.Receive(b.Context())
		if err != nil || string(result.Payload) != formatPosition(number) {
			b.Fatalf("result %d is %v: %v", number, result, err)
		}
		consumer.Acknowledge(result)
	}
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
}

func measureSink(b *testing.B, sinkKeys string) {
	cluster := startConnectorPipeline(b, "{name: ingest, handler: identity}, {name: sink, inputs: [ingest], "+sinkKeys+"}")
	producer, err := cluster.client.NewProducer(b.Context(), client.ProducerConfig{Pipeline: "load"})
	require.NoError(b, err)
	b.ResetTimer()
	for number := range b.N {
		if err := producer.Publish(b.Context(), client.Message{Payload: []byte(formatPosition(number))}, nil); err != nil {
			b.Fatal(err)
		}
	}
	for writtenCount := uint64(0); writtenCount < uint64(b.N); time.Sleep(pollInterval) {
		status, err := cluster.client.GetPipelineStatus(b.Context(), "load")
		require.NoError(b, err)
		writtenCount = status.GetTasks()[1].GetInputCount()
	}
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
}
