package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// StartCommand starts command so that it and its descendants can neither read nor change the files and directories in
// hiddenPaths, nor change the directories in readOnlyPaths, nor inspect this process. It returns MechanismNone if it could not
// hide all of hiddenPaths because the kernel has no mechanism for that. After any other failure, command does not start.
// If a hidden file has another of hiddenPaths beside it, command can create no entry in their directory, and read no later one.
func StartCommand(command *exec.Cmd, hiddenPaths []string, readOnlyPaths ...string) (Mechanism, error) {
	readOnlyPaths, err := resolvePaths(readOnlyPaths...)
	if err != nil {
		return MechanismNone, err
	}
	paths, err := resolvePaths(hiddenPaths...)
	if err != nil {
		return MechanismNone, err
	}
	switch isSupported, err := namespaceProbe.checkSupport(); {
	case err != nil:
		return MechanismNone, err
	case isSupported:
		return MechanismNamespace, startInNamespace(command, paths, readOnlyPaths...)
	case getLandlockVersion() == 0:
		return MechanismNone, command.Start()
	}
	// Hiding a path in the temporary directory with Landlock would forbid all new temporary files.
	permanentPaths := slices.DeleteFunc(slices.Clone(paths), isTemporary)
	readOnlyPaths = slices.DeleteFunc(readOnlyPaths, isTemporary)
	if len(permanentPaths) < len(paths) {
		return MechanismNone, startWithLandlock(command, permanentPaths, readOnlyPaths...)
	}
	return MechanismLandlock, startWithLandlock(command, paths, readOnlyPaths...)
}

// resolvePaths returns the paths that exist, as absolute paths without symbolic links.
func resolvePaths(paths ...string) (resolved []string, err error) {
	for _, path := range paths {
		if path, err = filepath.Abs(path); err != nil {
			return nil, err
		}
		if path, err = filepath.EvalSymlinks(path); err == nil {
			resolved = append(resolved, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return resolved, nil
}

func isTemporary(path string) bool {
	directory, err := filepath.EvalSymlinks(os.TempDir())
	return err == nil && isBelow(path, directory)
}

func isBelow(path, directory string) bool {
	return strings.HasPrefix(path, strings.TrimSuffix(directory, "/")+"/")
}
