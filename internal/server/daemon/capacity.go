package daemon

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/pbnjay/memory"
)

// readDescriptorLimit returns RLIMIT_NOFILE, whose soft value the Go runtime has raised to one below the hard one.
func readDescriptorLimit() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32, Max: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(min(limit.Cur, math.MaxInt32-1)+1, limit.Max))
}

// measureCapacity returns the cores and the memory that the node and its tasks may use.
func measureCapacity() (cpuCount float64, memoryBytes int64) {
	return applyCgroupLimits(os.DirFS("/"), float64(runtime.NumCPU()), int64(memory.TotalMemory()))
}

// applyCgroupLimits lowers a machine's capacity to the limits of this process's cgroups and their ancestors, in versions 1 and 2.
// In a container, the mount may start at the process's own cgroup; that is then the only ancestor with files.
func applyCgroupLimits(root fs.FS, cpuCount float64, memoryBytes int64) (float64, int64) {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // Only Linux has it.
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3) // hierarchy id, controllers (none in version 2), path
		if len(fields) < 3 {
			continue
		}
		controllers := strings.Split(fields[1], ",")
		if !slices.ContainsFunc(controllers, func(name string) bool { return name == "" || name == "cpu" || name == "memory" }) {
			continue
		}
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			directory := path.Join("sys/fs/cgroup", fields[1], group)
			var quota, period float64
			if scanFiles(root, directory, []string{"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"}, &quota, &period) && quota > 0 && period > 0 {
				cpuCount = min(cpuCount, quota/period)
			}
			for _, name := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
				if limitBytes := int64(0); scanFiles(root, directory, []string{name}, &limitBytes) && limitBytes > 0 {
					memoryBytes = min(memoryBytes, limitBytes)
				}
			}
			if group == "/" {
				break
			}
		}
	}
	return cpuCount, memoryBytes
}

// scanFiles parses the concatenation of those named files that exist. It fails for "max", which means no limit.
func scanFiles(root fs.FS, directory string, names []string, values ...any) bool {
	var text []byte
	for _, name := range names {
		content, _ := fs.ReadFile(root, path.Join(directory, name)) // Each version has only some of the files.
		text = append(text, content...)
	}
	_, err := fmt.Sscan(string(text), values...)
	return err == nil
}
