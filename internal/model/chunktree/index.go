package chunktree

import (
	"fmt"
	"io"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Reference names a chunk, and gives its uncompressed size.
type Reference struct {
	Hash      Hash
	SizeBytes int64
}

// Root is a decoded root chunk.
type Root struct {
	Pages     []Reference
	SizeBytes int64
	// Archive is nil unless the stream is an artifact.
	Archive *furrowv1.ArchiveAttributes
}

// ParseRoot decodes the content of a root chunk.
func ParseRoot(content []byte) (*Root, error) {
	var root furrowv1.ChunkTreeRoot
	if err := root.UnmarshalVT(content); err != nil {
		return nil, fmt.Errorf("root of a chunk tree: %w", err)
	}
	pages, err := decodeReferences(root.GetPages())
	return &Root{Pages: pages, SizeBytes: root.GetSizeBytes(), Archive: root.GetArchive()}, err
}

// ParsePage decodes the content of a page.
func ParsePage(content []byte) ([]Reference, error) {
	var page furrowv1.ChunkPage
	if err := page.UnmarshalVT(content); err != nil {
		return nil, fmt.Errorf("page of a chunk tree: %w", err)
	}
	return decodeReferences(page.GetChunks())
}

func decodeReferences(encoded []*furrowv1.ChunkReference) ([]Reference, error) {
	references := make([]Reference, len(encoded))
	for index, reference := range encoded {
		hash, isValid := ParseHash(reference.GetHash())
		if !isValid || reference.GetSizeBytes() == 0 || reference.GetSizeBytes() > MaxChunkBytes {
			return nil, fmt.Errorf("reference %d of a chunk tree has a hash of %d bytes and the size %d; expected %d bytes and 1 to %d",
				index, len(reference.GetHash()), reference.GetSizeBytes(), len(hash), MaxChunkBytes)
		}
		references[index] = Reference{Hash: hash, SizeBytes: int64(reference.GetSizeBytes())}
	}
	return references, nil
}

// Reader reads the stream of a tree. It holds the root, one page and one chunk.
type Reader struct {
	Root *Root

	readChunk     func(Hash) ([]byte, error)
	pages, chunks []Reference
	unread        []byte
}

// NewReader reads the root. readChunk returns the verified content of a chunk.
func NewReader(root Hash, readChunk func(Hash) ([]byte, error)) (*Reader, error) {
	content, err := readChunk(root)
	if err != nil {
		return nil, err
	}
	parsed, err := ParseRoot(content)
	if err != nil {
		return nil, err
	}
	return &Reader{Root: parsed, readChunk: readChunk, pages: parsed.Pages}, nil
}

func (r *Reader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		if err := r.loadNextChunk(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// loadNextChunk loads a page instead, after the last chunk of the previous one.
func (r *Reader) loadNextChunk() (err error) {
	if len(r.chunks) > 0 {
		if r.unread, err = r.readChunk(r.chunks[0].Hash); err == nil {
			r.chunks = r.chunks[1:]
		}
		return err
	}
	if len(r.pages) == 0 {
		return io.EOF
	}
	content, err := r.readChunk(r.pages[0].Hash)
	if err != nil {
		return err
	}
	if r.chunks, err = ParsePage(content); err == nil {
		r.pages = r.pages[1:]
	}
	return err
}
