//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const (
	restateFabricPort  = ":5122"
	restateIngressPort = ":8080"
	restateAdminPort   = ":9070"
	// restateGossipTick is the gossip-tick-interval of restate/config.toml.
	restateGossipTick = 50 * time.Millisecond
	// restateKeepaliveMargin is by how much a connection's timeout exceeds that of the gossip. Connections that end
	// sooner move the leader without a fault.
	restateKeepaliveMargin = 150 * time.Millisecond
	// restateWarmupDuration is the time in which a new cluster moves the log's sequencer to the partition's leader, and
	// extends the log to all servers.
	restateWarmupDuration = 10 * time.Second

	// A call without a result is repeated on the next node every restateCallTimeout, which exceeds the usual latency. After
	// the first repetition, the oldest restateHedgedCallCount calls use restateHedgeInterval; all calls would overload the
	// cluster. Earlier attempts stay open for restateAttemptTimeout.
	restateHedgedCallCount = 4
	restateCallTimeout     = 500 * time.Millisecond
	restateHedgeInterval   = 100 * time.Millisecond
	restateAttemptTimeout  = 3 * time.Second
)

// newRestateSystem describes five log servers. Node 0 is the cluster controller and the only metadata server, and the
// others each run a processor of the only partition.
func newRestateSystem(gossipTimeout time.Duration) system {
	return system{
		name: "restate-" + gossipTimeout.String(), nodeCount: 5, clusterCount: 3,
		startStage: func(ctx context.Context, c *cluster, outputs *recorder) (stage, error) {
			executions, err := createExecutionLog(c.getPath("executions"))
			if err != nil {
				return nil, err
			}
			r := &restateStage{cluster: c, outputs: outputs, executions: executions, httpClient: createHTTP2Client(c.client)}
			context.AfterFunc(ctx, func() {
				r.httpClient.CloseIdleConnections()
				executions.file.Close()
			})
			if err := r.startServers(ctx, gossipTimeout); err != nil {
				return nil, err
			}
			r.startLoad(ctx)
			sleepFor(ctx, restateWarmupDuration)
			return r, nil
		},
	}
}

type restateStage struct {
	*cluster
	outputs    *recorder
	executions *executionLog
	httpClient *http.Client
}

func createHTTP2Client(client *node) *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: &protocols, DialContext: client.dialContext}}
}

func (r *restateStage) startServers(ctx context.Context, gossipTimeout time.Duration) error {
	controller, home := r.nodes[0], filepath.Join(r.peersDirectory, "restate")
	for index, n := range r.nodes {
		roles := "worker"
		if n == controller {
			roles = "admin,metadata-server"
		}
		if err := r.startProcess(ctx, n, "env",
			"RESTATE_ROLES=[http-ingress,log-server,"+roles+"]",
			"RESTATE_NODE_NAME="+n.name,
			"RESTATE_BASE_DIR="+r.directory,
			"RESTATE_BIND_IP="+n.address,
			"RESTATE_ADVERTISED_HOST="+n.address,
			`RESTATE_METADATA_CLIENT__ADDRESSES=["http://`+controller.address+restateFabricPort+`"]`,
			fmt.Sprintf("RESTATE_GOSSIP_FAILURE_THRESHOLD=%d", gossipTimeout/restateGossipTick),
			fmt.Sprintf("RESTATE_NETWORKING__HTTP2_KEEP_ALIVE_TIMEOUT=%dms", (gossipTimeout+restateKeepaliveMargin).Milliseconds()),
			filepath.Join(home, "restate-server"), "--config-file", filepath.Join(home, "config.toml"),
		); err != nil {
			return err
		}
		if err := r.startProcess(ctx, n, "/proc/self/exe", restateServiceCommand, r.executions.file.Name(), strconv.Itoa(index)); err != nil {
			return err
		}
	}
	if err := retryOperation(ctx, "provision the cluster", r.provisionCluster); err != nil {
		return err
	}
	if err := retryOperation(ctx, "register the service", func(ctx context.Context) error {
		_, err := r.postJSON(ctx, controller.address+restateAdminPort+"/deployments", "", `{"uri":"http://`+restateServiceAddress+`"}`)
		return err
	}); err != nil {
		return err
	}
	return retryOperation(ctx, "wait for the partition's leader", func(ctx context.Context) error {
		_, err := r.postJSON(ctx, controller.address+restateIngressPort+"/Counter/unused/increment", "", "0")
		return err
	})
}

func (r *restateStage) provisionCluster(ctx context.Context) error {
	controller := r.nodes[0]
	command := exec.CommandContext(ctx, filepath.Join(r.peersDirectory, "restate", "restatectl"), "provision", "--yes",
		"--address=http://"+controller.address+restateFabricPort,
		"--num-partitions=1", "--log-replication=3", fmt.Sprint("--partition-replication=", len(r.nodes)-1))
	return controller.host.Run(func() error {
		// restatectl also exits with 0 if it cannot connect.
		if output, err := command.CombinedOutput(); !strings.Contains(string(output), "successfully provisioned") {
			return errors.Join(err, fmt.Errorf("restatectl provision: %s", output))
		}
		return nil
	})
}

// startLoad makes one call at a time per key, because Restate does not order the calls of a client. A call carries only
// its sequence number, and the client appends the payload to the returned count.
func (r *restateStage) startLoad(ctx context.Context) {
	var queues [keyCount]chan []byte
	for key := range queues {
		queues[key] = make(chan []byte, stepTimeout/messageInterval)
		r.background.Go(func() {
			for payload := range queues[key] {
				sequence := getSequence(payload)
				if count, isAnswered := r.incrementCounter(ctx, sequence); isAnswered {
					r.outputs.recordOutput(r.executions.findInstance(sequence), fmt.Appendf(nil, "%s %s", count, payload))
				}
			}
		})
	}
	r.background.Go(func() {
		generateLoad(ctx, func(payload []byte) { queues[getSequence(payload)%keyCount] <- payload })
		for _, queue := range queues {
			close(queue)
		}
	})
}

// incrementCounter repeats an idempotent call until it has a result, or ctx ends.
func (r *restateStage) incrementCounter(ctx context.Context, sequence uint64) (count string, isAnswered bool) {
	path, body := fmt.Sprintf("%s/Counter/%d/increment", restateIngressPort, sequence%keyCount), strconv.FormatUint(sequence, 10)
	results := make(chan string, 1)
	for attempt := sequence; ctx.Err() == nil; attempt++ {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, restateAttemptTimeout)
			defer cancel()
			if result, err := r.postJSON(ctx, r.nodes[attempt%uint64(len(r.nodes))].address+path, body, body); err == nil {
				select {
				case results <- result:
				default:
				}
			}
		}()
		delay := restateCallTimeout
		if attempt > sequence && sequence < r.outputs.getProgress().nextSequence+restateHedgedCallCount {
			delay = restateHedgeInterval
		}
		select {
		case count = <-results:
			return count, true
		case <-time.After(delay):
		}
	}
	return "", false
}

func (r *restateStage) postJSON(ctx context.Context, target, idempotencyKey, body string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+target, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	request.Header.Set("Content-Type", "application/json")
	if idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", idempotencyKey)
	}
	response, err := r.httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("POST %s: status %d: %s", target, response.StatusCode, content)
	}
	return string(content), err
}

func (r *restateStage) findOwner(_ context.Context, current instanceID) (*node, []string, error) {
	return r.nodes[current.nodeIndex], nil, nil
}

func (*restateStage) finishFault(context.Context, *node) error { return nil }
