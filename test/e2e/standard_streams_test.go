package e2e

import (
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *cluster) startPipedConsumer(pipeline string, lineCount int, flags ...string) (*exec.Cmd, *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(c.t, err)
	return c.startConsumerWithReader(pipeline, lineCount, reader, writer, flags...), reader
}

// startConsumerWithReader publishes lineCount lines to a new pipeline. It returns a consumer whose first byte was read.
func (c *cluster) startConsumerWithReader(pipeline string, lineCount int, reader, writer *os.File, flags ...string) *exec.Cmd {
	c.submitCountingPipeline(pipeline)
	input, _ := formatLines(1, lineCount)
	c.runCommand(input, "publish", pipeline)
	c.waitUntil("all results exist", func() bool { return c.listTasks(pipeline)[2].OutputCount == lineCount })
	defer writer.Close()
	command := c.newCommand(c.t.Context(), append([]string{"consume", pipeline, "--consumer", "test"}, flags...)...)
	command.Stdout = writer
	c.startCommand(pipeline, command)
	c.t.Cleanup(func() { _ = reader.Close() })
	_, err := reader.Read(make([]byte, 1))
	require.NoError(c.t, err)
	return command
}

func (c *cluster) waitForExitCode(command *exec.Cmd) int {
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	c.waitUntil("the command has exited", func() bool { return len(exited) > 0 })
	return command.ProcessState.ExitCode()
}

func TestStandardStreamsAndFiles(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells the writer of a pipe how much is unread")
	}
	t.Parallel()
	shared := startCluster(t, 3)
	for name, test := range map[string]func(*cluster){
		"UnreadResultsAreNotAcknowledgedAtTheEnd": func(c *cluster) {
			command, _ := c.startPipedConsumer("unread", 10, "--timeout", "3s")
			require.Equal(c.t, 1, c.waitForExitCode(command))
			require.Contains(c.t, c.readFile("unread.log"), "10 results unread")
			c.requireResults("unread", 1, 10)
		},
		"ParentMayReadAfterTheExit": func(c *cluster) {
			c.submitCountingPipeline("late")
			c.runCommand("line-1\n", "publish", "late")
			reader, writer, err := os.Pipe()
			require.NoError(c.t, err)
			defer reader.Close()
			command := c.newCommand(c.t.Context(), "consume", "late", "--consumer", "test", "--count", "1")
			command.Stdout = writer
			c.waitForExitCode(c.startCommand("late", command))
			require.NoError(c.t, writer.Close())
			output, err := io.ReadAll(reader)
			require.NoError(c.t, err)
			require.Equal(c.t, "1 line-1\n", string(output))
		},
		"SignalEndsABlockedWrite": func(c *cluster) {
			command, _ := c.startPipedConsumer("blocked", 20_000, "--follow")
			require.NoError(c.t, command.Process.Signal(syscall.SIGTERM))
			require.Equal(c.t, 1, c.waitForExitCode(command))
			c.requireResults("blocked", 1, 20_000)
		},
		"ReaderMayCloseDuringAWrite": func(c *cluster) {
			command, reader := c.startPipedConsumer("closed", 20_000)
			_, firstLines := formatLines(1, 5)
			_, err := io.ReadFull(reader, make([]byte, len(firstLines)-1))
			require.NoError(c.t, err)
			require.NoError(c.t, reader.Close())
			require.Equal(c.t, 1, c.waitForExitCode(command))
			c.requireResults("closed", 6, 20_000)
		},
		"CursorFollowsASlowReader": func(c *cluster) {
			_, reader := c.startPipedConsumer("slow", 1000, "--follow", "--json")
			_, err := io.ReadFull(reader, make([]byte, 1000))
			require.NoError(c.t, err)
			c.waitUntil("the cursor has advanced", func() bool {
				listed := queryJSON[struct{ Consumers []map[string]any }](c, "consumer", "list", "slow").Consumers
				return len(listed) == 1 && listed[0]["unacknowledged_count"].(float64) < 1000
			})
		},
		"UnreadResultsInASocketAreNotAcknowledged": func(c *cluster) {
			for pipeline, lineCount := range map[string]int{"socket": 10, "full-socket": 40_000} {
				descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
				require.NoError(c.t, err)
				syscall.CloseOnExec(descriptors[0])
				reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
				command := c.startConsumerWithReader(pipeline, lineCount, reader, writer)
				require.NoError(c.t, reader.Close())
				require.NotZero(c.t, c.waitForExitCode(command))
				c.requireResults(pipeline, 1, lineCount)
			}
		},
		"ResultDoesNotContinueAnIncompleteLine": func(c *cluster) {
			c.submitCountingPipeline("appended")
			c.runCommand("line-1\n", "publish", "appended")
			c.writeFile("appended.log", "1 li")
			require.NoError(c.t, c.startProcess("appended", "consume", "appended", "--consumer", "test", "--count", "1").Wait())
			require.Contains(c.t, strings.Split(c.readFile("appended.log"), "\n"), "1 line-1")
		},
		"FilesKeepTheOrderOfTheCommandLine": func(c *cluster) {
			for name := range strings.FieldsSeq("a b c d e f") {
				c.writeFile(name, name)
			}
			c.submitCountingPipeline("files")
			c.runCommand("", strings.Fields("publish --file a files --file b c d --key north --file=e f")...)
			require.Equal(c.t, "1 a\n2 b\n3 c\n4 d\n5 e\n6 f\n", c.runCommand("", "consume", "files", "--consumer", "test", "--count", "6"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(&cluster{t: t, directory: shared.directory, nodes: shared.nodes})
		})
	}
}
