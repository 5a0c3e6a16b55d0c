package connector

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

// directoryFixture has a node's files beside the watched directory.
type directoryFixture struct {
	*fixture
	root, camera string
}

func newDirectoryFixture(t *testing.T) *directoryFixture {
	f := &directoryFixture{fixture: newFixture(t), root: t.TempDir()}
	f.camera = filepath.Join(f.root, "drone7")
	f.config.PrivateDirectories, f.config.PrivateFile = []string{f.root + "/data"}, f.root+"/etc/node.pem"
	f.writeFiles("private", "../data/wal/1", "../etc/node.pem", "../etc/authority.pem", ".keep")
	return f
}

func (f *directoryFixture) startSource(settings string) {
	f.startBackend(`source: {directory: {path: "%s/{node}", settle_time: 20ms, %s}}`, f.root, settings)
}

func (f *directoryFixture) writeFiles(content string, names ...string) {
	for _, name := range names {
		require.NoError(f.t, os.MkdirAll(filepath.Dir(filepath.Join(f.camera, name)), 0o700))
		require.NoError(f.t, os.WriteFile(filepath.Join(f.camera, name), []byte(content), 0o600))
	}
}

// requireNoOutput polls for as many scans as any file needs.
func (f *directoryFixture) requireNoOutput() {
	f.t.Helper()
	source := f.backend.(*sourceBackend).source.(*directorySource)
	endCount := source.scanCount + 4
	_ = f.pollUntil(func(error) bool { return source.scanCount >= endCount })
	require.Empty(f.t, f.outputs)
}

func TestDirectorySourceTakesEachFileOnceAcrossRestarts(t *testing.T) {
	t.Parallel()
	f := newDirectoryFixture(t)
	for index, name := range []string{"b.jpg", "a.jpg", "-rf $(x) *\n'\".jpg", "é.jpg"} {
		f.writeFiles(fmt.Sprint(index), name)
		require.NoError(t, os.Chtimes(filepath.Join(f.camera, name), time.Time{}, time.Unix(int64(index+1), 0)))
	}
	f.writeFiles("ignored", ".partial.jpg", "a.tmp", "directory.jpg/c.jpg")
	require.NoError(t, syscall.Mkfifo(f.camera+"/pipe.jpg", 0o600))
	f.startSource(`pattern: "*.jpg"`)
	f.requireOutputs("b.jpg=0", "a.jpg=1", "-rf $(x) *\n'\".jpg=2", "é.jpg=3")
	f.runCallbacks()

	require.NoError(t, os.Rename(f.camera, f.camera+".unmounted"))
	f.requirePollError("directory source: open directory .*drone7.*no such file")
	require.NoError(t, os.Mkdir(f.camera, 0o700))
	f.requireNoOutput()
	require.NoError(t, syscall.Rename(f.camera+".unmounted", f.camera))
	f.startBackend("")
	f.writeFiles("0", "b.jpg")
	f.requireNoOutput()

	f.writeFiles("9", "a.jpg") // It keeps its size and its time.
	require.NoError(t, os.Chtimes(f.camera+"/a.jpg", time.Time{}, time.Unix(2, 0)))
	f.requireOutputs("a.jpg=9")
	f.startSource(`pattern: "*/*"`)
	f.requireOutputs("directory.jpg/c.jpg=ignored")
}

func TestDirectorySourceNegatesASetAsAShellDoes(t *testing.T) {
	t.Parallel()
	f := newDirectoryFixture(t)
	f.writeFiles("1", "_partial.jpg", "finished.jpg", "[!{]")
	f.startSource(`pattern: "[!_]*.jpg"`)
	f.requireOutputs("finished.jpg=1")
	f.startSource(`pattern: '\[!\{]'`)
	f.requireOutputs("[!{]=1")
}

func TestDirectorySourceWaitsForTheWriterOfAFile(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has leases, and file names that are not UTF-8")
	}
	f := newDirectoryFixture(t)
	file, err := os.Create(f.camera + "/\xff")
	require.NoError(t, err)
	fmt.Fprint(file, "first")
	f.startSource("")
	f.requireNoOutput()
	fmt.Fprint(file, " second")
	require.NoError(t, file.Close())
	f.requireOutputs("\xff=first second")

	f.startBackend("source: {directory: {path: %q, settle_time: 1h}}", f.camera)
	f.writeFiles("closed", "recent")
	f.requireNoOutput()
}

func TestDirectorySourceDeletesOnlyAcknowledgedContent(t *testing.T) {
	t.Parallel()
	f := newDirectoryFixture(t)
	f.writeFiles("", "huge")
	require.NoError(t, os.Truncate(f.camera+"/huge", task.MaxMessageBytes+1))
	f.writeFiles("1", "a", "b")
	f.startSource("delete: true")
	f.requireOutputs("a=1", "b=1")
	f.requireNoOutput()
	f.startBackend("")
	f.requireNoOutput()
	require.FileExists(t, f.camera+"/a")

	earlierTokens := f.tokens
	f.writeFiles("2", "b")
	f.requireOutputs("b=2")
	require.NoError(t, f.backend.RunCommitCallbacks(earlierTokens))
	f.requireNoOutput()
	require.NoFileExists(t, f.camera+"/a")
	require.FileExists(t, f.camera+"/b")

	f.runCallbacks()
	f.requireNoOutput()
	require.NoFileExists(t, f.camera+"/b")
	require.FileExists(t, f.camera+"/huge")
	require.Equal(t, []string{"huge=furrow.too_large:268435457"}, f.deadLetters)
	names, _ := f.entries.ListNames("")
	require.Equal(t, []string{"huge"}, names)
	f.writeFiles("1", "a")
	f.requireOutputs("a=1")
}

func TestDirectorySourceKeepsFilesWhoseOutputsMayBeDamaged(t *testing.T) {
	t.Parallel()
	f := newDirectoryFixture(t)
	f.writeFiles("1", "before")
	f.startSource("delete: true")
	f.requireOutputs("before=1")
	f.damageCount++
	f.runCallbacks()
	f.writeFiles("2", "after")
	f.requireOutputs("after=2")
	f.startBackend("")
	f.requireNoOutput()
	f.runCallbacks()
	f.requireNoOutput()
	require.FileExists(t, f.camera+"/before")
	require.NoFileExists(t, f.camera+"/after")
}

func TestDirectorySourceRefusesAFileAboveTheSpoolLimit(t *testing.T) {
	t.Parallel()
	f := newDirectoryFixture(t)
	f.spoolLimitBytes = 4
	f.writeFiles("12345", "large")
	f.writeFiles("1234", "small")
	f.startSource("delete: true")
	f.requireOutputs("small=1234")
	f.runCallbacks()
	f.requireNoOutput()
	require.Equal(t, []string{"large=furrow.too_large:5"}, f.deadLetters)

	f.spoolLimitBytes = 5
	require.NoError(t, os.Chtimes(f.camera+"/large", time.Time{}, time.Unix(1, 0)))
	f.requireOutputs("large=12345")
}

func TestDirectorySourceCannotReachTheFilesOfItsNode(t *testing.T) {
	t.Parallel()
	f := newDirectoryFixture(t)
	for name, target := range map[string]string{"data": "../data", "wal": "../data/wal", "etc": "../etc", "pem": "../etc/node.pem", "proc": "/proc/self"} {
		require.NoError(t, os.Symlink(target, filepath.Join(f.camera, name)))
	}
	paths := []string{"../data", "../data/wal", "../etc", "data", "wal", "etc"}
	if runtime.GOOS == "linux" {
		paths = append(paths, "proc")
	}
	for _, name := range paths {
		f.startBackend("source: {directory: {path: %q}}", filepath.Join(f.camera, name))
		f.requirePollError("belongs to the node")
	}
	for _, pattern := range []string{"*", "*/*", "*/*/*"} {
		f.startSource(fmt.Sprintf("pattern: %q", pattern))
		f.requireNoOutput()
		f.startBackend("source: {directory: {path: %q, pattern: %q, settle_time: 20ms}}", f.root, pattern)
		f.requireNoOutput()
	}

	for index, target := range []string{"data/wal/1", "etc/node.pem", "etc/authority.pem"} {
		require.NoError(t, os.Link(filepath.Join(f.root, target), fmt.Sprint(f.camera, "/link", index)))
	}
	f.writeFiles("frame", "original")
	require.NoError(t, os.Link(f.camera+"/original", f.root+"/backup"))
	f.startSource("delete: true")
	f.requireOutputs("original=frame")
	f.requirePollError(`file "link\d": it belongs to the node`)
	f.requireNoOutput()
}

func TestDirectorySourceForgetsTheOldestMissingFiles(t *testing.T) {
	t.Parallel()
	f := newDirectoryFixture(t)
	for index := range maxMissingFiles + 1 {
		f.entries.ApplyWrites("", executor.EntryWrite{Name: fmt.Sprint(index), Value: (&takenFile{modificationTime: int64(index)}).encode()})
	}
	f.writeFiles("1", "present")
	f.startSource("")
	f.requireOutputs("present=1")
	values, _ := f.entries.ReadValues([]executor.EntryID{{Name: "0"}, {Name: fmt.Sprint(2 * maxStepInputs)}})
	require.Nil(t, values[0])
	require.NotNil(t, values[1])
}
