package subprocess

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"furrow.example/furrow/internal/execution/artifactcache"
	"furrow.example/furrow/sdk/python"
)

// privatePrefixes match the node's configuration, and what systemd passes to the node alone.
var privatePrefixes = []string{"FURROW_", "CREDENTIALS_DIRECTORY=", "NOTIFY_SOCKET=", "LISTEN_FD", "LISTEN_PID=", "PWD="}

// buildEnvironment returns the variables of a task. Among those of one name, the last takes effect.
func buildEnvironment(inherited []string, pythonPath string) []string {
	environment := []string{"PYTHONUNBUFFERED=1"}
	for _, variable := range inherited {
		if path, found := strings.CutPrefix(variable, "PYTHONPATH="); found && path != "" {
			pythonPath += string(os.PathListSeparator) + path
		} else if !slices.ContainsFunc(privatePrefixes, func(prefix string) bool { return strings.HasPrefix(variable, prefix) }) {
			environment = append(environment, variable)
		}
	}
	// The same hash seed on every node makes the iteration order of sets of strings repeat in replay.
	return appendProtocolVariables(append(environment, "PYTHONHASHSEED=0", "PYTHONPATH="+pythonPath))
}

func appendProtocolVariables(environment []string) []string {
	return append(environment, socketVariable+"=3", versionVariable+"="+strconv.Itoa(protocolVersion))
}

// markInheritedDescriptors sets close-on-exec on what the node's parent passed to it. Go sets that flag only on the
// descriptors that it opens.
var markInheritedDescriptors = sync.OnceFunc(func() {
	entries, _ := os.ReadDir("/dev/fd")
	for _, entry := range entries {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil && descriptor > syscall.Stderr {
			syscall.CloseOnExec(descriptor)
		}
	}
})

// pythonInstaller writes the embedded Python package once per node process, so that it matches the node's version, and
// again if any of its files is missing or changed.
type pythonInstaller struct {
	directory string
	mutex     sync.Mutex
	// files is nil until the package is installed.
	files artifactcache.FileList
}

func (i *pythonInstaller) installPackage() (pythonPath string, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.files == nil || i.files.CheckUnchanged() != nil {
		i.files = nil
		if err := artifactcache.RemoveTaskFiles(i.directory); err != nil {
			return "", err
		}
		if err := os.CopyFS(i.directory, python.Files); err != nil {
			return "", err
		}
		files, err := artifactcache.ListFiles(i.directory)
		if err != nil {
			return "", err
		}
		i.files = files
	}
	return filepath.Abs(i.directory)
}
