package e2e

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/execution/handlers"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/server/daemon"
	"furrow.example/furrow/internal/testing/testbed/faultfs"
	"furrow.example/furrow/internal/testing/testbed/radio"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// downtime defaults to the median of scenarios/field_small.yaml. A node never returns before its failover is complete.
var downtime = flag.Duration("downtime", 15*time.Second, "how long BenchmarkPythonFailover disconnects a node")

// fieldConditions is the network of scenarios/field_small.yaml.
var fieldConditions = radio.Conditions{
	RoundTripTime: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.01, BitsPerSecond: 20_000_000,
	Fades: radio.Fades{MeanInterval: time.Minute, Min: 100 * time.Millisecond, Max: 300 * time.Millisecond},
}

// startRadioNode runs a node in this process, behind link and with an fsync of 10 ms.
func startRadioNode(b *testing.B, authority *pki.Authority, name string, link *radio.Radio, join []string) (address, apiAddress string) {
	directory := b.TempDir()
	credentials, err := authority.IssueCredentials(name)
	require.NoError(b, err)
	config := daemon.Config{
		DataDirectory: filepath.Join(directory, "data"), CredentialsPath: filepath.Join(directory, "node.pem"), Zone: name,
		Listen: "127.0.0.1:0", API: "127.0.0.1:0", Join: join, Handlers: handlers.Stock(), Logger: slog.New(slog.DiscardHandler),
	}
	require.NoError(b, os.WriteFile(config.CredentialsPath, credentials.Encode(), 0o600))
	disk, err := faultfs.New(faultfs.Config{DataDirectory: config.DataDirectory, RollbackDirectory: b.TempDir(), OnSynced: func([]byte) {}})
	require.NoError(b, err)
	require.NoError(b, disk.SetConditions(faultfs.Conditions{SyncDelay: 10 * time.Millisecond}))
	addresses := make(chan string, 2)
	config.System = daemon.System{FS: disk, ListenPacket: func(address string) (net.PacketConn, error) {
		socket, err := link.ListenPacket(address)
		if err == nil {
			addresses <- socket.LocalAddr().String()
		}
		return socket, err
	}}
	var running sync.WaitGroup
	b.Cleanup(running.Wait)
	running.Go(func() {
		defer close(addresses)
		if err := daemon.Run(b.Context(), config); err != nil {
			b.Error(err)
		}
	})
	return <-addresses, <-addresses
}

func startRadioCluster(b *testing.B, nodeCount int) (*client.Client, map[string]*radio.Radio) {
	authority, err := pki.GenerateAuthority()
	require.NoError(b, err)
	config := client.Config{Authority: string(authority.Trust().Encode())}
	config.Token, err = authority.IssueToken(pki.RoleAdmin)
	require.NoError(b, err)
	config.PacketConn, err = radio.New(0, fieldConditions).ListenPacket("127.0.0.1:0")
	require.NoError(b, err)
	b.Cleanup(func() { _ = config.PacketConn.Close() })

	links := map[string]*radio.Radio{}
	var join []string
	for index := range nodeCount {
		name := fmt.Sprint("node", index+1)
		links[name] = radio.New(uint64(index+1), fieldConditions)
		address, apiAddress := startRadioNode(b, authority, name, links[name], slices.Clone(join))
		join, config.Addresses = append(join, address), append(config.Addresses, apiAddress)
	}
	connection, err := client.New(config)
	require.NoError(b, err)
	b.Cleanup(func() { connection.Close() })
	require.NoError(b, connection.Bootstrap(b.Context(), config.Addresses[0], authority.Encode()))
	return connection, links
}

// BenchmarkPythonFailover disconnects the owner of a stateful Python task that takes 2 s to start and has a standby.
// A sample ends when the consumer receives the first result that the new instance computed. Use -benchtime 20x.
func BenchmarkPythonFailover(b *testing.B) {
	const nodeCount, messageInterval, messagesBetweenFaults = 9, 20 * time.Millisecond, 250
	connection, links := startRadioCluster(b, nodeCount)
	require.Eventually(b, func() bool {
		status, _ := connection.GetQuorumStatus(b.Context())
		return status.GetHasQuorum() && status.GetLiveNodeCount() == nodeCount && len(status.GetVoters()) >= int(status.GetTargetVoterCount())
	}, waitTimeout, pollInterval)
	producer, consumer := startLoadPipeline(b, connection, &furrowv1.StageSpec{Name: "ingest", Handler: "identity"}, &furrowv1.StageSpec{
		Name: "count", Inputs: []string{"ingest"}, Standby: true, Command: []string{"sh", "-c", `sleep 2; exec python3 "$0"`, getCountScriptPath(b)},
	})
	go func(ctx context.Context) {
		for ticks := time.Tick(messageInterval); ctx.Err() == nil && producer.Publish(ctx, client.Message{Payload: []byte("tile")}, nil) == nil; {
			<-ticks
		}
	}(b.Context())
	resultCount := 0
	receiveEpoch := func() uint64 {
		ctx, cancel := context.WithTimeout(b.Context(), waitTimeout)
		defer cancel()
		result, err := consumer.Receive(ctx)
		require.NoError(b, err)
		resultCount++
		require.Equal(b, fmt.Sprint(resultCount, " tile"), string(result.Payload))
		consumer.Acknowledge(result)
		return result.Epoch
	}

	var samples []int64
	var descriptions []string
	for b.Loop() {
		for range messagesBetweenFaults {
			receiveEpoch()
		}
		status, err := connection.GetPipelineStatus(b.Context(), "load")
		require.NoError(b, err)
		task, faultTime := status.Tasks[countStageIndex], time.Now()
		links[task.Node].SetConnected(false)
		for epoch := task.Epoch; epoch <= task.Epoch; {
			epoch = receiveEpoch()
		}
		samples = append(samples, time.Since(faultTime).Milliseconds())
		time.AfterFunc(*downtime-time.Since(faultTime), func() { links[task.Node].SetConnected(true) })
		after, err := connection.GetPipelineStatus(b.Context(), "load")
		require.NoError(b, err)
		descriptions = append(descriptions, fmt.Sprintf("%d ms (%s to %s, standby %s, ingest on %s)",
			samples[len(samples)-1], task.Node, after.Tasks[countStageIndex].Node, task.Standby, status.Tasks[0].Node))
	}
	b.Log(strings.Join(descriptions, "; ")) // The testing package prints only 10 lines.
	slices.Sort(samples)
	b.ReportMetric(float64(samples[len(samples)/2]), "p50-ms")
	b.ReportMetric(float64(samples[len(samples)-1]), "max-ms")
}
