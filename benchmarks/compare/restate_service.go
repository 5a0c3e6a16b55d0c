//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync"

	restate "github.com/restatedev/sdk-go"
	"github.com/restatedev/sdk-go/server"
)

const (
	restateServiceCommand = "restate-service"
	// restateServiceAddress is on loopback, so a partition's leader invokes the service process of its own node.
	restateServiceAddress = "127.0.0.1:9080"
)

// execution is one record of an executionLog.
type execution struct{ Sequence, NodeIndex uint64 }

// executionLog reads the file to which the service processes of a cluster append their executions. A node's name in the
// result would make the handler nondeterministic, or cost a journal entry. It is safe for concurrent use.
type executionLog struct {
	file *os.File

	mutex sync.Mutex
	// current changes whenever another node executes a call. Its name counts those changes.
	current     instanceID
	changeCount int
	instances   map[uint64]instanceID
}

func createExecutionLog(path string) (*executionLog, error) {
	file, err := os.Create(path)
	return &executionLog{file: file, instances: map[uint64]instanceID{}}, err
}

// findInstance returns the instance that last executed the call with this sequence number.
func (l *executionLog) findInstance(sequence uint64) instanceID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for next := (execution{}); binary.Read(l.file, binary.BigEndian, &next) == nil; l.instances[next.Sequence] = l.current {
		if l.changeCount == 0 || int(next.NodeIndex) != l.current.nodeIndex {
			l.changeCount++
			l.current = instanceID{name: strconv.Itoa(l.changeCount), nodeIndex: int(next.NodeIndex)}
		}
	}
	return l.instances[sequence]
}

// runRestateService is the process that serves the Counter object to its node's server.
func runRestateService() error {
	if len(os.Args) != 4 {
		return fmt.Errorf("usage: compare %s EXECUTION_LOG INDEX", restateServiceCommand)
	}
	nodeIndex, err := strconv.ParseUint(os.Args[3], 10, 64)
	if err != nil {
		return err
	}
	executions, err := os.OpenFile(os.Args[2], os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	incrementCount := func(ctx restate.ObjectContext, sequence uint64) (int, error) {
		count, err := restate.Get[int](ctx, "count")
		if err != nil {
			return 0, err
		}
		restate.Set(ctx, "count", count+1)
		return count + 1, binary.Write(executions, binary.BigEndian, execution{sequence, nodeIndex})
	}
	endpoint := server.NewRestate().
		WithLogger(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}), true).
		Bind(restate.NewObject("Counter").Handler("increment", restate.NewObjectHandler(incrementCount)))
	handler, err := endpoint.Handler()
	if err != nil {
		return err
	}
	// The SDK compiles its WebAssembly core in the first invocation. An empty request keeps that out of the failover.
	request := httptest.NewRequest(http.MethodPost, "/invoke/Counter/increment", nil)
	request.ProtoMajor = 2
	request.Header.Set("Content-Type", "application/octet-stream")
	handler(httptest.NewRecorder(), request)
	return endpoint.Start(context.Background(), restateServiceAddress)
}
