package transport

import (
	"fmt"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

// The benchmarks use real sockets and real time. Those over a radio take several seconds for one iteration.

func newRadioCluster(b *testing.B, link radio.Conditions) *testCluster {
	cluster := newTestCluster(b, link)
	cluster.listen = func(link *radio.Radio, _ uint16) net.PacketConn {
		socket, err := link.ListenPacket("127.0.0.1:0")
		require.NoError(b, err)
		return socket
	}
	return cluster
}

func reportLatencies(b *testing.B, prefix string, result latencies) {
	b.ReportMetric(1000*result.computeQuantile(0.5).Seconds(), prefix+"p50-ms")
	b.ReportMetric(1000*result.computeQuantile(0.99).Seconds(), prefix+"p99-ms")
}

func BenchmarkOneWayLatency(b *testing.B)   { benchmarkLatencies(b, measureLatency, 1000) }
func BenchmarkResumeAfterFade(b *testing.B) { benchmarkLatencies(b, measureResume, 30) }

func benchmarkLatencies(b *testing.B, measure func(*testCluster, platform.Class, int) latencies, count int) {
	for name, class := range reliableClasses {
		b.Run(name, func(b *testing.B) {
			reportLatencies(b, "", measure(newRadioCluster(b, fieldLink), class, b.N*count))
		})
	}
}

func BenchmarkSaturation(b *testing.B) {
	for name, test := range map[string]struct {
		link      radio.Conditions
		flowCount int
		isInbound bool
	}{
		"one flow":          {fieldLink, 1, false},
		"one flow degraded": {degradedLink, 1, false},
		"15 outbound":       {fieldLink, 15, false},
		"15 inbound":        {fieldLink, 15, true},
	} {
		b.Run(name, func(b *testing.B) {
			flows := newRadioCluster(b, test.link).startStar(test.flowCount, test.isInbound)
			saturateFlows(flows, 3*time.Second)
			result := saturateFlows(flows, time.Duration(b.N)*10*time.Second)
			b.ReportMetric(result.megabitsPerSecond, "Mbit/s")
			b.ReportMetric(result.amplification, "sent/payload")
			b.ReportMetric(100*result.heartbeatLoss, "heartbeat-loss-%")
			reportLatencies(b, "heartbeat-", result.heartbeats)
		})
	}
}

// BenchmarkLoopbackRequest measures a 4 KiB message and its small reply, with the CPU time of both ends.
func BenchmarkLoopbackRequest(b *testing.B) {
	for name, test := range map[string]struct {
		class       platform.Class
		concurrency int
	}{
		"urgent":         {platform.ClassUrgent, 1},
		"data":           {platform.ClassData, 1},
		"data pipelined": {platform.ClassData, 256},
	} {
		b.Run(name, func(b *testing.B) {
			client, server := newTestCluster(b, radio.Conditions{}).useLoopback().startPair()
			client.deliverMessage(b, server, platform.ClassData, 100)
			var request, reply platform.Message = testMessage{size: 4096}, testMessage{size: 32}
			slots := make(chan struct{}, test.concurrency)
			server.Handle(platform.ServiceLog, func(ident.Member, []byte) { server.transport.Send("a", platform.ServiceLog, test.class, reply) })
			client.Handle(platform.ServiceLog, func(ident.Member, []byte) { <-slots })
			sendRequest := func() { client.transport.Send("b", platform.ServiceLog, test.class, request) }
			b.SetBytes(4096)
			b.ReportAllocs()
			initialCPU := readCPUTime(b)
			for b.Loop() {
				slots <- struct{}{}
				client.loop.Post(sendRequest)
			}
			b.ReportMetric(float64((readCPUTime(b)-initialCPU).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMemoryPerPeer measures the live heap and stacks of one end.
func BenchmarkMemoryPerPeer(b *testing.B) {
	flows := newTestCluster(b, radio.Conditions{}).useLoopback().startStar(200, false)
	initialBytes := measureLiveBytes()
	for _, f := range flows {
		f.from.deliverMessage(b, f.to, platform.ClassData, 100)
		f.to.deliverMessage(b, f.from, platform.ClassData, 100)
	}
	b.ReportMetric((measureLiveBytes()-initialBytes)/1024/float64(2*len(flows)), "KiB/peer")
}

func measureLiveBytes() float64 {
	time.Sleep(time.Second) // QUIC remembers a closed connection for three probe timeouts.
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkFieldLoad gives each of 30 nodes the load of a node in the field: 100 messages of 4 KiB a second over 8
// peers, each answered after an fsync, and 50 heartbeats. Its figures are per message, and include the emulator.
func BenchmarkFieldLoad(b *testing.B) {
	const nodeCount, peerCount, stepCount = 30, 8, 500
	cluster := newRadioCluster(b, fieldLink)
	nodes := make([]*testNode, nodeCount)
	for index := range nodes {
		node := cluster.startNode(fmt.Sprintf("node-%d", index))
		node.Handle(platform.ServiceLog, func(from ident.Member, _ []byte) {
			node.loop.AfterFunc(10*time.Millisecond, func() {
				node.transport.Send(from.Name, platform.ServiceDelivery, platform.ClassData, testMessage{size: 32})
			})
		})
		nodes[index] = node
	}
	runSteps := func(count int) (sent radio.Stats) {
		for step := range count {
			for index, node := range nodes {
				peer := nodes[(index+1+step%peerCount)%nodeCount]
				node.learnAddress(peer)
				node.Send(peer.self.Name, platform.ServiceLog, platform.ClassData, testMessage{size: 4096})
				if step%2 == 0 {
					node.Send(peer.self.Name, platform.ServiceDelivery, platform.ClassHeartbeat, testMessage{size: 16})
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
		for _, node := range nodes {
			sent.SentBytes += node.radio.Stats().SentBytes
			sent.SentPackets += node.radio.Stats().SentPackets
		}
		return sent
	}
	initial, initialCPU := runSteps(100), readCPUTime(b)
	final, messageCount := runSteps(b.N*stepCount), float64(b.N*stepCount*nodeCount)
	b.ReportMetric(float64((readCPUTime(b)-initialCPU).Microseconds())/messageCount, "cpu-µs/message")
	b.ReportMetric(float64(final.SentPackets-initial.SentPackets)/messageCount, "packets/message")
	b.ReportMetric(float64(final.SentBytes-initial.SentBytes)/messageCount/4096, "sent/payload")
}
