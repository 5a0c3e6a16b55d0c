package nodeproc

import (
	"errors"
	"os"
	"runtime/pprof"
)

// profiler writes a CPU profile of the period in which it is enabled, and a heap profile at the end of that period.
// With an empty pathPrefix it does nothing.
type profiler struct {
	pathPrefix string
	cpuProfile *os.File
}

func (p *profiler) setEnabled(isEnabled bool) (err error) {
	if p.pathPrefix == "" || isEnabled == (p.cpuProfile != nil) {
		return nil
	}
	if isEnabled {
		if p.cpuProfile, err = os.Create(p.pathPrefix + ".cpu.pprof"); err != nil {
			return err
		}
		return pprof.StartCPUProfile(p.cpuProfile)
	}
	pprof.StopCPUProfile()
	closeErr := p.cpuProfile.Close()
	p.cpuProfile = nil
	heapProfile, err := os.Create(p.pathPrefix + ".heap.pprof")
	if err != nil {
		return err
	}
	return errors.Join(closeErr, pprof.WriteHeapProfile(heapProfile), heapProfile.Close())
}
