package devcluster

import "syscall"

// newProcessAttributes makes a node end with its parent, also if the parent is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
