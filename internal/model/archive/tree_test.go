package archive

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/chunktree"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func unpackChunks(t *testing.T, tree *chunktree.Tree) (directory string, err error) {
	reader, err := chunktree.NewReader(tree.Root, tree.ReadChunk)
	require.NoError(t, err)
	require.NoError(t, CheckTreeRoot(reader.Root))
	directory = t.TempDir()
	return directory, UnpackTree(reader, directory)
}

// describeFiles maps each path to its content, link target or "directory".
func describeFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if path := filepath.Join(directory, name); entry.Type().IsRegular() {
			content, _ := os.ReadFile(path)
			files[name] = string(content)
		} else if files[name], _ = os.Readlink(path); entry.IsDir() {
			files[name] = "directory"
		}
		return err
	}))
	return files
}

func TestTreeRestoresADirectoryAndIsReadableAtAnyOffset(t *testing.T) {
	t.Parallel()
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	require.NoError(t, os.MkdirAll(directory+"/bin/empty", 0o700))
	require.NoError(t, os.Symlink("/usr/bin/python3", directory+"/bin/python3"))
	for index, size := range []int{0, 1, 511, 512, 513, 300_000, 0} {
		name := fmt.Sprint(strings.Repeat("ü", 20*index), index)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), bytes.Repeat([]byte{byte(index + 1)}, size), 0o600))
	}
	source, err := OpenSource(directory)
	require.NoError(t, err)
	require.False(t, source.IsFile)
	tree, err := source.BuildTree()
	require.NoError(t, err)
	unpacked, err := unpackChunks(t, tree)
	require.NoError(t, err)
	require.Equal(t, describeFiles(t, directory), describeFiles(t, unpacked))

	whole, err := io.ReadAll(io.NewSectionReader(source, 0, tree.SizeBytes))
	require.NoError(t, err)
	for range 300 {
		offset, part := random.IntN(8000), bytes.Repeat([]byte{0xff}, random.IntN(3000))
		_, err := source.ReadAt(part, int64(offset))
		require.NoError(t, err)
		require.Equal(t, whole[offset:][:len(part)], part, "offset %d", offset)
	}
}

func TestFileThatChangesItsSizeIsRefused(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "model")
	for _, size := range []int64{999, 1001} {
		require.NoError(t, os.WriteFile(path, make([]byte, 1000), 0o600))
		source, err := OpenSource(path)
		require.NoError(t, err)
		require.True(t, source.IsFile)
		require.NoError(t, os.Truncate(path, size))
		_, err = source.BuildTree()
		require.ErrorContains(t, err, "changed while it was read")
	}
}

func TestSourceAcceptsExactlyTheLimit(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "model")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, MaxContentBytes))
	_, err := OpenSource(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, MaxContentBytes+1))
	_, err = OpenSource(path)
	require.Equal(t, errcode.TooLarge, errcode.Of(err))
}

func TestUnpackTreeRefusesUnsafeEntriesAndUndeclaredBytes(t *testing.T) {
	t.Parallel()
	newLink := func(name, target string) *tar.Header {
		return &tar.Header{Name: name, Typeflag: tar.TypeSymlink, Linkname: target}
	}
	for expected, headers := range map[string][]*tar.Header{
		"is outside":                {{Name: "../outside"}},
		`link to "/etc/passwd"`:     {newLink("link", "/usr/../etc/passwd")},
		"does not follow":           {newLink("link", "/usr/lib"), {Name: "link/file"}},
		"exceeds the limit of 1 Mi": {{Name: "large", Size: 2 << 20}},
	} {
		var stream bytes.Buffer
		for _, header := range headers {
			require.NoError(t, tar.NewWriter(&stream).WriteHeader(header))
		}
		tree, err := chunktree.Build(bytes.NewReader(stream.Bytes()), int64(stream.Len()), &furrowv1.ArchiveAttributes{UnpackedBytes: 1 << 20})
		require.NoError(t, err)
		_, err = unpackChunks(t, tree)
		require.ErrorContains(t, err, expected)
	}
}

func TestLinkThatCleaningWouldRedirectIsRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(directory+"/second/bin", 0o700))
	require.NoError(t, os.WriteFile(directory+"/model", []byte("first"), 0o600))
	require.NoError(t, os.WriteFile(directory+"/second/model", []byte("second"), 0o600))
	require.NoError(t, os.Symlink("second/bin/", directory+"/current"))
	require.NoError(t, os.Symlink("./second/bin/../model", directory+"/direct"))
	require.NoError(t, os.Symlink("./missing", directory+"/dangling"))
	_, err := OpenSource(directory)
	require.NoError(t, err)

	require.NoError(t, os.Symlink("current/../model", directory+"/indirect"))
	_, err = OpenSource(directory)
	require.ErrorContains(t, err, `"indirect" is a symbolic link to "current/../model"`)
	_, err = Pack(directory)
	require.ErrorContains(t, err, `".." follows another symbolic link`)
}
