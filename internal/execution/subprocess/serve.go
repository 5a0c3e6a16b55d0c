package subprocess

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/task"
)

// Serve is the task's side of the protocol. It answers the node that started this process, until that disconnects.
func Serve(factory task.Factory) error {
	descriptor, err := strconv.Atoi(os.Getenv(socketVariable))
	if err != nil {
		return fmt.Errorf("%s is not set: this program is a task, which a node starts as the command of a stage", socketVariable)
	}
	syscall.CloseOnExec(descriptor)
	s := server{socket: os.NewFile(uintptr(descriptor), "node socket"), factory: factory}
	nodeVersion, _ := strconv.Atoi(os.Getenv(versionVariable))
	if s.version = min(nodeVersion, protocolVersion); s.version < numberedVersion {
		return fmt.Errorf("%s is %d, expected at least %d: upgrade the node", versionVariable, nodeVersion, numberedVersion)
	}
	s.reader = bufio.NewReader(s.socket)
	for {
		frameType, size, err := readHeader(s.reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = s.handleRequest(frameType, size)
		}
		if err != nil {
			return errors.Join(err, writeFrame(s.socket, frameError, []byte(err.Error())))
		}
	}
}

type server struct {
	socket    *os.File
	reader    *bufio.Reader
	factory   task.Factory
	backend   executor.Backend
	isKeyed   bool
	version   int
	stepCount uint64
	// steps holds those of the running request that have no result yet. prefetchedValues is indexed by key.
	steps            []executor.Step
	prefetchedValues map[string][]byte
}

func (s *server) handleRequest(frameType byte, size int) error {
	if frameType == frameRestore {
		return s.restoreSnapshot(size)
	}
	body, err := readBody(s.reader, size)
	if err != nil {
		return err
	}
	switch frameType {
	case frameStart:
		config, err := decodeStart(body)
		if err != nil {
			return err
		}
		config.Secrets, config.Node = readSecrets(), os.Getenv(nodeVariable)
		s.backend = executor.NewInProcessBackend(s.factory, config)
		traits, err := s.backend.Start()
		if s.isKeyed = traits.IsKeyed; traits.Batch.MaxSize > 0 && s.version < limitVersion {
			return fmt.Errorf("task.Batched needs subprocess protocol %d: upgrade the node", limitVersion)
		}
		return s.replyUnlessFailed(frameStarted, encodeTraits(s.version, traits), err)
	case frameProcess:
		steps, err := decodeSteps(s.version, body)
		if err != nil {
			return err
		}
		for index := range steps {
			steps[index].Entries = s
		}
		s.steps = steps
		defer func() { s.steps, s.prefetchedValues = nil, nil }()
		var reply encoder
		return s.sendRetry(s.backend.Process(steps, func(result executor.Result) error { return s.sendResult(&reply, result) }))
	case frameCommit:
		return s.runCommitCallbacks(body)
	case frameSnapshot:
		return s.sendSnapshot()
	case frameInspect:
		inspection, err := s.backend.InspectState()
		var reply encoder
		reply.writeBool(inspection.HasAddressOrder)
		return s.replyUnlessFailed(frameInspection, binary.LittleEndian.AppendUint32(reply, inspection.Checksum), err)
	case frameChecksum:
		compute := s.backend.ComputeChecksum
		if len(body) > 0 {
			compute = s.backend.ComputePartialChecksum
		}
		checksum, err := compute()
		return s.replyUnlessFailed(frameChecksumValue, binary.LittleEndian.AppendUint32(nil, checksum), err)
	}
	return fmt.Errorf("%w: unknown frame type %q", errProtocol, frameType)
}

// sendResult reuses the memory of reply.
func (s *server) sendResult(reply *encoder, result executor.Result) error {
	*reply = (*reply)[:0]
	s.stepCount++
	s.finishStep(result.Writes)
	reply.writeUint64(s.stepCount)
	var flags byte
	if result.EndsBatch {
		flags |= flagEndsBatch
	}
	if result.CommitToken != 0 {
		flags |= flagHasCallbacks
	}
	for _, output := range result.Outputs {
		if executor.HasOwnMetadata(output) {
			flags |= flagHasMetadata
			if err := metadata.Validate(output.EventTime, nil); err != nil { // Its nanoseconds could overflow.
				return fmt.Errorf("emit: %w", err)
			}
		}
	}
	switch {
	case s.version >= limitVersion:
		*reply = append(*reply, flags)
	case result.CommitToken != 0:
		return s.newCallbackVersionError()
	case flags&flagHasMetadata != 0:
		return fmt.Errorf("an event time and headers need subprocess protocol %d: upgrade the node", limitVersion)
	case slices.ContainsFunc(result.Timers, func(change executor.TimerChange) bool { return strings.HasPrefix(change.Name, ident.ExpiryTimerPrefix) }):
		return fmt.Errorf("the expiry of an entry needs subprocess protocol %d: upgrade the node", limitVersion)
	}
	reply.writeResult(result, s.isKeyed, flags&flagHasMetadata != 0)
	return writeFrame(s.socket, frameResult, *reply)
}

func (s *server) replyUnlessFailed(frameType byte, body []byte, err error) error {
	if err != nil {
		return err
	}
	return writeFrame(s.socket, frameType, body)
}
