package faultfs

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

type testDisk struct {
	*FS
	t      *testing.T
	synced []string
}

func newTestDisk(t *testing.T) *testDisk {
	disk := &testDisk{t: t}
	var err error
	disk.FS, err = New(Config{
		DataDirectory: t.TempDir(), RollbackDirectory: t.TempDir(),
		OnSynced: func(data []byte) { disk.synced = append(disk.synced, string(data)) },
	})
	require.NoError(t, err)
	return disk
}

func (d *testDisk) getPath(name string) string { return filepath.Join(d.config.DataDirectory, name) }

func (d *testDisk) write(name string, offset int64, data string) vfs.File {
	opened, err := d.Open(d.getPath(name))
	require.NoError(d.t, err)
	d.t.Cleanup(func() { opened.Close() })
	_, err = opened.WriteAt([]byte(data), offset)
	require.NoError(d.t, err)
	return opened
}

func (d *testDisk) readRealFiles() map[string]string {
	names, err := d.List(d.config.DataDirectory)
	require.NoError(d.t, err)
	contents := map[string]string{}
	for _, name := range names {
		content, err := os.ReadFile(d.getPath(name))
		require.NoError(d.t, err)
		contents[name] = string(content)
	}
	return contents
}

func TestWritesAreVisibleAtOnceAndDurableAfterTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTestDisk(t)
		require.NoError(t, disk.SetConditions(Conditions{SyncDelay: time.Second}))
		require.NoError(t, disk.write("a", 0, "synced").Sync())
		opened := disk.write("a", 4, "later")
		content := make([]byte, 7)
		_, err := opened.ReadAt(content, 2)
		require.NoError(t, err)
		require.Equal(t, "nclater", string(content))

		syncErr := make(chan error)
		go func() { syncErr <- opened.Sync() }()
		time.Sleep(time.Second - 1)
		require.Equal(t, "synced", disk.readRealFiles()["a"])
		disk.write("a", 0, "X") // This follows the call of Sync, so Sync does not cover it.
		require.NoError(t, <-syncErr)
		require.Equal(t, "synclater", disk.readRealFiles()["a"])
		require.Equal(t, []string{"synced", "later"}, disk.synced)
	})
}

func TestPowerLossDiscardsOrTearsUnsyncedWrites(t *testing.T) {
	const size = 8192
	outcomes := map[string]bool{}
	for seed := range uint64(12) {
		disk := newTestDisk(t)
		require.NoError(t, disk.write("a", 0, string(bytes.Repeat([]byte("s"), 2*size))).Sync())
		require.NoError(t, disk.SyncDirectory(disk.config.DataDirectory))
		disk.write("a", size, string(bytes.Repeat([]byte("u"), size)))
		require.NoError(t, disk.CutPower(rand.New(rand.NewPCG(seed, 0))))

		content := []byte(disk.readRealFiles()["a"])
		require.Equal(t, size, bytes.Count(content[:size], []byte("s")))
		if survivingBytes := bytes.Count(content, []byte("u")); survivingBytes == 0 {
			outcomes["discarded"] = true
		} else if survivingBytes < size {
			outcomes["torn"] = true
		}
	}
	require.Len(t, outcomes, 2)
}

func TestPowerLossCanEraseSyncedBytesOfAWrittenPage(t *testing.T) {
	const syncedBytes = vfs.PageBytes + 100
	survivingCounts := map[int]bool{}
	for seed := range uint64(20) {
		disk := newTestDisk(t)
		require.NoError(t, disk.write("a", 0, string(bytes.Repeat([]byte("s"), syncedBytes))).Sync())
		require.NoError(t, disk.SyncDirectory(disk.config.DataDirectory))
		disk.write("a", syncedBytes, "u")
		require.NoError(t, disk.CutPower(rand.New(rand.NewPCG(seed, 0))))
		survivingCounts[bytes.Count([]byte(disk.readRealFiles()["a"]), []byte("s"))] = true
	}
	require.Equal(t, map[int]bool{vfs.PageBytes: true, syncedBytes: true}, survivingCounts)
}

func TestProcessCrashKeepsUnsyncedWrites(t *testing.T) {
	disk := newTestDisk(t)
	disk.write("a", 0, "unsynced")
	require.NoError(t, disk.CrashProcess())
	require.Equal(t, "unsynced", disk.readRealFiles()["a"])
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	disk := newTestDisk(t)
	disk.write("a", 0, "1234")
	require.NoError(t, disk.SetConditions(Conditions{IsFull: true}))
	_, err := disk.write("a", 0, "5678").WriteAt([]byte("9"), 4)
	require.ErrorIs(t, err, syscall.ENOSPC)
	freeBytes, err := disk.FreeBytes(disk.config.DataDirectory)
	require.NoError(t, err)
	require.Zero(t, freeBytes)

	require.NoError(t, disk.Remove(disk.getPath("a")))
	usedBytes, peakBytes := disk.GetUsage()
	require.Equal(t, []int64{0, 4}, []int64{usedBytes, peakBytes})
}

func TestRollBackRestoresTheEarlierCopyAcrossARestart(t *testing.T) {
	disk := newTestDisk(t)
	require.NoError(t, disk.write("overwritten", 0, "old").Sync())
	require.NoError(t, disk.write("removed", 0, "old").Sync())
	expected := disk.readRealFiles()

	require.NoError(t, disk.SetConditions(Conditions{KeepsRollback: true}))
	require.NoError(t, disk.write("overwritten", 1, "longer").Sync())
	require.NoError(t, disk.write("removed", 0, "new").Sync())
	var err error
	disk.FS, err = New(disk.config)
	require.NoError(t, err)
	require.NoError(t, disk.SetConditions(Conditions{KeepsRollback: true}))
	require.NoError(t, disk.write("overwritten", 0, "again").Sync())
	require.NoError(t, disk.Remove(disk.getPath("removed")))
	require.NoError(t, disk.write("created", 0, "new").Sync())

	require.NoError(t, RollBack(disk.config.RollbackDirectory))
	require.Equal(t, expected, disk.readRealFiles())
}

func TestCorruptDamagesWrittenData(t *testing.T) {
	disk := newTestDisk(t)
	require.NoError(t, disk.write("a", 0, "written data"+string(make([]byte, 1<<16))).Sync())
	require.NoError(t, Corrupt(disk.config.DataDirectory, rand.New(rand.NewPCG(1, 1))))
	require.NotContains(t, disk.readRealFiles()["a"], "written data")
}

// interruptedFile closes syncStarted when Sync is called, and ends the calling goroutine there.
type interruptedFile struct {
	vfs.File
	syncStarted chan struct{}
}

func (f interruptedFile) Sync() error {
	close(f.syncStarted)
	runtime.Goexit()
	return nil
}

func TestWriteThatSurvivesAnInterruptedSyncIsReported(t *testing.T) {
	cutPower := func(disk *FS) error { return disk.CutPower(rand.New(rand.NewPCG(1, 0))) }
	for _, endProcess := range []func(*FS) error{cutPower, (*FS).CrashProcess} {
		disk := newTestDisk(t)
		opened, syncStarted := disk.write("a", 0, "data").(*file), make(chan struct{})
		require.NoError(t, disk.SyncDirectory(disk.config.DataDirectory))
		opened.backing = interruptedFile{opened.backing, syncStarted}
		go func() { _ = opened.Sync() }()
		<-syncStarted
		require.Empty(t, disk.synced)

		require.NoError(t, endProcess(disk.FS))
		require.Equal(t, "data", disk.readRealFiles()["a"])
		require.Equal(t, []string{"data"}, disk.synced)
	}
}
