// Package archive packs and unpacks artifacts. An artifact is a tar archive in one of two forms: a chunk tree (tree.go), or one
// gzip-compressed file that is named by the SHA-256 of its bytes.
package archive

import (
	"archive/tar"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/chunktree"
)

const (
	// MaxBytes bounds a compressed archive.
	MaxBytes = 64 << 20
	// MaxUnpackedBytes bounds the disk space of its entries, and thereby their count.
	MaxUnpackedBytes = 256 << 20
)

// Summary describes a valid archive.
type Summary struct {
	// Hash is the SHA-256 of the archive, in hexadecimal.
	Hash string
	// UnpackedBytes is the disk space of the entries, in whole file system blocks.
	UnpackedBytes int64
}

// Validate checks that Unpack accepts the archive in source. It writes nothing.
func Validate(source io.Reader) (Summary, error) {
	summary, err := visitEntries(source, func(*tar.Header, io.Reader) error { return nil })
	if err != nil && errcode.Of(err) == "" {
		err = errcode.New(errcode.InvalidArgument, "artifact is not a valid tar.gz archive: %v", err)
	}
	return summary, err
}

// Unpack extracts the archive in source into an existing, empty directory. It never writes outside directory.
func Unpack(source io.Reader, directory string) error {
	return extractEntries(directory, func(extract entryVisitor) error {
		_, err := visitEntries(source, extract)
		return err
	})
}

type entryVisitor func(header *tar.Header, content io.Reader) error

// extractEntries creates in directory each entry that visitAll passes to its argument.
func extractEntries(directory string, visitAll func(entryVisitor) error) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	buffer := make([]byte, chunktree.MaxChunkBytes)
	return visitAll(func(header *tar.Header, content io.Reader) error {
		switch header.Typeflag {
		case tar.TypeDir:
			return root.Mkdir(header.Name, 0o755)
		case tar.TypeSymlink:
			return root.Symlink(header.Linkname, header.Name)
		}
		file, err := root.OpenFile(header.Name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, normalizeMode(header.FileInfo().Mode()))
		if err != nil {
			return err
		}
		_, err = io.CopyBuffer(struct{ io.Writer }{file}, content, buffer) // File.ReadFrom would allocate a buffer for each entry.
		return errors.Join(err, file.Close())
	})
}

// normalizeMode keeps only whether the owner may execute the file.
func normalizeMode(mode os.FileMode) os.FileMode {
	if mode&0o100 != 0 {
		return 0o755
	}
	return 0o644
}

// visitEntries is visitTar for a compressed archive.
func visitEntries(source io.Reader, visit entryVisitor) (Summary, error) {
	digest := sha256.New()
	decompressor, err := gzip.NewReader(io.TeeReader(source, digest))
	if err != nil {
		return Summary{}, err
	}
	// This limit covers what belongs to no entry: extended headers and trailing data.
	decompressed := &io.LimitedReader{R: decompressor, N: 2 * MaxUnpackedBytes}
	checker := newEntryChecker(compressedRules)
	if err := visitTar(decompressed, checker, visit); err != nil {
		return Summary{}, err
	}
	if _, err := io.Copy(io.Discard, decompressed); err != nil {
		return Summary{}, err
	}
	if decompressed.N == 0 {
		return Summary{}, errcode.New(errcode.TooLarge, "artifact decompresses to more than %d MiB", 2*MaxUnpackedBytes>>20)
	}
	return Summary{Hash: hex.EncodeToString(digest.Sum(nil)), UnpackedBytes: checker.unpackedBytes}, nil
}

// visitTar calls visit for each entry below the root, after it has passed checker.
func visitTar(source io.Reader, checker *entryChecker, visit entryVisitor) error {
	for reader := tar.NewReader(source); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if header.Typeflag == tar.TypeXGlobalHeader || header.Typeflag == tar.TypeDir && path.Clean(header.Name) == "." {
			continue
		}
		if err := checker.admitEntry(header); err != nil {
			return err
		}
		if err := visit(header, reader); err != nil {
			return err
		}
	}
}
