package degradation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

type fixedUsageStore struct {
	platform.Store
	usage platform.DiskUsage
}

func (s fixedUsageStore) Usage() platform.DiskUsage { return s.usage }

func TestDiskThatOtherProgramsFilledBeforeTheStartLags(t *testing.T) {
	usage := platform.DiskUsage{LiveBytes: 3 << 20, CapacityBytes: 4 << 20, MaxCapacityBytes: 192 << 20}
	require.Equal(t, maxLag, (&TimedStore{Store: fixedUsageStore{usage: usage}}).measureLag())
	usage.MaxCapacityBytes = usage.CapacityBytes
	require.Zero(t, (&TimedStore{Store: fixedUsageStore{usage: usage}}).measureLag(), "only logs have filled the disk")
}
