//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	natsClientPort = ":4222"
	natsRoutePort  = ":6222"
	// natsRequestTimeout is also the pin's time to live and the acknowledgement wait. At 200 ms, the pin moves several
	// times a second on a lossy link.
	natsRequestTimeout = 500 * time.Millisecond
	natsAPITimeout     = 2 * time.Second
)

// startJetStream starts a server on each node. routeSettings is added to the cluster block of their configuration.
func startJetStream(ctx context.Context, c *cluster, routeSettings string) error {
	var routes []string
	for _, n := range c.nodes {
		routes = append(routes, `"nats://`+n.address+natsRoutePort+`"`)
	}
	for _, n := range c.nodes {
		config := fmt.Appendf(nil, `server_name: %s
listen: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: benchmark, listen: %q, routes: [%s], %s }
`, n.name, n.address+natsClientPort, c.getPath(n.name), n.address+natsRoutePort, strings.Join(routes, ","), routeSettings)
		configPath := c.getPath(n.name + ".conf")
		if err := os.WriteFile(configPath, config, 0o644); err != nil {
			return err
		}
		if err := c.startProcess(ctx, n, filepath.Join(c.peersDirectory, "nats-server"), "-c", configPath); err != nil {
			return err
		}
	}
	return nil
}

// connectJetStream connects the client's host to server until ctx ends, and waits for the metadata leader.
func connectJetStream(ctx context.Context, c *cluster, server *node, settings ...jetstream.JetStreamOpt) (jetstream.JetStream, error) {
	var connection *nats.Conn
	if err := retryOperation(ctx, "connect to "+server.name, func(context.Context) (err error) {
		connection, err = nats.Connect(server.address+natsClientPort, nats.SetCustomDialer(c.client))
		return err
	}); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, connection.Close)
	api, err := jetstream.New(connection, settings...)
	if err != nil {
		return nil, err
	}
	return api, retryRequest(ctx, "wait for the metadata leader", natsRequestTimeout, func(ctx context.Context) error {
		_, err := api.AccountInfo(ctx)
		return err
	})
}

// retryRequest bounds each attempt by timeout, because a Raft group without a leader does not answer.
func retryRequest(ctx context.Context, description string, timeout time.Duration, request func(context.Context) error) error {
	return retryOperation(ctx, description, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return request(ctx)
	})
}

func createStream(ctx context.Context, api jetstream.JetStream, config jetstream.StreamConfig) (stream jetstream.Stream, err error) {
	config.Storage, config.Replicas = jetstream.FileStorage, 3
	err = retryRequest(ctx, "create stream "+config.Name, natsAPITimeout, func(ctx context.Context) error {
		if stream, err = api.CreateStream(ctx, config); err == nil && getLeader(stream.CachedInfo().Cluster) == "" {
			return fmt.Errorf("stream %s has no leader", config.Name)
		}
		return err
	})
	return stream, err
}

func getLeader(group *jetstream.ClusterInfo) string {
	if group == nil {
		return ""
	}
	return group.Leader
}

// jetStreamPublisher has its own connection, to the leader of its stream.
type jetStreamPublisher struct {
	name              string
	api               jetstream.JetStream
	stream            jetstream.Stream
	acknowledgedCount atomic.Uint64
}

func startJetStreamPublishers(ctx context.Context, c *cluster, count int) (publishers []publisher, err error) {
	if err := startJetStream(ctx, c, ""); err != nil {
		return nil, err
	}
	api, err := connectJetStream(ctx, c, c.nodes[0])
	if err != nil {
		return nil, err
	}
	for index := range count {
		p := &jetStreamPublisher{name: fmt.Sprint("stream", index)}
		if p.stream, err = createStream(ctx, api, jetstream.StreamConfig{Name: p.name}); err != nil {
			return nil, err
		}
		if p.api, err = connectJetStream(ctx, c, c.getNode(getLeader(p.stream.CachedInfo().Cluster)),
			jetstream.WithPublishAsyncMaxPending(c.windowCount),
			jetstream.WithPublishAsyncAckHandler(func(jetstream.JetStream, *nats.Msg, *jetstream.PubAck) { p.acknowledgedCount.Add(1) }),
		); err != nil {
			return nil, err
		}
		publishers = append(publishers, p)
	}
	return publishers, nil
}

func (p *jetStreamPublisher) publishPayload(_ context.Context, payload []byte) error {
	_, err := p.api.PublishAsync(p.name, payload, jetstream.WithStallWait(stepTimeout))
	return err
}

func (p *jetStreamPublisher) countAcknowledged() uint64 { return p.acknowledgedCount.Load() }

func (p *jetStreamPublisher) countStored(ctx context.Context) (uint64, error) {
	info, err := p.stream.Info(ctx)
	if err != nil {
		return 0, err
	}
	return info.State.Msgs, nil
}
