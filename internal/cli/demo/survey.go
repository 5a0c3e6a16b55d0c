package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/term"

	"furrow.example/furrow/client"
	"furrow.example/furrow/examples/cropsurvey"
	"furrow.example/furrow/internal/cli/devcluster"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	nodeCount = 9
	// tileInterval is the time between two exposures of the camera.
	tileInterval = 25 * time.Millisecond
)

// survey is one run of the pipeline on a local cluster.
type survey struct {
	cluster  *devcluster.Cluster
	client   *client.Client
	pipeline *furrowv1.PipelineSpec
	images   []cropsurvey.Image
	// hasResult holds, for each image name, a channel that is closed when the image's result has arrived.
	hasResult map[string]chan struct{}
	output    io.Writer
	progress  *progressbar.ProgressBar
}

func surveyUnderFaults(ctx context.Context, output io.Writer, pipeline *furrowv1.PipelineSpec, images []cropsurvey.Image) (*cropsurvey.YieldMap, error) {
	directory, err := os.MkdirTemp("", "furrow-demo-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)

	s := &survey{pipeline: pipeline, images: images, hasResult: map[string]chan struct{}{}, output: output}
	fmt.Fprintf(output, "Starting %d node processes ...\n", nodeCount)
	if s.cluster, err = devcluster.Start(ctx, devcluster.Config{Directory: directory, NodeCount: nodeCount}); err != nil {
		return nil, err
	}
	defer func() { _ = s.cluster.Stop() }() // The result does not depend on how the nodes exit.
	if s.client, err = client.New(s.cluster.ClientConfig()); err != nil {
		return nil, err
	}
	defer s.client.Close()
	if _, err := s.client.SubmitPipeline(ctx, pipeline, ""); err != nil {
		return nil, err
	}

	fmt.Fprintf(output, "Surveying %d tiles: ingest, detect, aggregate, yield_map\n", len(images))
	s.progress = progressbar.NewOptions(len(images), progressbar.OptionSetWriter(os.Stderr), progressbar.OptionShowCount(),
		progressbar.OptionClearOnFinish(), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
	for _, image := range images {
		s.hasResult[image.Name] = make(chan struct{})
	}
	yieldMap := &cropsurvey.YieldMap{}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.publishImages(ctx) })
	group.Go(func() error { return s.collectResults(ctx, yieldMap) })
	return yieldMap, group.Wait()
}

// publishImages spreads the faults evenly over the survey, and lets each failover end before the next fault.
func (s *survey) publishImages(ctx context.Context) error {
	producer, err := s.client.NewProducer(ctx, client.ProducerConfig{Pipeline: s.pipeline.Name, Name: "camera"})
	if err != nil {
		return err
	}
	var failover errgroup.Group
	faultCount := 0
	for index, image := range s.images {
		payload, err := image.Load()
		if err != nil {
			return err
		}
		if faultCount < len(faults) && index >= (faultCount+1)*len(s.images)/(len(faults)+1) {
			if err := failover.Wait(); err != nil {
				return err
			}
			awaitFailover, err := s.injectFault(ctx, faults[faultCount], image)
			if err != nil {
				return err
			}
			failover.Go(awaitFailover)
			faultCount++
		}
		if err := producer.Publish(ctx, client.Message{Key: image.Name, Payload: payload}, nil); err != nil {
			return err
		}
		time.Sleep(tileInterval)
	}
	if err := producer.Close(ctx); err != nil {
		return err
	}
	return failover.Wait()
}

func (s *survey) collectResults(ctx context.Context, yieldMap *cropsurvey.YieldMap) error {
	consumer, err := s.client.NewConsumer(ctx, client.ConsumerConfig{Pipeline: s.pipeline.Name, Name: "map"})
	if err != nil {
		return err
	}
	isReceived := map[string]bool{}
	for range s.images {
		result, err := consumer.Receive(ctx)
		if err != nil {
			return err
		}
		var update cropsurvey.MapUpdate
		if err := json.Unmarshal(result.Payload, &update); err != nil {
			return err
		}
		if isReceived[update.Name] {
			return fmt.Errorf("the result for %s arrived twice", update.Name)
		}
		if update.Error != "" {
			s.printLine("  skipped %q: %s", update.Name, update.Error)
		}
		yieldMap.Apply(update)
		consumer.Acknowledge(result)
		isReceived[update.Name] = true
		close(s.hasResult[update.Name])
		_ = s.progress.Add(1) // A broken terminal must not end the survey.
	}
	return consumer.Close(ctx)
}

func (s *survey) printLine(format string, arguments ...any) {
	_ = s.progress.Clear()
	fmt.Fprintf(s.output, format+"\n", arguments...)
}
