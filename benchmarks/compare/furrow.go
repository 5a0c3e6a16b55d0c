//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	furrowNodePort = ":7400"
	furrowAPIPort  = ":7401"
)

// startFurrow starts the agent at agentPath on each node, founds the cluster, and waits for all members and voters.
func startFurrow(ctx context.Context, c *cluster, agentPath string, agentFlags ...string) error {
	founder := c.nodes[0]
	commands := [][]string{{"init", "--address", founder.address + furrowAPIPort}}
	for _, n := range c.nodes {
		commands = append(commands, []string{"node", "enroll", n.name})
	}
	for _, arguments := range commands {
		if output, err := exec.CommandContext(ctx, c.furrowPath, append(arguments, "--dir", c.directory)...).CombinedOutput(); err != nil {
			return fmt.Errorf("furrow %v: %w: %s", arguments, err, output)
		}
	}
	connection, err := connectFurrow(ctx, c)
	if err != nil {
		return err
	}
	authority, err := os.ReadFile(c.getPath("authority.pem"))
	if err != nil {
		return err
	}
	for _, n := range c.nodes {
		arguments := append([]string{
			"agent", "--data-dir", c.getPath(n.name), "--credentials", c.getPath(n.name + ".pem"),
			"--listen", n.address + furrowNodePort, "--api", n.address + furrowAPIPort,
		}, agentFlags...)
		if n != founder {
			arguments = append(arguments, "--join", founder.address+furrowNodePort)
		}
		if err = c.startProcess(ctx, n, agentPath, arguments...); err == nil && n == founder {
			err = retryOperation(ctx, "bootstrap", func(ctx context.Context) error {
				return connection.Bootstrap(ctx, n.address+furrowAPIPort, authority)
			})
		}
		if err != nil {
			return err
		}
	}
	return retryOperation(ctx, "wait for members and voters", func(ctx context.Context) error {
		status, err := connection.GetQuorumStatus(ctx)
		if err == nil && (int(status.GetLiveNodeCount()) < len(c.nodes) || len(status.GetVoters()) < int(status.GetTargetVoterCount())) {
			return fmt.Errorf("cluster status is %v", status)
		}
		return err
	})
}

// connectFurrow returns a client on the client's host. It is closed when ctx ends.
func connectFurrow(ctx context.Context, c *cluster) (*client.Client, error) {
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	if err != nil {
		return nil, err
	}
	var connection *client.Client
	if err := c.client.host.Run(func() error {
		connection, err = client.New(config)
		return err
	}); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	return connection, nil
}

// furrowPipeline is a pipeline of one task, with its own client and producer.
type furrowPipeline struct {
	cluster           *cluster
	name              string
	connection        *client.Client
	producer          *client.Producer
	acknowledgedCount atomic.Uint64
}

func createFurrowPipeline(ctx context.Context, c *cluster, name string, definition *furrowv1.StageSpec) (p *furrowPipeline, err error) {
	p = &furrowPipeline{cluster: c, name: name}
	if p.connection, err = connectFurrow(ctx, c); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	spec := &furrowv1.PipelineSpec{Name: name, Stages: []*furrowv1.StageSpec{definition}}
	if _, err := p.connection.SubmitPipeline(ctx, spec, ""); err != nil {
		return nil, err
	}
	if _, err := p.waitForTask(ctx); err != nil {
		return nil, err
	}
	p.producer, err = p.connection.NewProducer(ctx, client.ProducerConfig{Pipeline: name})
	return p, err
}

func (p *furrowPipeline) waitForTask(ctx context.Context) (task *furrowv1.TaskStatus, err error) {
	err = retryOperation(ctx, "wait for the task of "+p.name, func(ctx context.Context) error {
		status, err := p.connection.GetPipelineStatus(ctx, p.name)
		if err != nil {
			return err
		}
		if task = status.GetTasks()[0]; task.GetState() != "running" {
			return fmt.Errorf("task status is %v", task)
		}
		return nil
	})
	return task, err
}

func startFurrowStage(ctx context.Context, c *cluster, outputs *recorder) (stage, error) {
	if err := startFurrow(ctx, c, c.furrowPath); err != nil {
		return nil, err
	}
	return startFurrowLoad(ctx, c, &furrowv1.StageSpec{Name: "count", Handler: "count"}, outputs)
}

// startFurrowLoad submits a counting stage, publishes to it, and records its outputs.
func startFurrowLoad(ctx context.Context, c *cluster, definition *furrowv1.StageSpec, outputs *recorder) (*furrowPipeline, error) {
	p, err := createFurrowPipeline(ctx, c, "failover", definition)
	if err != nil {
		return nil, err
	}
	setupContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	consumer, err := p.connection.NewConsumer(setupContext, client.ConsumerConfig{Pipeline: p.name, Name: "recorder"})
	if err != nil {
		return nil, err
	}
	// A permanent error of the consumer or producer stops the outputs, which fails the trial.
	logError := func(err error) {
		if err != nil && ctx.Err() == nil {
			log.Printf("%s: %v", c.directory, err)
		}
	}
	c.background.Go(func() {
		result, err := consumer.Receive(ctx)
		for ; err == nil; result, err = consumer.Receive(ctx) {
			outputs.recordOutput(instanceID{name: strconv.FormatUint(result.Epoch, 10)}, result.Payload)
			consumer.Acknowledge(result)
		}
		logError(err)
	})
	c.background.Go(func() {
		generateLoad(ctx, func(payload []byte) {
			logError(p.producer.Publish(ctx, client.Message{Key: strconv.FormatUint(getSequence(payload)%keyCount, 10), Payload: payload}, nil))
		})
	})
	return p, nil
}

func (p *furrowPipeline) findOwner(ctx context.Context, _ instanceID) (*node, []string, error) {
	task, err := p.waitForTask(ctx)
	if err != nil {
		return nil, nil, err
	}
	return p.cluster.getNode(task.GetNode()), nil, nil
}

func (*furrowPipeline) finishFault(context.Context, *node) error { return nil }

func startFurrowPublishers(ctx context.Context, c *cluster, count int) (publishers []publisher, err error) {
	// Nothing consumes the results, so the default disk limit would apply backpressure.
	if err := startFurrow(ctx, c, c.furrowPath, "--disk-limit", "16GiB"); err != nil {
		return nil, err
	}
	for index := range count {
		p, err := createFurrowPipeline(ctx, c, fmt.Sprint("pipeline", index), &furrowv1.StageSpec{Name: "identity", Handler: "identity"})
		if err != nil {
			return nil, err
		}
		publishers = append(publishers, p)
	}
	return publishers, nil
}

func (p *furrowPipeline) publishPayload(ctx context.Context, payload []byte) error {
	return p.producer.Publish(ctx, client.Message{Payload: payload}, func(err error) {
		if err == nil {
			p.acknowledgedCount.Add(1)
		}
	})
}

func (p *furrowPipeline) countAcknowledged() uint64 { return p.acknowledgedCount.Load() }

func (p *furrowPipeline) countStored(ctx context.Context) (uint64, error) {
	task, err := p.waitForTask(ctx)
	return task.GetInputCount(), err
}
