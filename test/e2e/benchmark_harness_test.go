package e2e

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/cli/devcluster"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// benchmarkCluster is node processes on loopback, and a Go client of them.
type benchmarkCluster struct {
	*devcluster.Cluster
	client *client.Client
}

func startBenchmarkCluster(b *testing.B, nodeCount int) benchmarkCluster {
	cluster, err := devcluster.Start(b.Context(), devcluster.Config{Directory: b.TempDir(), NodeCount: nodeCount, Executable: furrowPath})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Stop()) })
	connection, err := client.New(cluster.ClientConfig())
	require.NoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	return benchmarkCluster{cluster, connection}
}

// startIdentityPipeline returns when a pipeline of one stage runs.
func (c benchmarkCluster) startIdentityPipeline(b *testing.B, name string, parallelism uint32) {
	stages := []*furrowv1.StageSpec{{Name: "store", Handler: "identity", Parallelism: parallelism}}
	_, err := c.client.SubmitPipeline(b.Context(), &furrowv1.PipelineSpec{Name: name, Stages: stages}, "")
	require.NoError(b, err)
	c.waitForTasks(b)
}

func (c benchmarkCluster) waitForTasks(b *testing.B) {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		status, err := c.client.GetClusterStatus(b.Context())
		require.NoError(b, err)
		waiting := status.GetWaitingTasks()
		if len(waiting) == 0 {
			return
		}
		require.True(b, time.Now().Before(deadline), "%d tasks are not running, such as %v", len(waiting), waiting[0])
	}
}

func (c benchmarkCluster) runCommand(b *testing.B, input []byte, output io.Writer, arguments ...string) {
	command := exec.CommandContext(b.Context(), furrowPath, arguments...)
	command.Env = append(os.Environ(), "FURROW_CONFIG="+c.ClientConfigPath())
	var errorOutput bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), output, &errorOutput
	require.NoError(b, command.Run(), "%s", &errorOutput)
}

func (c benchmarkCluster) newTransport(b *testing.B) *http.Transport {
	authorities := x509.NewCertPool()
	require.True(b, authorities.AppendCertsFromPEM([]byte(c.ClientConfig().Authority)))
	return &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}
}

// readMetrics returns each metric summed over its labels and over all nodes.
func (c benchmarkCluster) readMetrics(b *testing.B) map[string]float64 {
	return c.readNodeMetrics(b, c.ClientConfig().Addresses...)
}

func (c benchmarkCluster) readNodeMetrics(b *testing.B, addresses ...string) map[string]float64 {
	config, transport := c.ClientConfig(), c.newTransport(b)
	defer transport.CloseIdleConnections()
	totals := map[string]float64{}
	for _, address := range addresses {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, "https://"+address+"/metrics", nil)
		require.NoError(b, err)
		request.Header.Set("Authorization", "Bearer "+config.Token)
		response, err := transport.RoundTrip(request)
		require.NoError(b, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		require.Equal(b, http.StatusOK, response.StatusCode)
		for line := range strings.Lines(string(body)) {
			if fields := strings.Fields(line); fields[0] != "#" {
				name, _, _ := strings.Cut(fields[0], "{")
				value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
				require.NoError(b, err)
				totals[name] += value
			}
		}
	}
	return totals
}

// runMeasured repeats operation as a sub-benchmark. It also reports the CPU time of all nodes, which other work on the
// host affects less than the wall time.
func (c benchmarkCluster) runMeasured(b *testing.B, name string, operation func(b *testing.B)) {
	isSuccess := b.Run(name, func(b *testing.B) {
		before := c.readMetrics(b)
		for b.Loop() {
			operation(b)
		}
		after := c.readMetrics(b)
		getIncrease := func(metric string) float64 { return (after[metric] - before[metric]) / float64(b.N) }
		b.ReportMetric(getIncrease("process_cpu_seconds_total")*1000, "cluster-cpu-ms/op")
		b.ReportMetric(getIncrease("furrow_sent_bytes_total"), "cluster-sent-B/op")
		b.ReportMetric(after["process_resident_memory_bytes"]/float64(len(c.Nodes())<<20), "mean-rss-MiB")
	})
	require.True(b, isSuccess, "the later steps depend on %s", name)
}
