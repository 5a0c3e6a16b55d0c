package archive

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
)

func TestPackIsReproducibleAndUnpackRestoresContent(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("code/bin", 0o700))
	require.NoError(t, os.WriteFile("code/run", []byte("program"), 0o700))
	require.NoError(t, os.Symlink("../run", "code/bin/link"))
	first, err := Pack("code")
	require.NoError(t, err)

	require.NoError(t, os.Chtimes("code/run", time.Unix(1, 0), time.Unix(1, 0)))
	require.NoError(t, os.Chmod("code/run", 0o775))
	require.NoError(t, os.Mkdir("code/__pycache__", 0o700))
	require.NoError(t, os.Rename("code", "renamed"))
	second, err := Pack("renamed")
	require.NoError(t, err)
	require.Equal(t, first, second)
	summary, err := Validate(bytes.NewReader(first))
	require.NoError(t, err)
	require.Equal(t, Summary{Hash: fmt.Sprintf("%x", sha256.Sum256(first)), UnpackedBytes: 4 * blockBytes}, summary)

	singleFile, err := Pack("renamed/run")
	require.NoError(t, err)
	for name, packed := range map[string][]byte{"bin/link": first, "run": singleFile} {
		directory := t.TempDir()
		require.NoError(t, Unpack(bytes.NewReader(packed), directory))
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, "program", string(content))
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.NotZero(t, info.Mode()&0o100)
	}
}

// encodeHeaders returns an archive whose entries have no content.
func encodeHeaders(t *testing.T, headers ...tar.Header) *bytes.Buffer {
	var output bytes.Buffer
	compressor := gzip.NewWriter(&output)
	writer := tar.NewWriter(compressor)
	for _, header := range headers {
		require.NoError(t, writer.WriteHeader(&header))
	}
	require.NoError(t, compressor.Close())
	return &output
}

func TestUnpackRefusesUnsafeEntries(t *testing.T) {
	parent := t.TempDir()
	newLink := func(name, target string) tar.Header {
		return tar.Header{Name: name, Typeflag: tar.TypeSymlink, Linkname: target}
	}
	for name, headers := range map[string][]tar.Header{
		"relative path":      {{Name: "../outside"}},
		"absolute path":      {{Name: filepath.Join(parent, "outside")}},
		"relative link":      {newLink("link", "..")},
		"absolute link":      {newLink("link", parent)},
		"entry below a link": {newLink("link", "."), newLink("link/parent", "..")},
		"overwritten link":   {newLink("link", "file"), {Name: "link"}},
		"hard link":          {{Name: "link", Typeflag: tar.TypeLink, Linkname: "../outside"}},
		"named pipe":         {{Name: "pipe", Typeflag: tar.TypeFifo}},
	} {
		directory := filepath.Join(parent, "output")
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.Equal(t, errcode.InvalidArgument, errcode.Of(Unpack(encodeHeaders(t, headers...), directory)), name)
		require.NoError(t, os.RemoveAll(directory))
		entries, err := os.ReadDir(parent)
		require.NoError(t, err)
		require.Empty(t, entries, name)
	}
}

func TestValidateRefusesOversizedAndTruncatedArchives(t *testing.T) {
	_, err := Validate(encodeHeaders(t, tar.Header{Name: "large", Size: 1 << 62}))
	require.Equal(t, errcode.TooLarge, errcode.Of(err))

	emptyFiles := make([]tar.Header, MaxUnpackedBytes/blockBytes)
	for index := range emptyFiles {
		emptyFiles[index].Name = fmt.Sprint(index)
	}
	_, err = Validate(encodeHeaders(t, emptyFiles...))
	require.Equal(t, errcode.TooLarge, errcode.Of(err))

	valid := encodeHeaders(t, tar.Header{Name: "file"}).Bytes()
	for length := range valid {
		_, err = Validate(bytes.NewReader(valid[:length]))
		require.Equal(t, errcode.InvalidArgument, errcode.Of(err), "length %d", length)
	}
}
