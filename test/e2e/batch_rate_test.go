package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// BenchmarkBatchRate compares a model in a task, on three nodes, with the same function in a loop. The messages are RGB images.
// It needs a python3 with numpy. Use -benchtime 5000x.
func BenchmarkBatchRate(b *testing.B) {
	for _, model := range []struct{ side, batchSize, width int }{{64, 1, 4096}, {64, 16, 4096}, {64, 16, 512}, {224, 16, 1024}} {
		b.Run(fmt.Sprintf("side=%d/batch=%d/width=%d", model.side, model.batchSize, model.width), func(b *testing.B) {
			path, err := filepath.Abs("testdata/classifier.py")
			require.NoError(b, err)
			command := []string{"python3", path, fmt.Sprint(model.side), fmt.Sprint(model.batchSize), fmt.Sprint(model.width)}
			if b.N == 1 { // The first call of a benchmark only sizes the next.
				return
			}
			rateBefore := measurePlainRate(b, command)
			rate := measureImageRate(b, &furrowv1.StageSpec{Name: "classify", Command: command}, model.side*model.side*3)
			plainRate := (rateBefore + measurePlainRate(b, command)) / 2
			b.ReportMetric(rate, "messages/s")
			b.ReportMetric(plainRate, "plain-messages/s")
			b.ReportMetric(rate/plainRate, "ratio")
		})
	}
}

func measurePlainRate(b *testing.B, arguments []string) float64 {
	command := exec.Command(arguments[0], append(arguments[1:], "2")...)
	command.Env = append(os.Environ(), "PYTHONPATH=../../sdk/python", "PYTHONDONTWRITEBYTECODE=1")
	output, err := command.CombinedOutput()
	require.NoError(b, err, "%s", output)
	rate, err := strconv.ParseFloat(strings.TrimSpace(string(output)), 64)
	require.NoError(b, err)
	return rate
}

func measureImageRate(b *testing.B, stage *furrowv1.StageSpec, imageBytes int) float64 {
	producer, consumer := startLoadPipeline(b, startBenchmarkCluster(b, 3).client, stage)
	image := make([]byte, imageBytes)
	_, _ = rand.Read(image)
	group, ctx := errgroup.WithContext(b.Context())
	group.Go(func() (err error) {
		for index := 0; index <= b.N && err == nil; index++ {
			err = producer.Publish(ctx, client.Message{Key: fmt.Sprint(index), Payload: image}, nil)
		}
		return err
	})
	for index := range b.N + 1 {
		result, err := consumer.Receive(ctx)
		require.NoError(b, err)
		require.Equal(b, fmt.Sprint(index), result.Key)
		if consumer.Acknowledge(result); index == 0 {
			b.ResetTimer() // Excludes the placement and the start of the task.
		}
	}
	b.StopTimer()
	require.NoError(b, group.Wait())
	return float64(b.N) / b.Elapsed().Seconds()
}
