package sandbox

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var mechanisms = map[Mechanism]struct {
	isSupported  func() bool
	startCommand func(*exec.Cmd, []string, ...string) error
}{
	MechanismNamespace: {supportsNamespaces, startInNamespace},
	MechanismLandlock:  {func() bool { return getLandlockVersion() > 0 }, startWithLandlock},
}

func supportsNamespaces() bool {
	isSupported, _ := namespaceProbe.checkSupport()
	return isSupported
}

// restoreDumpable undoes startWithLandlock, after which an unprivileged process cannot create a user namespace.
func restoreDumpable() { _ = unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0) }

func createNodeFiles(t testing.TB) (directory string, hiddenPaths []string) {
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"node.pem": {Data: []byte("private")}, "wal/segment": {Data: []byte("private")}, "work/model": {Data: []byte("weights")},
	}))
	hiddenPaths, err := resolvePaths(directory+"/node.pem", directory+"/wal", directory+"/missing")
	require.NoError(t, err)
	return directory, hiddenPaths
}

func TestOnlyHiddenPathsAreInaccessible(t *testing.T) {
	for name, mechanism := range mechanisms {
		t.Run(string(name), func(t *testing.T) {
			t.Cleanup(restoreDumpable)
			if !mechanism.isSupported() {
				t.Skip("the kernel does not allow this mechanism")
			}
			directory, hiddenPaths := createNodeFiles(t)
			runScript := func(script string) (string, error) {
				var output strings.Builder
				command := exec.CommandContext(t.Context(), "sh", "-ec", script)
				command.Dir, command.Stdout, command.Stderr = filepath.Join(directory, "work"), &output, &output
				require.NoError(t, mechanism.startCommand(command, hiddenPaths))
				err := command.Wait()
				return output.String(), err
			}

			output, err := runScript("mkdir new; cp model new; mv new/model moved; head -c1 /dev/urandom >/dev/null; python3 -c 'import json'; cat moved")
			require.NoError(t, err, output)
			require.Equal(t, "weights", output)

			for _, script := range []string{
				"cat ../node.pem", "cat ../wal/segment", "ln -s ../node.pem symbolic; cat symbolic", "ln ../node.pem hard; cat hard",
				`cat "/proc/$PPID/root$PWD/../node.pem"`, "umount ../wal; cat ../wal/segment",
				"echo changed >../node.pem", "echo changed >../wal/segment", "rm -rf ../wal ../node.pem",
			} {
				output, _ := runScript(script)
				require.NotContains(t, output, "private", script)
				for _, file := range []string{"node.pem", "wal/segment"} {
					content, err := os.ReadFile(filepath.Join(directory, file))
					require.NoError(t, err, script)
					require.Equal(t, "private", string(content), script)
				}
			}
		})
	}
}

func TestReadOnlyDirectoryCannotBeChanged(t *testing.T) {
	for name, mechanism := range mechanisms {
		t.Run(string(name), func(t *testing.T) {
			t.Cleanup(restoreDumpable)
			if !mechanism.isSupported() {
				t.Skip("the kernel does not allow this mechanism")
			}
			directory, hiddenPaths := createNodeFiles(t)
			require.NoError(t, os.CopyFS(directory+"/tasks", fstest.MapFS{"python/module": {Data: []byte("code")}, "work/copy": {}}))
			command := exec.CommandContext(t.Context(), "sh", "-c",
				`cat ../python/module >new; python3 -c 'import os; os.replace(os.path.abspath("new"), "copy")'; `+
					"echo >../python/module; echo >$0/python/module; rm -r $0/python; mv $0/python old; mv $0 $0.old; true", directory+"/tasks")
			command.Dir = directory + "/tasks/work"
			require.NoError(t, mechanism.startCommand(command, hiddenPaths, directory+"/tasks/python"))
			require.NoError(t, command.Wait())
			for _, file := range []string{"python/module", "work/copy"} {
				content, err := os.ReadFile(filepath.Join(directory, "tasks", file))
				require.NoError(t, err)
				require.Equal(t, "code", string(content))
			}
		})
	}
}

func BenchmarkStart(b *testing.B) {
	_, hiddenPaths := createNodeFiles(b)
	measureStarts := func(name Mechanism, startCommand func(*exec.Cmd, []string, ...string) error) {
		b.Run(string(name), func(b *testing.B) {
			b.Cleanup(restoreDumpable)
			for b.Loop() {
				command := exec.CommandContext(b.Context(), "true")
				require.NoError(b, startCommand(command, hiddenPaths))
				require.NoError(b, command.Wait())
			}
		})
	}
	measureStarts(MechanismNone, func(command *exec.Cmd, _ []string, _ ...string) error { return command.Start() })
	for name, mechanism := range mechanisms {
		if mechanism.isSupported() {
			measureStarts(name, mechanism.startCommand)
		}
	}
}
