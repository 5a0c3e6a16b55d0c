package daemon

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestCapacityIsTheLowestLimitOfAnyCgroupAncestor(t *testing.T) {
	t.Parallel()
	const machineCPUCount, machineBytes = 8, 1 << 34
	for name, test := range map[string]struct {
		memberships      string
		files            map[string]string
		expectedCPUCount float64
		expectedBytes    int64
	}{
		"no cgroups": {"", nil, machineCPUCount, machineBytes},
		"no limits":  {"0::/a", map[string]string{"a/cpu.max": "max 100000", "a/memory.max": "max"}, machineCPUCount, machineBytes},
		"container":  {"0::/", map[string]string{"cpu.max": "50000 100000", "memory.max": "268435456"}, 0.5, 1 << 28},
		"service in a slice": {"0::/a/b", map[string]string{
			"a/cpu.max": "150000 100000", "a/b/cpu.max": "400000 100000", "a/memory.max": "4096", "a/b/memory.high": "2048",
		}, 1.5, 2048},
		"version 1 in a container": {"5:pids:/x\n4:memory:/docker/x\n3:cpu,cpuacct:/docker/x", map[string]string{
			"cpu,cpuacct/cpu.cfs_quota_us": "200000", "cpu,cpuacct/cpu.cfs_period_us": "100000", "memory/memory.limit_in_bytes": "1024",
		}, 2, 1024},
		"version 1 without limits": {"4:memory:/\n3:cpu:/", map[string]string{
			"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000", "memory/memory.limit_in_bytes": "9223372036854771712",
		}, machineCPUCount, machineBytes},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(test.memberships + "\n")}}
		for path, content := range test.files {
			root["sys/fs/cgroup/"+path] = &fstest.MapFile{Data: []byte(content + "\n")}
		}
		cpuCount, memoryBytes := applyCgroupLimits(root, machineCPUCount, machineBytes)
		require.InDelta(t, test.expectedCPUCount, cpuCount, 0, name)
		require.Equal(t, test.expectedBytes, memoryBytes, name)
	}
}
