package statefile_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/statefile"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// versionOneFile has two partitions: one with the entry k/n = v, and an empty one. Later releases must read it.
const versionOneFile = "furrow state 1\n" +
	"\x00\x00\x00\x05\x12\x01\x73\x20\x02\x49\x83\xc7\x1d\x00\x00\x00\x0d\x0a\x09\x0a\x01\x6b\x12\x01\x6e\x1a" +
	"\x01\x76\x28\x01\x62\xbf\x8f\x69\x00\x00\x00\x02\x28\x01\xa2\xbb\xa0\x23"

func readKeys(content []byte) (keys []string, err error) {
	reader, err := statefile.NewReader(bytes.NewReader(content))
	for err == nil {
		var page *furrowv1.StatePage
		if _, page, err = reader.ReadPage(); err == nil {
			for _, entry := range page.GetEntries() {
				keys = append(keys, string(entry.GetKey()))
			}
		}
	}
	return keys, err
}

func TestVersionOneIsWrittenAndRead(t *testing.T) {
	var file bytes.Buffer
	writer, err := statefile.NewWriter(&file, &furrowv1.StateFileHeader{Stage: "s", Parallelism: 2})
	require.NoError(t, err)
	require.NoError(t, writer.WritePage(&furrowv1.StatePage{Entries: []*furrowv1.StateEntry{{Key: []byte("k"), Name: []byte("n"), Value: []byte("v")}}, IsLast: true}))
	require.NoError(t, writer.WritePage(&furrowv1.StatePage{IsLast: true}))
	require.Equal(t, versionOneFile, file.String())
	keys, err := readKeys([]byte(versionOneFile))
	require.Equal(t, io.EOF, err)
	require.Equal(t, []string{"k"}, keys)
}

func TestEveryTruncationAndChangedByteIsRefused(t *testing.T) {
	content := []byte(versionOneFile)
	for index := range content {
		changed := slices.Clone(content)
		changed[index] ^= 2
		for _, damaged := range [][]byte{content[:index], changed, append(slices.Clone(content), content[index])} {
			_, err := readKeys(damaged)
			require.Equal(t, errcode.InvalidArgument, errcode.Of(err), "%q", damaged)
		}
	}
	_, err := readKeys([]byte("furrow state 2\n"))
	require.ErrorContains(t, err, "has version 2, but this release reads version 1")
}
