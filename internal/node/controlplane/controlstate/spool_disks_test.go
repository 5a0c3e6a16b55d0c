package controlstate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpoolDiskOutlastsItsNodeRecord(t *testing.T) {
	state := newExampleState(t)
	mustApply(t, state, SetSpoolDisk{upMember, true}, MarkDown{upMember, 1}, Remove{upMember, 1}, Join{Node{Member: restarted}})
	state = copyState(t, state, Request{ID: 1, Operations: []Operation{SetSpoolDisk{upMember, false}}})
	recorded, _ := state.GetSpoolDisk(upMember.Name)
	require.Equal(t, upMember, recorded, "a delayed operation of an earlier run has removed the record")

	mustApply(t, state, SetSpoolDisk{restarted, false})
	_, found := state.GetSpoolDisk(upMember.Name)
	require.False(t, found)
}
