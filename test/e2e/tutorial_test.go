package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// tutorialTimeout allows for a build without a cache.
const tutorialTimeout = 10 * time.Minute

var codeBlockPattern = regexp.MustCompile("(?s)```(\\w+)\n(.*?)```")

func TestTutorialFromPackage(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	buildPackage(t, directory)
	followTutorial(t, directory, "Install from a package")
}

// commitWorkingTree returns a new bare repository, so that a test covers uncommitted changes.
func commitWorkingTree(t *testing.T) (repository string) {
	repository = t.TempDir()
	runProgram(t, repository, "git", "init", "--bare")
	for _, arguments := range [][]string{{"add", "--all"}, {"commit", "--message", "Working tree"}} {
		options := []string{"--git-dir", repository, "--work-tree", ".", "-c", "user.name=Test", "-c", "user.email=test@furrow.example"}
		runProgram(t, repositoryRoot, "git", append(options, arguments...)...)
	}
	return repository
}

func TestTutorialFromGitURL(t *testing.T) {
	t.Parallel()
	followTutorial(t, t.TempDir(), "Install from source", "FURROW_URL=file://"+commitWorkingTree(t))
}

// parseTutorial converts the code blocks of docs/tutorial.md to one script. A text block is the output of the block
// before it, and a block in another language is a file whose first line is a comment with its path.
func parseTutorial(t *testing.T, installHeading string) (script string, expectedOutputs []string) {
	page, err := os.ReadFile(filepath.Join(repositoryRoot, "docs/tutorial.md"))
	require.NoError(t, err)
	for section := range strings.SplitSeq(string(page), "\n## ") {
		if strings.HasPrefix(section, "Install") && !strings.HasPrefix(section, installHeading) {
			continue
		}
		for _, block := range codeBlockPattern.FindAllStringSubmatch(section, -1) {
			switch language, content := block[1], block[2]; language {
			case "sh":
				script += content
			case "text":
				expectedOutputs = append(expectedOutputs, content)
			default:
				path := strings.Fields(content)[1]
				script += fmt.Sprintf("mkdir -p %s\ncat >%s <<'END'\n%sEND\n", filepath.Dir(path), path, content)
			}
		}
	}
	require.NotEmpty(t, expectedOutputs)
	return script, expectedOutputs
}

func followTutorial(t *testing.T, directory, installHeading string, environment ...string) {
	photographs := listPhotographs(t)
	runProgram(t, directory, "cp", photographs[0], "north.png")
	runProgram(t, directory, "cp", photographs[2], "south.jpg")
	t.Cleanup((&cluster{t: t, directory: filepath.Join(directory, "cluster")}).printLogsOnFailure)
	script, expectedOutputs := parseTutorial(t, installHeading)

	ctx, cancel := context.WithTimeout(t.Context(), tutorialTimeout)
	defer cancel()
	const stopClusterAtExit = "trap 'for pid in $(jobs -pr); do kill $pid; done' EXIT\n"
	command := exec.CommandContext(ctx, "bash", "-euxo", "pipefail", "-c", stopClusterAtExit+script)
	command.Env = append(os.Environ(), environment...)
	var trace strings.Builder
	command.Dir, command.Stderr, command.SysProcAttr = directory, &trace, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	output, err := command.Output()
	require.NoError(t, err, "%s%s", output, &trace)
	require.Contains(t, string(output), strings.Join(expectedOutputs, ""))
}
