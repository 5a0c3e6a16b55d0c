package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/cli/devcluster"
)

// spoolBenchmark is a pipeline of one task, and a node without a replica of it.
type spoolBenchmark struct {
	messageBatch
	drone, replica devcluster.Node
	// isSingle makes each message a call of its own.
	isSingle bool
}

func startSpoolBenchmark(b *testing.B, cluster benchmarkCluster, payloadBytes, count int) *spoolBenchmark {
	s := &spoolBenchmark{messageBatch: messageBatch{cluster, "spooled", make([]byte, payloadBytes), count}}
	_, _ = rand.Read(s.payload)
	s.payload = bytes.ReplaceAll(s.payload, []byte("\n"), []byte(" "))
	cluster.startIdentityPipeline(b, s.pipeline, 1)
	b.Cleanup(func() { require.NoError(b, cluster.client.DeletePipeline(context.Background(), s.pipeline)) })
	status, err := cluster.client.GetPipelineStatus(b.Context(), s.pipeline)
	require.NoError(b, err)
	for _, node := range cluster.Nodes() {
		if task := status.GetTasks()[0]; !slices.Contains(task.GetReplicas(), node.Name) {
			s.drone = node
		} else if task.GetNode() == node.Name {
			s.replica = node
		}
	}
	return s
}

// BenchmarkSpool measures a whole run of each client while the pipeline is paused, and then the upload of its messages.
// Use -benchtime 1x.
func BenchmarkSpool(b *testing.B) {
	cluster := startBenchmarkCluster(b, 4)
	for _, size := range []struct {
		payloadBytes, count int
		isSingle            bool
	}{{4 << 10, 1000, true}, {100, 200_000, false}, {4 << 10, 20_000, false}, {1 << 20, 128, false}, {16 << 20, 8, false}} {
		for _, using := range []struct {
			name string
			run  func(*spoolBenchmark, *testing.B)
		}{{"go", (*spoolBenchmark).spoolInGo}, {"cli", (*spoolBenchmark).spoolInCLI}, {"python", (*spoolBenchmark).spoolInPython}, {"json", (*spoolBenchmark).spoolInJSON}} {
			if size.isSingle && using.name == "cli" {
				continue
			}
			b.Run(fmt.Sprintf("%dx%dB/single=%t/%s", size.count, size.payloadBytes, size.isSingle, using.name), func(b *testing.B) {
				s := startSpoolBenchmark(b, cluster, size.payloadBytes, size.count)
				s.isSingle = size.isSingle
				cluster.runCommand(b, nil, nil, "pipeline", "pause", s.pipeline)
				for b.Loop() {
					using.run(s, b)
				}
				messageCount := float64(b.N * s.count)
				b.ReportMetric(messageCount/b.Elapsed().Seconds(), "spooled/s")
				cluster.runCommand(b, nil, nil, "pipeline", "resume", s.pipeline)
				b.ReportMetric(messageCount/s.waitForUpload(b).Seconds(), "uploaded/s")
				s.count *= b.N
				if using.name != "python" { // That draws its own payload.
					s.consumeResults(b)
				}
			})
		}
	}
}

func (s *spoolBenchmark) waitForUpload(b *testing.B) time.Duration {
	startTime := time.Now()
	for s.cluster.readNodeMetrics(b, s.drone.APIAddress)["furrow_spool_messages"] > 0 {
		require.Less(b, time.Since(startTime), waitTimeout)
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(startTime)
}

func (s *spoolBenchmark) openSpool(b *testing.B) *client.SpoolProducer {
	producer, err := s.cluster.client.NewSpoolProducer(b.Context(), client.SpoolConfig{Address: s.drone.APIAddress, Pipeline: s.pipeline})
	require.NoError(b, err)
	return producer
}

func (s *spoolBenchmark) spoolInGo(b *testing.B) {
	producer := s.openSpool(b)
	var err error
	for index := 0; index < s.count && err == nil; index++ {
		if err = producer.Enqueue(b.Context(), client.Message{Payload: s.payload}); err == nil && s.isSingle {
			err = producer.Flush(b.Context())
		}
	}
	require.NoError(b, err)
	require.NoError(b, producer.Close(b.Context()))
}

func (s *spoolBenchmark) spoolInCLI(b *testing.B) {
	b.StopTimer()
	lines := bytes.Repeat(append(bytes.Clone(s.payload), '\n'), s.count)
	b.StartTimer()
	s.cluster.runCommand(b, lines, nil, "publish", s.pipeline, "--binary", "--spool", "--address", s.drone.APIAddress)
}

func (s *spoolBenchmark) spoolInPython(b *testing.B) {
	arguments := []string{"testdata/spool_messages.py", s.pipeline, s.drone.APIAddress, fmt.Sprint(s.count), fmt.Sprint(len(s.payload))}
	if s.isSingle {
		arguments = append(arguments, "single")
	}
	s.cluster.runPython(b, arguments...)
}

func (s *spoolBenchmark) spoolInJSON(b *testing.B) {
	batchCount := max(1, 1<<20/(len(s.payload)+128))
	if s.isSingle {
		batchCount = 1
	}
	s.sendInJSON(b, s.drone.APIAddress, "SpoolService/Spool", batchCount)
}

// BenchmarkFlash measures what a camera's node, and the owner of the task that receives its messages, write in 30 s, and
// scales that to a day. Use -benchtime 1x.
func BenchmarkFlash(b *testing.B) {
	const duration = 30 * time.Second
	for _, load := range []struct {
		payloadBytes, callsPerSecond, messagesPerCall int
		isOutOfRange                                  bool
	}{
		{100, 1, 0, false}, {100, 1, 1, false}, {100, 1, 1, true}, {26_200, 5, 1, false}, {26_200, 5, 1, true},
		{4 << 10, 32, 1, false}, {4 << 10, 32, 1, true}, {4 << 10, 1, 32, false}, {4 << 10, 1, 32, true}, {1 << 20, 1, 1, false},
	} {
		b.Run(fmt.Sprintf("%dx%dx%dB/out_of_range=%t", load.callsPerSecond, load.messagesPerCall, load.payloadBytes, load.isOutOfRange), func(b *testing.B) {
			callCount := load.callsPerSecond * int(duration.Seconds())
			s := startSpoolBenchmark(b, startBenchmarkCluster(b, 4), load.payloadBytes, callCount*load.messagesPerCall)
			producer, nodes := s.openSpool(b), map[string]devcluster.Node{"drone": s.drone, "replica": s.replica}
			if load.isOutOfRange {
				delete(nodes, "replica")
				s.signalOthers(b, syscall.SIGSTOP)
				defer s.signalOthers(b, syscall.SIGCONT)
			}
			before := map[string]map[string]float64{}
			for role, node := range nodes {
				before[role] = s.cluster.readNodeMetrics(b, node.APIAddress)
			}
			ticks := time.Tick(time.Second / time.Duration(load.callsPerSecond))
			for range callCount {
				<-ticks
				require.NoError(b, producer.Spool(b.Context(), slices.Repeat([]client.Message{{Payload: s.payload}}, load.messagesPerCall)...))
			}
			for role, node := range nodes {
				after := s.cluster.readNodeMetrics(b, node.APIAddress)
				scaleToDay := func(metric string) float64 {
					return (after[metric] - before[role][metric]) * float64(24*time.Hour/duration)
				}
				b.ReportMetric(scaleToDay("furrow_disk_written_bytes_total")/1e9, role+"-GB/day")
				b.ReportMetric(scaleToDay("furrow_disk_commits_total")/1e6, role+"-Mfsyncs/day")
			}
		})
	}
}

func (s *spoolBenchmark) signalOthers(b *testing.B, signal syscall.Signal) {
	for _, node := range s.cluster.Nodes() {
		if node.Name != s.drone.Name {
			require.NoError(b, syscall.Kill(node.PID, signal))
		}
	}
}
