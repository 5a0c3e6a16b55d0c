package nodeproc

import (
	"errors"
	"os"
	"runtime/pprof"
)

// Profiler writes a CPU profile of the period in which it is enabled, and a heap profile at the end of that period.
// With an empty PathPrefix it does nothing.
type Profiler struct {
	PathPrefix string
	cpuProfile *os.File
}

// SetEnabled starts or ends the period.
func (p *Profiler) SetEnabled(isEnabled bool) (err error) {
	if p.PathPrefix == "" || isEnabled == (p.cpuProfile != nil) {
		return nil
	}
	if isEnabled {
		if p.cpuProfile, err = os.Create(p.PathPrefix + ".cpu.pprof"); err != nil {
			return err
		}
		return pprof.StartCPUProfile(p.cpuProfile)
	}
	pprof.StopCPUProfile()
	closeErr := p.cpuProfile.Close()
	p.cpuProfile = nil
	heapProfile, err := os.Create(p.PathPrefix + ".heap.pprof")
	if err != nil {
		return err
	}
	return errors.Join(closeErr, pprof.WriteHeapProfile(heapProfile), heapProfile.Close())
}
