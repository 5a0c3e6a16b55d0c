package nodeproc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/faultfs"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

func TestDaemonSeesClockSkewAndAFullDisk(t *testing.T) {
	const year = 366 * 24 * time.Hour
	directory := t.TempDir()
	disk, err := faultfs.New(faultfs.Config{DataDirectory: directory, RollbackDirectory: t.TempDir()})
	require.NoError(t, err)
	c := &child{disk: disk, radio: radio.New(1, radio.Conditions{})}
	defer c.radio.Close()
	c.meter = &usageMeter{radio: c.radio, disk: disk}
	system := c.buildDaemonConfig().System
	before := system.WallTime()

	require.NoError(t, c.applyConditions(Conditions{ClockOffset: year, Disk: faultfs.Conditions{IsFull: true}}))
	require.Greater(t, system.WallTime().Year(), before.Year())
	freeBytes, err := system.FS.FreeBytes(directory)
	require.NoError(t, err)
	require.Zero(t, freeBytes)
}
