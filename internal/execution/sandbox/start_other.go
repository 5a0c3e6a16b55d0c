//go:build !linux

package sandbox

import "os/exec"

// StartCommand starts command. Only Linux can hide files from it.
func StartCommand(command *exec.Cmd, _ []string, _ ...string) (Mechanism, error) {
	return MechanismNone, command.Start()
}
