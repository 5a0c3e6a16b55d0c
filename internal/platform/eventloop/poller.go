package eventloop

import (
	"errors"
	"time"
)

// poller is where a loop waits. Only wake may be called from another goroutine.
type poller interface {
	// run calls work at once, and again after each wakeup, until it reports true. Wakeups may be spurious.
	run(work func() (isDone bool))
	wake()
	// setTimer replaces the time of the next wakeup. delay must be positive.
	setTimer(delay time.Duration)
	watchDescriptor(descriptor int, onReadable func()) error
	// handleDescriptors runs the handlers of the descriptors with new input. It never blocks.
	handleDescriptors()
	// setMasked stops or resumes the wakeups by descriptors. While they are masked, handleDescriptors runs all handlers.
	setMasked(isMasked bool)
	close() error
}

// channelPoller works on every system, and in virtual time.
type channelPoller struct {
	wakeup chan struct{}
	timer  *time.Timer
}

func newChannelPoller() *channelPoller { return &channelPoller{wakeup: make(chan struct{}, 1)} }

func (p *channelPoller) run(work func() bool) {
	p.timer = time.AfterFunc(maxWaitTime, p.wake)
	defer p.timer.Stop()
	for !work() {
		<-p.wakeup
	}
}

func (p *channelPoller) wake() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

func (p *channelPoller) setTimer(delay time.Duration) { p.timer.Reset(delay) }

func (*channelPoller) watchDescriptor(int, func()) error { return errors.ErrUnsupported }
func (*channelPoller) handleDescriptors()                {}
func (*channelPoller) setMasked(bool)                    {}
func (*channelPoller) close() error                      { return nil }
