//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes returns the defaults: only Linux can end a process with its parent.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
