package sim

import (
	"cmp"
	"time"
)

// processor accounts for the CPU time of one process.
type processor struct {
	host *Host
	// busyUntil is when the charged work ends, if the process keeps cpuLimit.
	busyUntil time.Duration
	cpuLimit  float64
}

// chargeMessage accounts for one sent or received message.
func (p *processor) chargeMessage(size int) {
	p.charge(p.host.MessageTime + p.host.KibibyteTime*time.Duration(size)/1024)
}

func (p *processor) charge(cpuTime time.Duration) {
	if cpuTime > 0 {
		p.host.cpuTime += cpuTime
		backlog := p.measureBacklog()
		p.busyUntil = p.host.world.now + backlog + time.Duration(float64(cpuTime)/p.cpuLimit)
	}
}

// measureBacklog returns the time until the charged work ends. It applies a changed Host.CPULimit to that work.
func (p *processor) measureBacklog() time.Duration {
	now := p.host.world.now
	if limit := cmp.Or(p.host.CPULimit, 1); limit != p.cpuLimit {
		p.busyUntil = now + time.Duration(float64(max(0, p.busyUntil-now))*p.cpuLimit/limit)
		p.cpuLimit = limit
	}
	return max(0, p.busyUntil-now)
}
