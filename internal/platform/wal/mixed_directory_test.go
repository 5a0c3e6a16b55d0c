package wal

import (
	"cmp"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
)

// writeEmptySegments returns a directory with one segment for each of headers, in files whose names have that order.
func writeEmptySegments(t *testing.T, headers ...segmentHeader) Options {
	options, _ := newOptions(vfs.NewMemory(4 * MinLimitBytes))
	for index, header := range headers {
		header.Owner, header.FileBytes = cmp.Or(header.Owner, options.Owner), minSegmentBytes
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
		{Version: directoryIDFormatVersion - 1, Sequence: 1, Disk: 2 << 32},
	} {
		for _, headers := range [][]segmentHeader{{initialized, backup}, {backup, initialized}} {
			_, err := Open(writeEmptySegments(t, headers...))
			require.ErrorContains(t, err, "two data directories")
		}
	}
}

func TestDiskIDsThatCorruptionHasReplacedAreAccepted(t *testing.T) {
	_, err := Open(writeEmptySegments(t,
		segmentHeader{Version: directoryIDFormatVersion - 1, Sequence: 1, Disk: 1 << 32},
		segmentHeader{Version: directoryIDFormatVersion - 1, Sequence: 2, Disk: 2 << 32}, // An earlier release kept no bit.
		segmentHeader{Version: formatVersion, Sequence: 3, Disk: 2 << 32},
		segmentHeader{Version: formatVersion, Sequence: 4, Disk: 2<<32 + 1},
	))
	require.NoError(t, err)
}

// writeEarlierDirectory returns a store with a vote and about segmentCount segments, and its files in disk format 2.
func writeEarlierDirectory(t *testing.T, segmentCount int) (*harness, map[string][]byte) {
	store := openHarness(t, vfs.NewMemory(4*MinLimitBytes))
	store.Put(voteStream, 0, fmt.Append(nil, "vote of disk ", store.Disk()))
	for store.syncAll(); int(store.segments[len(store.segments)-1].header.Sequence) < segmentCount; store.syncAll() {
		store.Put(entryStream, 0, make([]byte, platform.MaxValueBytes))
	}
	files := map[string][]byte{}
	for _, file := range store.pool.listOpenFiles() {
		data := make([]byte, file.size)
		_, err := file.ReadAt(data, 0)
		require.NoError(t, err)
		if header, err := decodeSegmentHeader(data); err == nil {
			header.Version = directoryIDFormatVersion - 1
			header.appendTo(data[:0])
			files[file.path] = data
		}
	}
	return store, files
}

func TestMixOfTwoEarlierDirectoriesIsRefusedOrEqualsOneOfThem(t *testing.T) {
	t.Parallel()
	var allFiles []map[string][]byte
	contents := map[uint64]content{}
	for _, segmentCount := range []int{1, 1, 2, 3, 5, 9, 14} {
		store, files := writeEarlierDirectory(t, segmentCount)
		allFiles, contents[store.Disk()] = append(allFiles, files), store.readContent()
	}
	openedCount := 0
	for firstIndex, first := range allFiles {
		for secondIndex, second := range allFiles[:firstIndex] {
			options, world := newOptions(vfs.NewMemory(4 * MinLimitBytes))
			for _, files := range []map[string][]byte{first, second} {
				for path, data := range files {
					file, err := options.FS.Open(path)
					require.NoError(t, err)
					_, err = file.WriteAt(data, 0)
					require.NoError(t, err)
				}
			}
			store, err := Open(options)
			if err != nil {
				require.ErrorContains(t, err, "two data directories")
				continue
			}
			openedCount++
			assert.Equal(t, contents[store.Disk()], (&harness{Store: store, t: t, world: world}).readContent(), "%d and %d", firstIndex, secondIndex)
		}
	}
	require.Positive(t, openedCount, "the files of a much shorter log equal released segments")
}

func TestOlderSegmentOfAnotherNodeIsRefused(t *testing.T) {
	t.Parallel()
	_, err := Open(writeEmptySegments(t,
		segmentHeader{Version: directoryIDFormatVersion - 1, Sequence: 1, Disk: 1 << 32, Owner: 8},
		segmentHeader{Version: directoryIDFormatVersion - 1, Sequence: 2, Disk: 2 << 32},
	))
	require.ErrorContains(t, err, "two data directories")
}
