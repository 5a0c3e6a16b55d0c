//go:build !linux

package servers

import "syscall"

func newProcessAttributes(syscall.Signal) *syscall.SysProcAttr { return &syscall.SysProcAttr{} }
