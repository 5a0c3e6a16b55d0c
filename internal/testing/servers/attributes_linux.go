package servers

import "syscall"

// newProcessAttributes ends a server with the test process, even after a panic.
func newProcessAttributes(stopSignal syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: stopSignal}
}
