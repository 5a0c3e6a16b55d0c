package sim

import (
	"cmp"
	"time"

	"furrow.example/furrow/internal/platform"
)

// maxProcessorWait bounds the time until a waiting message notices a change of Host.CPULimit.
const maxProcessorWait = 20 * time.Millisecond

// processor makes received messages wait while a process with a Host.MessageTime is busy. Like the transport, it passes
// on heartbeats and urgent messages first. Timers do not wait.
type processor struct {
	process *process
	// busyUntil is when the charged work ends, if the process keeps cpuLimit.
	busyUntil time.Duration
	cpuLimit  float64
	// An event that serves the queues is scheduled while either holds a message.
	urgent, regular []queuedMessage
	regularBytes    int
	urgentDelay     time.Duration
}

type queuedMessage struct {
	arrivalTime time.Duration
	size        int
	handle      func()
}

// chargeMessage accounts for one sent or received message.
func (p *processor) chargeMessage(size int) {
	p.charge(p.process.host.MessageTime + p.process.host.KibibyteTime*time.Duration(size)/1024)
}

func (p *processor) charge(cpuTime time.Duration) {
	host := p.process.host
	host.cpuTime += cpuTime
	p.updateLimit()
	p.busyUntil = max(p.busyUntil, host.world.now) + time.Duration(float64(cpuTime)/p.cpuLimit)
}

// updateLimit applies a changed Host.CPULimit to the work that has been charged and has not ended.
func (p *processor) updateLimit() {
	host := p.process.host
	if limit := cmp.Or(host.CPULimit, 1); limit != p.cpuLimit {
		p.busyUntil = host.world.now + time.Duration(float64(max(0, p.busyUntil-host.world.now))*p.cpuLimit/limit)
		p.cpuLimit = limit
	}
}

func (p *processor) hasMessages() bool { return len(p.urgent)+len(p.regular) > 0 }

func (p *processor) queueMessage(class platform.Class, size int, handle func()) {
	host := p.process.host
	if !p.hasMessages() {
		if host.MessageTime == 0 {
			p.urgentDelay = 0
			p.process.dispatchEvent(handle)
			return
		}
		p.scheduleNext()
	}
	if queued := (queuedMessage{arrivalTime: host.world.now, size: size, handle: handle}); class <= platform.ClassUrgent {
		p.urgent = append(p.urgent, queued)
	} else {
		p.regular = append(p.regular, queued)
		p.regularBytes += size
	}
}

func (p *processor) scheduleNext() {
	world := p.process.host.world
	if p.updateLimit(); p.busyUntil-world.now > maxProcessorWait {
		world.After(maxProcessorWait, p.scheduleNext)
	} else {
		world.After(max(0, p.busyUntil-world.now), p.handleNext)
	}
}

func (p *processor) handleNext() {
	var next queuedMessage
	if len(p.urgent) > 0 {
		next, p.urgent = p.urgent[0], p.urgent[1:]
		p.urgentDelay = platform.UpdateQueueDelay(p.urgentDelay, p.process.host.world.now-next.arrivalTime)
	} else {
		next, p.regular = p.regular[0], p.regular[1:]
		p.regularBytes -= next.size
	}
	p.chargeMessage(next.size)
	p.process.dispatchEvent(next.handle)
	if p.hasMessages() {
		p.scheduleNext()
	}
}
