package control

import (
	"runtime/debug"
	"testing"
)

// TestMain collects garbage less often: the simulated clusters are smaller than the compressor of one snapshot.
func TestMain(m *testing.M) {
	debug.SetGCPercent(1000)
	m.Run()
}
