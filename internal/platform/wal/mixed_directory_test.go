package wal

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

// writeEmptySegments returns a directory with one segment for each of headers, in files whose names have that order.
func writeEmptySegments(t *testing.T, headers ...segmentHeader) Options {
	options, _ := newOptions(vfs.NewMemory(4 * MinLimitBytes))
	for index, header := range headers {
		header.Owner, header.FileBytes = options.Owner, minSegmentBytes
		file, err := options.FS.Open(filepath.Join(testDirectory, filePrefix+string(rune('a'+index))))
		require.NoError(t, err)
		data := make([]byte, minSegmentBytes)
		header.appendTo(data[:0])
		_, err = file.WriteAt(data, 0)
		require.NoError(t, err)
	}
	return options
}

func TestSegmentsOfTwoDirectoriesAreRefused(t *testing.T) {
	initialized := segmentHeader{Version: formatVersion, Sequence: 1, Disk: 1 << 32}
	for _, backup := range []segmentHeader{
		{Version: formatVersion, Sequence: 1, Disk: 2 << 32},
		{Version: formatVersion, Sequence: 9, Disk: 2 << 32},
		{Version: formatVersion - 1, Sequence: 1, Disk: 2 << 32},
	} {
		for _, headers := range [][]segmentHeader{{initialized, backup}, {backup, initialized}} {
			_, err := Open(writeEmptySegments(t, headers...))
			require.ErrorContains(t, err, "two data directories")
		}
	}
}

func TestDiskIDsThatCorruptionHasReplacedAreAccepted(t *testing.T) {
	_, err := Open(writeEmptySegments(t,
		segmentHeader{Version: formatVersion - 1, Sequence: 1, Disk: 1 << 32},
		segmentHeader{Version: formatVersion - 1, Sequence: 2, Disk: 2 << 32}, // An earlier release kept no bit.
		segmentHeader{Version: formatVersion, Sequence: 3, Disk: 2 << 32},
		segmentHeader{Version: formatVersion, Sequence: 4, Disk: 2<<32 + 1},
	))
	require.NoError(t, err)
}
