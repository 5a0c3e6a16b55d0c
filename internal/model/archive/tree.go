package archive

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/chunktree"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// MaxContentBytes bounds the sum of the file sizes in a tree.
	MaxContentBytes int64 = 4 << 30
	// MaxEntryCount bounds the files, directories and links of an artifact.
	MaxEntryCount = 250_000
	// MaxTreeBytes bounds the disk space of a tree's entries, and the size of its tar archive.
	MaxTreeBytes = MaxContentBytes + (MaxEntryCount+1)*2*blockBytes

	tarBlockBytes = 512
)

// Source is a file or directory as an uncompressed tar archive. It holds the listing, and reads content from the files on
// demand. Like the result of Pack, it depends only on names, content, link targets and executable bits.
type Source struct {
	// IsFile means that the archive stands for its only entry.
	IsFile bool
	// ContentBytes is the sum of the file sizes.
	ContentBytes int64
	// UnpackedBytes is the disk space of the entries, in whole file system blocks.
	UnpackedBytes int64

	directory string
	entries   []sourceEntry
	sizeBytes int64
}

// sourceEntry occupies the archive from offset, and has its content at contentOffset.
type sourceEntry struct {
	header                *tar.Header
	offset, contentOffset int64
}

// OpenSource lists and checks path. It reads no content, so that an oversized artifact is refused quickly.
func OpenSource(path string) (*Source, error) {
	// The limit of the content is checked afterwards, so that the error can give the whole size.
	checker := newEntryChecker(rules{maxUnpackedBytes: math.MaxInt64 / 4, maxEntryCount: MaxEntryCount, allowsSystemLinks: true})
	directory, headers, err := listEntries(path, checker)
	if err != nil {
		return nil, err
	}
	s := &Source{IsFile: directory != path, directory: directory, UnpackedBytes: checker.unpackedBytes}
	for _, header := range headers {
		encoded, err := encodeHeader(header)
		if err != nil {
			return nil, fmt.Errorf("artifact entry %.200q: %w", header.Name, err)
		}
		entry := sourceEntry{header: header, offset: s.sizeBytes, contentOffset: s.sizeBytes + int64(len(encoded))}
		s.entries, s.ContentBytes = append(s.entries, entry), s.ContentBytes+header.Size
		s.sizeBytes = entry.contentOffset + (header.Size+tarBlockBytes-1)/tarBlockBytes*tarBlockBytes
	}
	s.sizeBytes += 2 * tarBlockBytes // The end of a tar archive.
	if s.ContentBytes > MaxContentBytes {
		largest := slices.MaxFunc(headers, func(a, b *tar.Header) int { return cmp.Compare(a.Size, b.Size) })
		return nil, errcode.New(errcode.TooLarge, "artifact has %d bytes (%s); the limit is %d bytes (%s); its largest file is %.200q", s.ContentBytes,
			humanize.IBytes(uint64(s.ContentBytes)), MaxContentBytes, humanize.IBytes(uint64(MaxContentBytes)), largest.Name)
	}
	return s, nil
}

func encodeHeader(header *tar.Header) ([]byte, error) {
	var encoded bytes.Buffer
	err := tar.NewWriter(&encoded).WriteHeader(header)
	return encoded.Bytes(), err
}

// ListEntries yields the name of each entry, after that of its parent, and whether it is a directory.
func (s *Source) ListEntries() iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		for _, entry := range s.entries {
			if !yield(entry.header.Name, entry.header.Typeflag == tar.TypeDir) {
				return
			}
		}
	}
}

// CheckNoCredentials is the function of that name for a Source.
func (s *Source) CheckNoCredentials() error {
	for _, entry := range s.entries {
		if err := checkEntryCredentials(entry.header, io.NewSectionReader(s, entry.contentOffset, entry.header.Size)); err != nil {
			return err
		}
	}
	return nil
}

// BuildTree reads all content once, and fails as CheckNoCredentials does.
func (s *Source) BuildTree() (tree *chunktree.Tree, err error) {
	var group errgroup.Group
	group.Go(s.CheckNoCredentials)
	tree, err = chunktree.Build(s, s.sizeBytes, &furrowv1.ArchiveAttributes{UnpackedBytes: s.UnpackedBytes, IsFile: s.IsFile})
	return tree, cmp.Or(group.Wait(), err)
}

// ReadAt implements io.ReaderAt.
func (s *Source) ReadAt(buffer []byte, offset int64) (count int, err error) {
	count = int(max(0, min(int64(len(buffer)), s.sizeBytes-offset)))
	clear(buffer[:count]) // The padding.
	end := offset + int64(count)
	firstIndex := max(0, sort.Search(len(s.entries), func(index int) bool { return s.entries[index].offset > offset })-1)
	for _, entry := range s.entries[firstIndex:] {
		if entry.offset >= end {
			break
		}
		if start := max(offset, entry.offset); start < entry.contentOffset {
			encoded, _ := encodeHeader(entry.header) // OpenSource has encoded it.
			copy(buffer[start-offset:count], encoded[start-entry.offset:])
		}
		if start, stop := max(offset, entry.contentOffset), min(end, entry.contentOffset+entry.header.Size); start < stop {
			if err := s.readFile(entry.header, buffer[start-offset:stop-offset], start-entry.contentOffset); err != nil {
				return 0, err
			}
		}
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (s *Source) readFile(header *tar.Header, buffer []byte, offset int64) error {
	file, err := os.Open(filepath.Join(s.directory, header.Name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if _, err = file.ReadAt(buffer, offset); info.Size() != header.Size || errors.Is(err, io.EOF) {
		return fmt.Errorf("file %s no longer has %d bytes; it was changed while it was read", file.Name(), header.Size)
	}
	return err
}

// CheckTreeRoot refuses a tree that is no artifact, or that exceeds the limits.
func CheckTreeRoot(root *chunktree.Root) error {
	if unpackedBytes := root.Archive.GetUnpackedBytes(); unpackedBytes <= 0 {
		return errcode.New(errcode.InvalidArgument, "the root of the artifact has no archive.unpacked_bytes")
	} else if size := max(unpackedBytes, root.SizeBytes); size > MaxTreeBytes {
		return errcode.New(errcode.TooLarge, "artifact takes %d bytes; the limit is %d", size, MaxTreeBytes)
	}
	return nil
}

// UnpackTree is Unpack for a tree that has passed CheckTreeRoot. It writes no more than its root declares.
func UnpackTree(source *chunktree.Reader, directory string) error {
	checker := newEntryChecker(rules{maxUnpackedBytes: source.Root.Archive.GetUnpackedBytes(), maxEntryCount: MaxEntryCount, allowsSystemLinks: true})
	return extractEntries(directory, func(extract entryVisitor) error {
		return visitTar(io.LimitReader(source, source.Root.SizeBytes), checker, extract)
	})
}
