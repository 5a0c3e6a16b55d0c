package artifactcache

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/archive"
	"furrow.example/furrow/internal/model/chunktree"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

type treeCache struct {
	*Cache
	t                *testing.T
	trees            map[chunktree.Hash]*chunktree.Tree
	reservationCount atomic.Int64
}

func newTreeCache(t *testing.T) *treeCache {
	c := &treeCache{t: t, trees: map[chunktree.Hash]*chunktree.Tree{}}
	var err error
	c.Cache, err = New(Config{
		Directory: t.TempDir(),
		OpenTree: func(_ context.Context, root chunktree.Hash) (*chunktree.Reader, error) {
			return chunktree.NewReader(root, c.trees[root].ReadChunk)
		},
		ReserveBytes: func(int64) (func(), error) {
			c.reservationCount.Add(1)
			return func() { c.reservationCount.Add(-1) }, nil
		},
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	return c
}

// addArtifact writes one file, and makes an artifact of path, which is that file or one of its directories.
func (c *treeCache) addArtifact(file, content, path, mount string) *furrowv1.ArtifactSpec {
	directory := c.t.TempDir()
	require.NoError(c.t, os.MkdirAll(filepath.Dir(filepath.Join(directory, file)), 0o700))
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, file), []byte(content), 0o600))
	return c.addPath(filepath.Join(directory, path), mount)
}

func (c *treeCache) addPath(path, mount string) *furrowv1.ArtifactSpec {
	source, err := archive.OpenSource(path)
	require.NoError(c.t, err)
	tree, err := source.BuildTree()
	require.NoError(c.t, err)
	c.trees[tree.Root] = tree
	return &furrowv1.ArtifactSpec{Hash: tree.Root.FormatID(), Mount: mount}
}

func requireContent(t *testing.T, expected, path string) os.FileInfo {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info
}

func TestUpdateSharesOnlyTheUnmodifiedFilesOfUnchangedArtifacts(t *testing.T) {
	t.Parallel()
	c := newTreeCache(t)
	artifacts := []*furrowv1.ArtifactSpec{
		c.addArtifact("lib/main.py", "first", ".", "."), c.addArtifact("plants.onnx", "weights", "plants.onnx", "lib/models/model.onnx"),
		c.addArtifact("labels", "names", "labels", "lib/"), c.addArtifact("bin/tool", "program", ".", "env"),
	}
	first, err := c.PrepareWorkingDirectory(t.Context(), "stage", artifacts)
	require.NoError(t, err)
	requireContent(t, "program", first+"/env/bin/tool")
	require.NoError(t, os.Chmod(first+"/lib/labels", 0o600))
	require.NoError(t, os.WriteFile(first+"/lib/labels", []byte("changed"), 0o600))

	artifacts[0] = c.addArtifact("lib/main.py", "second", ".", ".")
	second, err := c.PrepareWorkingDirectory(t.Context(), "stage", artifacts)
	require.NoError(t, err)
	requireContent(t, "first", first+"/lib/main.py")
	requireContent(t, "second", second+"/lib/main.py")
	requireContent(t, "names", second+"/lib/labels")
	require.True(t, os.SameFile(requireContent(t, "weights", first+"/lib/models/model.onnx"), requireContent(t, "weights", second+"/lib/models/model.onnx")))

	require.NoError(t, os.Remove(second+"/env/bin/tool"))
	third, err := c.PrepareWorkingDirectory(t.Context(), "stage", artifacts)
	require.NoError(t, err)
	requireContent(t, "program", third+"/env/bin/tool")
}

func TestCollidingMountsFailAndLeaveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, linked := newTreeCache(t), t.TempDir()
		require.NoError(t, os.Mkdir(linked+"/real", 0o700))
		require.NoError(t, os.Symlink("real", linked+"/link"))
		ctx, cancel := context.WithCancel(t.Context())
		for _, artifacts := range [][]*furrowv1.ArtifactSpec{
			{c.addArtifact("a/file", "1", ".", "."), c.addArtifact("file", "2", ".", "a")},
			{c.addArtifact("a/file", "1", ".", "."), c.addArtifact("file", "2", "file", "a")},
			{c.addPath(linked, "."), c.addArtifact("file", "2", "file", "link/")},
		} {
			_, err := c.PrepareWorkingDirectory(ctx, "stage", artifacts)
			require.ErrorContains(t, err, "collides with a file of an earlier artifact")
			require.Zero(t, c.reservationCount.Load())
		}
		_, err := c.PrepareWorkingDirectory(ctx, "stage", []*furrowv1.ArtifactSpec{c.addPath(linked, "code")})
		require.NoError(t, err)
		cancel()
		time.Sleep(2 * removalDelay)
		require.Zero(t, c.reservationCount.Load())
		entries, err := os.ReadDir(c.config.Directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}

func TestChangedFileIsUnpackedAgainAtTheNextStart(t *testing.T) {
	t.Parallel()
	c := newTreeCache(t)
	for mount, name := range map[string]string{".": "table", "data": "data/table"} {
		artifacts := []*furrowv1.ArtifactSpec{c.addArtifact("table", "values", ".", mount)}
		for _, change := range []func(path string) error{
			func(path string) error { return os.Truncate(path, 0) },
			func(path string) error { // The size stays, and the kernel's clock may not have advanced yet.
				return errors.Join(os.WriteFile(path, []byte("edited"), 0o600), os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)))
			},
			func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
			func(string) error { return nil },
		} {
			directory, err := c.PrepareWorkingDirectory(t.Context(), "stage", artifacts)
			require.NoError(t, err)
			requireContent(t, "values", filepath.Join(directory, name))
			require.NoError(t, os.Chmod(filepath.Join(directory, name), 0o600))
			require.NoError(t, change(filepath.Join(directory, name)))
		}
		directory, err := c.PrepareWorkingDirectory(t.Context(), "stage", artifacts)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "scratch"), nil, 0o600))
		shared, err := c.PrepareWorkingDirectory(t.Context(), "stage", artifacts)
		require.NoError(t, err)
		require.Equal(t, directory, shared, "a task may add files")
	}
}

func TestWriteOfOneStageDoesNotReachAStageWithOtherArtifacts(t *testing.T) {
	t.Parallel()
	c := newTreeCache(t)
	table, directories := c.addArtifact("table", "values", "table", "."), map[string]string{}
	for _, program := range []string{"reader", "writer"} {
		directory, err := c.PrepareWorkingDirectory(t.Context(), program, []*furrowv1.ArtifactSpec{c.addArtifact(program, program, ".", "."), table})
		require.NoError(t, err)
		directories[program] = directory
	}
	require.NoError(t, os.Chmod(directories["writer"]+"/table", 0o600)) // Root does not need this.
	require.NoError(t, os.WriteFile(directories["writer"]+"/table", []byte("changed"), 0o600))
	requireContent(t, "values", directories["reader"]+"/table")
}
