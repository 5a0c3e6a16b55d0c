package artifactcache

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/archive"
)

func TestDirectoryIsVerifiedSharedAndRemovedAfterItsLastUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content, err := archive.Pack("cache.go")
		require.NoError(t, err)
		hash := fmt.Sprintf("%x", sha256.Sum256(content))
		var reservedBytes atomic.Int64
		cache, err := New(Config{
			Directory:   t.TempDir(),
			OpenArchive: func(context.Context, string) (io.Reader, error) { return bytes.NewReader(content), nil },
			ReserveBytes: func(byteCount int64) (func(), error) {
				reservedBytes.Add(byteCount)
				return func() { reservedBytes.Add(-byteCount) }, nil
			},
			Logger: slog.Default(),
		})
		require.NoError(t, err)
		firstContext, cancelFirst := context.WithCancel(t.Context())
		secondContext, cancelSecond := context.WithCancel(t.Context())

		_, err = cache.PrepareDirectory(firstContext, strings.Repeat("0", len(hash)))
		require.ErrorContains(t, err, "SHA-256 "+hash)
		directory, err := cache.PrepareDirectory(firstContext, hash)
		require.NoError(t, err)
		sharedDirectory, err := cache.PrepareDirectory(secondContext, hash)
		require.NoError(t, err)
		require.Equal(t, directory, sharedDirectory)

		cancelFirst()
		time.Sleep(2 * removalDelay)
		require.FileExists(t, filepath.Join(directory, "cache.go"))
		require.Positive(t, reservedBytes.Load())
		cancelSecond()
		time.Sleep(2 * removalDelay)
		require.NoDirExists(t, directory)
		require.Zero(t, reservedBytes.Load())
	})
}

func TestArtifactIsUnpackedAgainAfterADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content, err := archive.Pack("cache.go")
		require.NoError(t, err)
		var reservationCount atomic.Int64
		cache, err := New(Config{
			Directory:   t.TempDir(),
			OpenArchive: func(context.Context, string) (io.Reader, error) { return bytes.NewReader(content), nil },
			ReserveBytes: func(int64) (func(), error) {
				reservationCount.Add(1)
				return func() { reservationCount.Add(-1) }, nil
			},
			Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		for _, deletedPath := range []string{"cache.go", ".", "..", "cache.go"} {
			directory, err := cache.PrepareDirectory(ctx, fmt.Sprintf("%x", sha256.Sum256(content)))
			require.NoError(t, err)
			require.FileExists(t, filepath.Join(directory, "cache.go"))
			require.NoError(t, RemoveTaskFiles(filepath.Join(directory, deletedPath)))
		}
		cancel()
		time.Sleep(2 * removalDelay)
		require.Zero(t, reservationCount.Load())
		require.Empty(t, cache.entries)
	})
}
