package faultfs

import (
	"time"

	"golang.org/x/sys/unix"
)

// waitForDevice stands for the time that a device needs for an fsync.
func (f *FS) waitForDevice(delay time.Duration) {
	if !f.config.WaitsInKernel {
		time.Sleep(delay)
		return
	}
	for deadline := time.Now().Add(delay); delay > 0; delay = time.Until(deadline) {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(delay)))) // A signal ends it early.
	}
}
