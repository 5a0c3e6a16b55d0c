package chunktree

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawContent(seed byte, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

// buildChunks returns the encoded chunks that a reader of the tree needs, and checks that they yield content.
func buildChunks(t *testing.T, content []byte) (*Tree, map[Hash][]byte) {
	tree, err := Build(bytes.NewReader(content), int64(len(content)), nil)
	require.NoError(t, err)
	chunks := map[Hash][]byte{}
	reader, err := NewReader(tree.Root, func(hash Hash) ([]byte, error) {
		chunk, err := tree.ReadChunk(hash)
		require.NoError(t, err)
		chunks[hash] = EncodeChunk(chunk)
		return VerifyChunk(chunks[hash], hash)
	})
	require.NoError(t, err)
	restored, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, restored))
	return tree, chunks
}

func TestTreeRestoresItsStreamAndEstimatesItsSize(t *testing.T) {
	t.Parallel()
	text := []byte(strings.Repeat("a line of text\n", 100_000))
	for _, content := range [][]byte{nil, {1}, drawContent(1, MaxChunkBytes), make([]byte, 20<<20), slices.Concat(text, drawContent(2, 9<<20), text)} {
		tree, chunks := buildChunks(t, content)
		storedBytes := 0
		for _, encoded := range chunks {
			storedBytes += len(encoded)
		}
		require.InDelta(t, storedBytes, tree.StoredBytes, 10_000+float64(storedBytes)/5, "%d bytes", len(content))
	}
}

func TestLocalChangeReplacesFewChunks(t *testing.T) {
	t.Parallel()
	content, random := drawContent(3, 20<<20), rand.New(rand.NewPCG(3, 0))
	_, before := buildChunks(t, content)
	for range 5 {
		offset := random.IntN(len(content) - 1000)
		_, after := buildChunks(t, slices.Replace(slices.Clone(content), offset, offset+random.IntN(1000), drawContent(4, random.IntN(1000))...))
		newBytes := 0
		for hash, encoded := range after {
			if before[hash] == nil {
				newBytes += len(encoded)
			}
		}
		require.Less(t, newBytes, 4*MaxChunkBytes, "offset %d", offset)
	}
}

// A release that divides the same stream differently would send every stored artifact again.
func TestHashIsStable(t *testing.T) {
	t.Parallel()
	tree, _ := buildChunks(t, drawContent(5, 12<<20))
	require.Equal(t, "tree:f62bab5850ee85b5856b082e48b80dca265d001affc209f051a523dc3446db01", tree.Root.FormatID())
}

func TestChangedSourceIsDetected(t *testing.T) {
	t.Parallel()
	content := drawContent(6, 1000)
	tree, chunks := buildChunks(t, content)
	content[0]++
	changedCount := 0
	for hash := range chunks {
		if _, err := tree.ReadChunk(hash); err != nil {
			require.ErrorIs(t, err, ErrChanged)
			changedCount++
		}
	}
	require.Equal(t, 1, changedCount)
}

func TestMalformedChunksAndNamesAreRefused(t *testing.T) {
	t.Parallel()
	oversized := getCompressor().EncodeAll(make([]byte, MaxChunkBytes+1), []byte{encodingZstandard})
	for _, encoded := range [][]byte{nil, {2, 0}, {encodingZstandard, 1, 2, 3}, make([]byte, MaxChunkBytes+2), oversized} {
		_, _, err := DecodeChunk(encoded)
		require.Error(t, err, "%.8x", encoded)
	}
	_, err := ParsePage([]byte{0x0a, 0x02, 0x10, 0x01})
	require.ErrorContains(t, err, "hash of 0 bytes")

	id := Hash{0xab}.FormatID()
	require.True(t, IsID(id))
	for _, other := range []string{"", idPrefix, id[len(idPrefix):], id + "00", id[:len(id)-2], idPrefix + strings.ToUpper(id[len(idPrefix):])} {
		require.False(t, IsID(other), other)
	}
}
