package guard

import (
	"bufio"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// procWithoutChildren is /proc of a kernel without CONFIG_PROC_CHILDREN.
type procWithoutChildren struct{ fs.FS }

func (p procWithoutChildren) Open(name string) (fs.File, error) {
	if path.Base(name) == "children" {
		return nil, fs.ErrNotExist
	}
	return p.FS.Open(name)
}

func TestDescendantsAreFoundWithAndWithoutTheChildrenFiles(t *testing.T) {
	t.Parallel()
	// Each shell prints its id. The inner one has a name that imitates the following fields, and ends with standard input.
	const script = `echo $$; setsid sh -c 'printf "a) S 1 (b" >/proc/self/comm; echo $$; read line'; true`
	command := exec.CommandContext(t.Context(), "sh", "-c", `sh -c "$0"; true`, script)
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var expected []int
	for reader := bufio.NewReader(stdout); len(expected) < 2; {
		line, _ := reader.ReadString('\n')
		pid, err := strconv.Atoi(strings.TrimSpace(line))
		require.NoError(t, err)
		expected = append(expected, pid)
	}
	require.Equal(t, expected, listDescendants(command.Process.Pid))
	require.Equal(t, expected, findDescendants(procWithoutChildren{os.DirFS("/proc")}, command.Process.Pid))
	require.NoError(t, stdin.Close())
	require.NoError(t, command.Wait())
}
