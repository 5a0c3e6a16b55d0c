package chunktree

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/restic/chunker"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Other values give valid trees too, but those share no chunk with earlier ones.
const (
	// polynomial is irreducible, as a Rabin fingerprint requires.
	polynomial = chunker.Pol(0x3DA3358B4DC173)
	// A chunk has 62 KiB on average.
	minChunkBytes = 32 << 10
	boundaryBits  = 15
	// A page has about 128 references. With the minimum, one root covers 7 GiB of even the smallest chunks.
	minPageLength       = 80
	maxPageLength       = 1024
	pageBoundaryDivisor = 48
	// Each sampleInterval-th chunk is compressed, to estimate the size of all. So are the first sampleInterval.
	sampleInterval = 16
)

// ErrChanged means that a stream differs from what Build has read.
var ErrChanged = errors.New("the content has changed since it was hashed")

// Tree supplies the chunks of a stream. It holds only the root and the pages, and is safe for concurrent use.
type Tree struct {
	Root      Hash
	SizeBytes int64
	// StoredBytes estimates the size of all distinct chunks after EncodeChunk.
	StoredBytes int64

	source      io.ReaderAt
	indexChunks map[Hash][]byte
	extents     map[Hash]extent
}

type extent struct{ offset, sizeBytes int64 }

// builder holds the parts of a Tree that are not complete yet.
type builder struct {
	*Tree
	root furrowv1.ChunkTreeRoot
	page furrowv1.ChunkPage
	// unsampledBytes is the size of the distinct chunks that StoredBytes does not cover yet.
	unsampledBytes int64
	// compressionRatio is that of the last sample.
	compressionRatio float64
}

// Build reads source once, to its end. attributes may be nil.
func Build(source io.ReaderAt, sizeBytes int64, attributes *furrowv1.ArchiveAttributes) (*Tree, error) {
	b := &builder{Tree: &Tree{source: source, indexChunks: map[Hash][]byte{}, extents: map[Hash]extent{}}}
	splitter := chunker.New(io.NewSectionReader(source, 0, sizeBytes), polynomial,
		chunker.WithBoundaries(minChunkBytes, MaxChunkBytes), chunker.WithAverageBits(boundaryBits))
	for buffer := make([]byte, MaxChunkBytes); ; {
		chunk, err := splitter.Next(buffer)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		b.addChunk(chunk.Data)
	}
	b.finishPage()
	b.root.SizeBytes, b.root.Archive = b.SizeBytes, attributes
	if size := b.root.SizeVT(); size > MaxChunkBytes {
		return nil, fmt.Errorf("the root of a stream of %d bytes would have %d bytes; the limit is %d", sizeBytes, size, MaxChunkBytes)
	}
	b.Root = Hash(b.addIndexChunk(&b.root).Hash)
	b.StoredBytes += int64(float64(b.unsampledBytes) * b.compressionRatio)
	return b.Tree, nil
}

func (b *builder) addChunk(content []byte) {
	hash := Hash(sha256.Sum256(content))
	if _, isDuplicate := b.extents[hash]; !isDuplicate {
		b.extents[hash] = extent{offset: b.SizeBytes, sizeBytes: int64(len(content))}
		if b.unsampledBytes += int64(len(content)); len(b.extents) <= sampleInterval || len(b.extents)%sampleInterval == 0 {
			b.compressionRatio = float64(len(EncodeChunk(content))) / float64(len(content))
			b.StoredBytes, b.unsampledBytes = b.StoredBytes+int64(float64(b.unsampledBytes)*b.compressionRatio), 0
		}
	}
	b.SizeBytes += int64(len(content))
	b.page.Chunks = append(b.page.Chunks, &furrowv1.ChunkReference{Hash: hash[:], SizeBytes: uint32(len(content))})
	if length := len(b.page.Chunks); length == maxPageLength || length >= minPageLength && hash[len(hash)-1]%pageBoundaryDivisor == 0 {
		b.finishPage()
	}
}

func (b *builder) finishPage() {
	if len(b.page.Chunks) > 0 {
		b.root.Pages = append(b.root.Pages, b.addIndexChunk(&b.page))
		b.page.Chunks = nil
	}
}

func (b *builder) addIndexChunk(message interface{ MarshalVT() ([]byte, error) }) *furrowv1.ChunkReference {
	content, _ := message.MarshalVT() // Generated proto3 encoders have no failure case.
	hash := Hash(sha256.Sum256(content))
	if b.indexChunks[hash] == nil {
		b.indexChunks[hash], b.StoredBytes = content, b.StoredBytes+int64(len(EncodeChunk(content)))
	}
	return &furrowv1.ChunkReference{Hash: hash[:], SizeBytes: uint32(len(content))}
}

// ReadChunk returns the content of any chunk of the tree. It reads the source again, and fails with ErrChanged if that differs.
func (t *Tree) ReadChunk(hash Hash) ([]byte, error) {
	if content, found := t.indexChunks[hash]; found {
		return content, nil
	}
	location, found := t.extents[hash]
	if !found {
		return nil, fmt.Errorf("chunk %x is not part of %s", hash, t.Root.FormatID())
	}
	content := make([]byte, location.sizeBytes)
	if _, err := io.ReadFull(io.NewSectionReader(t.source, location.offset, location.sizeBytes), content); err != nil {
		return nil, err
	}
	if sha256.Sum256(content) != hash {
		return nil, ErrChanged
	}
	return content, nil
}
