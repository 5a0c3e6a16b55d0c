package statefile_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/statefile"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestReaderDividesAPageWithAWholeSnapshot(t *testing.T) {
	var file bytes.Buffer
	snapshot := bytes.Repeat([]byte("0123456789abcdefg"), 1<<20)
	writer, err := statefile.NewWriter(&file, &furrowv1.StateFileHeader{Parallelism: 1})
	require.NoError(t, err)
	require.NoError(t, writer.WritePage(&furrowv1.StatePage{SnapshotBytes: new(uint64(len(snapshot))), SnapshotData: snapshot, IsLast: true}))

	reader, err := statefile.NewReader(&file)
	require.NoError(t, err)
	var data []byte
	var announcedBytes uint64
	for page := new(furrowv1.StatePage); !page.GetIsLast(); {
		_, page, err = reader.ReadPage()
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.GetSnapshotData()), 1<<20)
		data, announcedBytes = append(data, page.GetSnapshotData()...), announcedBytes+page.GetSnapshotBytes()
	}
	require.True(t, bytes.Equal(snapshot, data))
	require.Equal(t, uint64(len(snapshot)), announcedBytes)
	_, _, err = reader.ReadPage()
	require.ErrorIs(t, err, io.EOF)
}
