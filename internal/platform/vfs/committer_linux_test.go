package vfs

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"furrow.example/furrow/internal/platform/eventloop"
)

type commitResult struct {
	status FileStatus
	err    error
}

type committerHarness struct {
	Committer
	t        *testing.T
	loop     *eventloop.Loop
	stopLoop func()
}

func startCommitter(t *testing.T) *committerHarness {
	t.Parallel()
	loop, err := eventloop.Open(time.Now)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, loop.Close()) })
	committer, err := OS{}.OpenCommitter(loop)
	if err != nil {
		t.Skip("this system has no asynchronous fsync:", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		loop.Run(ctx)
		close(stopped)
	}()
	h := &committerHarness{Committer: committer, t: t, loop: loop, stopLoop: func() {
		cancel()
		<-stopped
	}}
	t.Cleanup(func() {
		if h.stopLoop(); h.Committer != nil {
			require.NoError(t, h.Close())
		}
	})
	return h
}

func (h *committerHarness) start(commit Commit) <-chan commitResult {
	result := make(chan commitResult, 2)
	require.NoError(h.t, h.loop.Call(h.t.Context(), func() {
		h.StartCommit(commit, func(status FileStatus, err error) { result <- commitResult{status, err} })
	}))
	return result
}

func (h *committerHarness) openFile(path string) File {
	file, err := OS{}.Open(path)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { file.Close() })
	return file
}

// openFullPipe returns a pipe of one page, to which a write blocks until the reader has read.
func (h *committerHarness) openFullPipe() (reader *os.File, writer File) {
	var descriptors [2]int
	require.NoError(h.t, unix.Pipe2(descriptors[:], unix.O_CLOEXEC))
	reader, writer = os.NewFile(uintptr(descriptors[0]), "reader"), osFile{os.NewFile(uintptr(descriptors[1]), "writer")}
	h.t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	capacity, err := unix.FcntlInt(uintptr(descriptors[1]), unix.F_SETPIPE_SZ, PageBytes)
	require.NoError(h.t, err)
	_, err = unix.Write(descriptors[1], make([]byte, capacity))
	require.NoError(h.t, err)
	return reader, writer
}

func TestCommitWritesAndDescribesThePath(t *testing.T) {
	h, path := startCommitter(t), filepath.Join(t.TempDir(), "file")
	file, expected := h.openFile(path), []byte{}
	for index := range 20 { // The queues wrap around.
		data := []byte{byte(index), 1, 2}
		result := <-h.start(Commit{File: file, Path: path, Data: data, Offset: int64(len(expected))})
		require.NoError(t, result.err)
		status, err := OS{}.Stat(path)
		require.NoError(t, err)
		require.Equal(t, status, result.status)
		expected = append(expected, data...)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, content)
}

func TestEachFailedRequestEndsItsCommitOnce(t *testing.T) {
	h, path := startCommitter(t), filepath.Join(t.TempDir(), "file")
	file := h.openFile(path)
	readOnly, err := os.Open(path)
	require.NoError(t, err)
	defer readOnly.Close()
	for _, failure := range []struct {
		commit    Commit
		operation string
		expected  error
	}{
		{Commit{File: osFile{readOnly}, Path: path}, "write", syscall.EBADF},
		{Commit{File: h.openFile(os.DevNull), Path: path}, "fdatasync", syscall.EINVAL},
		{Commit{File: file, Path: path + ".missing"}, "stat", fs.ErrNotExist},
	} {
		failure.commit.Data = []byte("data")
		err := (<-h.start(failure.commit)).err
		require.ErrorIs(t, err, failure.expected)
		require.ErrorContains(t, err, failure.operation+" ")
		require.NoError(t, (<-h.start(Commit{File: file, Path: path, Data: []byte("next")})).err)
	}
}

// The previous test checks this only on a kernel that skips the completion of a failed fsync like that of a successful one.
func TestCommitNeverSkipsTheCompletionOfItsSync(t *testing.T) {
	h, path := startCommitter(t), filepath.Join(t.TempDir(), "file")
	require.NoError(t, (<-h.start(Commit{File: h.openFile(path), Path: path, Data: []byte("data")})).err)
	require.Equal(t, []completion{{userData: syncIndex}, {userData: statIndex}}, h.Committer.(*ringCommitter).ring.completions[:2])
}

func TestStalledWriteDoesNotBlockTheLoop(t *testing.T) {
	h := startCommitter(t)
	reader, writer := h.openFullPipe()
	result := h.start(Commit{File: writer, Path: ".", Data: []byte("data")})

	expired := make(chan struct{})
	h.loop.Post(func() { h.loop.AfterFunc(20*time.Millisecond, func() { close(expired) }) })
	<-expired
	require.Empty(t, result)
	_, err := reader.Read(make([]byte, 1<<20))
	require.NoError(t, err)
	require.ErrorContains(t, (<-result).err, "fdatasync", "the write has ended, and a pipe cannot be synced")
}

func TestCloseWaitsForTheCommitInProgress(t *testing.T) {
	h := startCommitter(t)
	reader, writer := h.openFullPipe()
	result, closed, committer := h.start(Commit{File: writer, Path: ".", Data: []byte("data")}), make(chan error, 1), h.Committer
	h.stopLoop()
	h.Committer = nil
	go func() { closed <- committer.Close() }()

	require.Never(t, func() bool { return len(closed) > 0 }, 50*time.Millisecond, 10*time.Millisecond)
	_, err := reader.Read(make([]byte, 1<<20))
	require.NoError(t, err)
	require.NoError(t, <-closed)
	require.Empty(t, result)
}
