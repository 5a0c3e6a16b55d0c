package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyARefusedProbeSelectsAWeakerMechanism(t *testing.T) {
	original := namespaceProbe
	t.Cleanup(func() { namespaceProbe = original })
	t.Cleanup(restoreDumpable)
	runScript := func(script string) error { return exec.CommandContext(t.Context(), "sh", "-c", script).Run() }
	wrapErrno := func(errno syscall.Errno) error { return &os.PathError{Op: "fork/exec", Err: errno} }
	_, hiddenPaths := createNodeFiles(t)
	for probeError, isStartExpected := range map[error]bool{
		wrapErrno(syscall.EMFILE): false, wrapErrno(syscall.ENFILE): false, wrapErrno(syscall.ENOMEM): false, wrapErrno(syscall.EAGAIN): false,
		runScript("kill -KILL $$"): false, runScript("exit 2"): false, runScript(fmt.Sprint("exit ", launchFailureCode)): false,
		wrapErrno(syscall.EPERM): true, wrapErrno(syscall.EINVAL): true, runScript(fmt.Sprint("exit ", refusalCode)): true,
	} {
		namespaceProbe = &probe{runLauncher: func() error { return probeError }}
		command := exec.CommandContext(t.Context(), "true")
		mechanism, err := StartCommand(command, hiddenPaths)
		require.NotEqual(t, MechanismNamespace, mechanism)
		if isStartExpected {
			require.NoError(t, err, probeError)
			require.NoError(t, command.Wait())
		} else {
			require.ErrorIs(t, err, probeError)
			require.Nil(t, command.Process, probeError)
		}
	}
}
