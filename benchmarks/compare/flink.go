//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

const flinkSinkPort = "7000"

// newFlinkSystem describes a JobManager on node 0, and one active and one spare TaskManager. The warm-up faults let
// both TaskManagers run and restore the job, so that no sample includes class loading.
func newFlinkSystem(heartbeatTimeout time.Duration) system {
	return system{
		name: "flink-" + heartbeatTimeout.String(), nodeCount: 3, clusterCount: 3, warmupFaultCount: 2,
		startStage: func(ctx context.Context, c *cluster, outputs *recorder) (stage, error) {
			f := &flinkStage{cluster: c, heartbeatTimeout: heartbeatTimeout}
			if err := f.startSink(ctx, outputs); err != nil {
				return nil, err
			}
			return f, f.startServers(ctx)
		},
	}
}

type flinkStage struct {
	*cluster
	heartbeatTimeout time.Duration
}

func (f *flinkStage) startServers(ctx context.Context) error {
	// The namespaces have no name server, so the JVMs resolve names from this file alone.
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	hosts := fmt.Appendln(nil, "127.0.0.1 localhost", hostname)
	for _, n := range f.nodes {
		hosts = fmt.Appendln(hosts, n.address, n.name)
	}
	if err := os.WriteFile(f.getPath("hosts"), hosts, 0o644); err != nil {
		return err
	}
	for index, n := range f.nodes {
		if err := f.startProcess(ctx, n, "java", f.listArguments(index)...); err != nil {
			return err
		}
	}
	return f.waitForSpare(ctx)
}

func (f *flinkStage) listArguments(nodeIndex int) []string {
	home := filepath.Join(f.peersDirectory, "flink")
	mainClass, roleArguments := "org.apache.flink.runtime.taskexecutor.TaskManagerRunner", []string{"-Dtaskmanager.host=" + f.nodes[nodeIndex].address}
	if nodeIndex == 0 {
		mainClass, roleArguments = "org.apache.flink.container.entrypoint.StandaloneApplicationClusterEntryPoint", []string{
			"--job-classname", "CountJob",
			f.client.address, flinkSinkPort, strconv.Itoa(messagesPerSecond), strconv.Itoa(payloadBytes), strconv.Itoa(keyCount),
		}
	}
	return append([]string{
		// The threads of the C2 compiler and of a parallel collector saturate a host that many JVMs share.
		"-Xmx512m", "-Xmn32m", "-XX:MetaspaceSize=256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=4", "-XX:-UsePerfData",
		"--add-opens=java.base/java.util=ALL-UNNAMED", "--add-opens=java.base/java.lang=ALL-UNNAMED",
		"-Djava.io.tmpdir=" + f.directory, "-Djdk.net.hosts.file=" + f.getPath("hosts"), "-Dnode.index=" + strconv.Itoa(nodeIndex),
		"-cp", home + ":" + home + "/*", mainClass, "--configDir", home,
		"-Djobmanager.rpc.address=" + f.nodes[0].address,
		"-Drest.address=" + f.nodes[0].address,
		"-Dexecution.checkpointing.dir=file://" + f.getPath("checkpoints"),
		fmt.Sprintf("-Dheartbeat.timeout=%dms", f.heartbeatTimeout.Milliseconds()),
	}, roleArguments...)
}

// startSink accepts the connections of CountJob.ClientSink on the client's host.
func (f *flinkStage) startSink(ctx context.Context, outputs *recorder) error {
	return f.client.host.Run(func() error {
		listener, err := net.Listen("tcp4", ":"+flinkSinkPort)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		f.background.Go(func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				context.AfterFunc(ctx, func() { connection.Close() })
				f.background.Go(func() { readFlinkOutputs(connection, outputs) })
			}
		})
		return nil
	})
}

func readFlinkOutputs(connection io.Reader, outputs *recorder) {
	var header struct{ NodeIndex, AttemptNumber, Length uint32 }
	for binary.Read(connection, binary.BigEndian, &header) == nil {
		output := make([]byte, header.Length)
		if _, err := io.ReadFull(connection, output); err != nil {
			return
		}
		outputs.recordOutput(instanceID{name: fmt.Sprint(header.AttemptNumber), nodeIndex: int(header.NodeIndex)}, output)
	}
}

func (f *flinkStage) findOwner(_ context.Context, current instanceID) (*node, []string, error) {
	return f.nodes[current.nodeIndex], nil, nil
}

// finishFault resumes the lost TaskManager, which registers again and is the spare for the next fault.
func (f *flinkStage) finishFault(ctx context.Context, lost *node) error {
	if err := lost.setLost(false); err != nil {
		return err
	}
	return f.waitForSpare(ctx)
}

func (f *flinkStage) waitForSpare(ctx context.Context) error {
	restClient := &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DialContext: f.client.dialContext}}
	defer restClient.CloseIdleConnections()
	return retryOperation(ctx, "wait for the spare TaskManager", func(context.Context) error {
		response, err := restClient.Get("http://" + f.nodes[0].address + ":8081/overview")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var slots struct {
			Total     int `json:"slots-total"`
			Available int `json:"slots-available"`
		}
		if err = json.NewDecoder(response.Body).Decode(&slots); err == nil && (slots.Total != 2 || slots.Available != 1) {
			return fmt.Errorf("%d of %d slots are available, expected 1 of 2", slots.Available, slots.Total)
		}
		return err
	})
}
