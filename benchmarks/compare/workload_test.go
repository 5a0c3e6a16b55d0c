//go:build linux

package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func createOutput(sequence uint64) []byte { return computeOutput(createPayload(sequence)) }

func recordOutputs(isExactlyOnce bool, outputs ...[]byte) progress {
	r := newRecorder(isExactlyOnce)
	for _, output := range outputs {
		r.recordOutput(instanceID{}, output)
	}
	return r.getProgress()
}

func TestRecorderRejectsWrongOutputs(t *testing.T) {
	corrupt := createOutput(0)
	corrupt[100]++
	require.ErrorContains(t, recordOutputs(false, corrupt).violation, "corrupt")
	require.ErrorContains(t, recordOutputs(false, append([]byte("1 "), createPayload(keyCount)...)).violation, "wrong count")
	require.ErrorContains(t, recordOutputs(true, createOutput(0), createOutput(0)).violation, "expected 1")
}

func TestRecorderStopsAtMissingOutput(t *testing.T) {
	current := recordOutputs(false, createOutput(1), createOutput(0), createOutput(0), createOutput(3))
	require.NoError(t, current.violation)
	require.EqualValues(t, 2, current.nextSequence)
}
