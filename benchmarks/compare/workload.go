//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"
)

// An input is a 64-bit sequence number that counts from 0, random bytes, and the CRC-32 of both. Its key is the sequence
// number modulo keyCount. An output is the decimal count of the inputs with that key so far, a space, and the input.
const (
	payloadBytes      = 4096
	checksumOffset    = payloadBytes - crc32.Size
	keyCount          = 16
	messagesPerSecond = 20
	messageInterval   = time.Second / messagesPerSecond
)

func createPayload(sequence uint64) []byte {
	payload := make([]byte, payloadBytes)
	_, _ = rand.Read(payload)
	binary.BigEndian.PutUint64(payload, sequence)
	binary.BigEndian.PutUint32(payload[checksumOffset:], crc32.ChecksumIEEE(payload[:checksumOffset]))
	return payload
}

func getSequence(payload []byte) uint64 { return binary.BigEndian.Uint64(payload) }

// computeOutput returns the output of a stage that has counted every earlier input exactly once.
func computeOutput(payload []byte) []byte {
	return fmt.Appendf(nil, "%d %s", getSequence(payload)/keyCount+1, payload)
}

// generateLoad calls publish once per messageInterval until ctx ends. It catches up after publish has blocked.
func generateLoad(ctx context.Context, publish func(payload []byte)) {
	dueTime := time.Now()
	for sequence := uint64(0); sleepFor(ctx, time.Until(dueTime)); sequence++ {
		publish(createPayload(sequence))
		dueTime = dueTime.Add(messageInterval)
	}
}

// instanceID names one run of the stage: a Furrow epoch, a Flink attempt, a JetStream pin or a Restate leader's term.
type instanceID struct {
	name string
	// nodeIndex is 0 for Furrow, whose results do not name their node.
	nodeIndex int
}

type instance struct {
	instanceID
	firstOutputTime, lastOutputTime time.Time
}

// recorder checks and times the outputs that the client receives. It is safe for concurrent use.
type recorder struct {
	// isExactlyOnce makes a repeated or reordered output a violation.
	isExactlyOnce bool

	mutex sync.Mutex
	// instances is ordered by firstOutputTime.
	instances []instance
	received  map[uint64]bool
	// nextSequence is the lowest sequence number without an output.
	nextSequence uint64
	violation    error
}

func newRecorder(isExactlyOnce bool) *recorder {
	return &recorder{isExactlyOnce: isExactlyOnce, received: map[uint64]bool{}}
}

func (r *recorder) recordOutput(source instanceID, output []byte) {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sequence, err := r.verifyOutput(output)
	if err != nil {
		r.violation = cmp.Or(r.violation, err)
		return
	}
	r.received[sequence] = true
	for r.received[r.nextSequence] {
		r.nextSequence++
	}
	index := slices.IndexFunc(r.instances, func(known instance) bool { return known.instanceID == source })
	if index < 0 {
		index = len(r.instances)
		r.instances = append(r.instances, instance{instanceID: source, firstOutputTime: now})
	}
	r.instances[index].lastOutputTime = now
}

func (r *recorder) verifyOutput(output []byte) (sequence uint64, err error) {
	count, payload, _ := bytes.Cut(output, []byte(" "))
	if len(payload) != payloadBytes || binary.BigEndian.Uint32(payload[checksumOffset:]) != crc32.ChecksumIEEE(payload[:checksumOffset]) {
		return 0, fmt.Errorf("corrupt output of %d bytes", len(output))
	}
	sequence = getSequence(payload)
	if !bytes.Equal(output, computeOutput(payload)) {
		return 0, fmt.Errorf("output %d has the wrong count %q", sequence, count)
	}
	if r.isExactlyOnce && sequence != r.nextSequence {
		return 0, fmt.Errorf("received output %d, expected %d", sequence, r.nextSequence)
	}
	return sequence, nil
}

// progress is a snapshot of a recorder.
type progress struct {
	instances    []instance
	nextSequence uint64
	violation    error
}

func (r *recorder) getProgress() progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return progress{slices.Clone(r.instances), r.nextSequence, r.violation}
}

// waitUntil returns the first snapshot that satisfies the condition. It fails after any wrong output.
func (r *recorder) waitUntil(ctx context.Context, description string, isSatisfied func(progress) bool) (current progress, err error) {
	err = retryOperation(ctx, "wait for "+description, func(context.Context) error {
		if current = r.getProgress(); current.violation == nil && !isSatisfied(current) {
			return fmt.Errorf("output %d is missing", current.nextSequence)
		}
		return nil
	})
	return current, errors.Join(err, current.violation)
}

// isDelivering reports whether the newest instance has just delivered an output.
func (p progress) isDelivering() bool {
	return len(p.instances) > 0 && time.Since(p.instances[len(p.instances)-1].lastOutputTime) < 2*messageInterval
}
