package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/testbed/radio"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const versionedTask = `import os
import furrow

@furrow.stateless
def describe(context, message):
    context.emit(message.key, "version %d")

assert os.path.exists("data")
describe.run()
`

// deployment is a pipeline with a small program in code/, beside the file or directory data.
type deployment struct {
	*processCluster
	directory string
	// isCombined puts both in one artifact.
	isCombined  bool
	parallelism uint32
	version     int
	producer    *client.Producer
	consumer    *client.Consumer
}

func (d *deployment) getDataPath() string {
	if d.isCombined {
		return filepath.Join(d.directory, "code/data")
	}
	return filepath.Join(d.directory, "data")
}

// deployVersion changes one line of the program, and does what `furrow pipeline submit` or `update` does. It reports the time
// until every task has answered with the new code, and the most bytes that a node has received meanwhile, of all traffic.
func (d *deployment) deployVersion(name string) (duration time.Duration) {
	b, ctx := d.b, d.b.Context()
	d.version++
	require.NoError(b, os.MkdirAll(filepath.Join(d.directory, "code"), 0o700))
	require.NoError(b, os.WriteFile(filepath.Join(d.directory, "code/main.py"), fmt.Appendf(nil, versionedTask, d.version), 0o600))
	stage := &furrowv1.StageSpec{Name: "run", Command: []string{"python3", "main.py"}, Parallelism: d.parallelism}
	paths := []string{filepath.Join(d.directory, "code")}
	if stage.Artifacts = []*furrowv1.ArtifactSpec{{}}; !d.isCombined {
		paths, stage.Artifacts = append(paths, d.getDataPath()), append(stage.Artifacts, &furrowv1.ArtifactSpec{Mount: "data"})
	}

	startTime, startBytes := time.Now(), d.countReceivedBytes()
	var uploads errgroup.Group
	for index, path := range paths {
		uploads.Go(func() error {
			artifact, err := client.OpenArtifact(path)
			if err != nil {
				return err
			}
			stage.Artifacts[index].Hash = artifact.Hash()
			return d.client.UploadChunks(ctx, artifact, client.UploadOptions{Pipeline: "deployed", Uses: []*furrowv1.ArtifactUse{{Stage: "run"}}})
		})
	}
	require.NoError(b, uploads.Wait())
	b.ReportMetric(time.Since(startTime).Seconds(), name+"-upload-s")
	d.applyDefinition(&furrowv1.PipelineSpec{Name: "deployed", Stages: []*furrowv1.StageSpec{stage}})
	for isCurrent := false; !isCurrent; {
		isCurrent = d.probeTasks()
	}
	duration = time.Since(startTime)
	b.ReportMetric(duration.Seconds(), name+"-s")
	var receivedBytes []int64
	for index, count := range d.countReceivedBytes() {
		receivedBytes = append(receivedBytes, count-startBytes[index])
	}
	if maxBytes := slices.Max(receivedBytes); maxBytes > 0 {
		b.ReportMetric(float64(maxBytes)/1e6, name+"-max-MB")
		b.ReportMetric(float64(slices.Min(receivedBytes))/1e6, name+"-min-MB")
	}
	return duration
}

func (d *deployment) applyDefinition(definition *furrowv1.PipelineSpec) {
	b, ctx := d.b, d.b.Context()
	if d.producer != nil {
		_, err := d.client.UpdatePipeline(ctx, definition)
		require.NoError(b, err)
		return
	}
	_, err := d.client.SubmitPipeline(ctx, definition, "")
	require.NoError(b, err)
	d.producer, err = d.client.NewProducer(ctx, client.ProducerConfig{Pipeline: "deployed"})
	require.NoError(b, err)
	d.consumer, err = d.client.NewConsumer(ctx, client.ConsumerConfig{Pipeline: "deployed", Name: "reader"})
	require.NoError(b, err)
}

// probeTasks sends enough keys to reach every task, and reports whether the current code has answered all.
func (d *deployment) probeTasks() (isCurrent bool) {
	keyCount := 10 * int(d.parallelism)
	for key := range keyCount {
		require.NoError(d.b, d.producer.Publish(d.b.Context(), client.Message{Key: fmt.Sprint(key)}, nil))
	}
	isCurrent = true
	for range keyCount {
		result, err := d.consumer.Receive(d.b.Context())
		require.NoError(d.b, err)
		d.consumer.Acknowledge(result)
		isCurrent = isCurrent && string(result.Payload) == fmt.Sprint("version ", d.version)
	}
	return isCurrent
}

// startLatencyProbe sends small messages through three stages of another pipeline, one at a time. report names the
// latencies since its last call.
func startLatencyProbe(b *testing.B, connection *client.Client) (report func(name string)) {
	producer, consumer := startLoadPipeline(b, connection, &furrowv1.StageSpec{Name: "first", Handler: "identity"},
		&furrowv1.StageSpec{Name: "second", Handler: "identity", Inputs: []string{"first"}},
		&furrowv1.StageSpec{Name: "third", Handler: "identity", Inputs: []string{"second"}})
	var mutex sync.Mutex
	var latencies []time.Duration
	sendMessage := func(ctx context.Context) error {
		startTime := time.Now()
		if err := producer.Publish(ctx, client.Message{Payload: []byte("position")}, nil); err != nil {
			return err
		}
		result, err := consumer.Receive(ctx)
		if err == nil {
			consumer.Acknowledge(result)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(startTime))
		}
		return err
	}
	require.NoError(b, sendMessage(b.Context()))
	latencies = nil
	go func(ctx context.Context) {
		for err := error(nil); err == nil; {
			err = sendMessage(ctx)
		}
	}(b.Context())
	return func(name string) {
		mutex.Lock()
		defer mutex.Unlock()
		slices.Sort(latencies)
		b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), name+"-p50-ms")
		b.ReportMetric(float64(latencies[len(latencies)*9/10].Milliseconds()), name+"-p90-ms")
		latencies = nil
	}
}

// BenchmarkArtifactOnRadio deploys a model of 100 MB to ten node processes on the field radio, then a one-line change, and then
// another model. One transfer takes 40 s. Use -benchtime 1x.
func BenchmarkArtifactOnRadio(b *testing.B) {
	const nodeCount, modelBytes = 10, 100_000_000
	transferSeconds := float64(8*modelBytes) / float64(fieldConditions.BitsPerSecond)
	for _, layout := range []string{"separate", "combined"} {
		b.Run(layout, func(b *testing.B) {
			d := &deployment{
				processCluster: startProcessCluster(b, nodeCount, &fieldConditions), directory: b.TempDir(), isCombined: layout == "combined", parallelism: nodeCount,
			}
			reportLatency := startLatencyProbe(b, d.newClient(&fieldConditions))
			time.Sleep(10 * time.Second)
			reportLatency("idle")
			writeRandomFile(b, d.getDataPath(), modelBytes, 1)
			b.ReportMetric(d.deployVersion("submit").Seconds()/transferSeconds, "submit-transfers")
			reportLatency("busy")
			d.deployVersion("line")
			writeRandomFile(b, d.getDataPath(), modelBytes, 2)
			b.ReportMetric(d.deployVersion("model").Seconds()/transferSeconds, "model-transfers")
			b.ReportMetric(float64(d.measurePeakMemory()>>10), "peak-RSS-MiB")
		})
	}
}

// writeEnvironment imitates a virtual environment: text files of 16 kB on average, five directories deep.
func writeEnvironment(b *testing.B, directory string, fileCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range fileCount {
		var text strings.Builder
		for size := int(random.ExpFloat64() * 16_000); text.Len() < size; {
			fmt.Fprintf(&text, "def function_%d(argument_%d):\n    return %d\n", random.IntN(5000), random.IntN(20), random.IntN(1000))
		}
		path := filepath.Join(directory, "lib/python/site-packages", fmt.Sprintf("package%d/module%d/file%d.py", index/200, index/10, index))
		require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(b, os.WriteFile(path, []byte(text.String()), 0o600))
	}
}

// BenchmarkArtifactShapes deploys data of several shapes to one task on three node processes, and then a one-line change
// beside it. The largest needs 30 GB of disk space. Use -benchtime 1x.
func BenchmarkArtifactShapes(b *testing.B) {
	for _, shape := range []struct {
		name       string
		sizeBytes  int64
		fileCount  int
		conditions *radio.Conditions
	}{
		{name: "radio/10kB", sizeBytes: 10_000, conditions: &fieldConditions}, {name: "radio/10000files", fileCount: 10_000, conditions: &fieldConditions},
		{name: "loopback/10kB", sizeBytes: 10_000}, {name: "loopback/10000files", fileCount: 10_000},
		{name: "loopback/1GiB", sizeBytes: 1 << 30}, {name: "loopback/4GiB", sizeBytes: 4 << 30},
	} {
		b.Run(shape.name, func(b *testing.B) {
			d := &deployment{processCluster: startProcessCluster(b, 3, shape.conditions), directory: b.TempDir(), parallelism: 1}
			if shape.fileCount > 0 {
				writeEnvironment(b, d.getDataPath(), shape.fileCount)
			} else {
				writeRandomFile(b, d.getDataPath(), shape.sizeBytes, 1)
			}
			d.deployVersion("submit")
			d.deployVersion("line")
			b.ReportMetric(float64(d.measurePeakMemory()>>10), "peak-RSS-MiB")
		})
	}
}
