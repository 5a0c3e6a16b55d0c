// Package archive packs and unpacks artifacts: gzip-compressed tar files, named by the SHA-256 of their bytes.
package archive

import (
	"archive/tar"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"

	"furrow.example/furrow/errcode"
)

const (
	// MaxBytes bounds an archive.
	MaxBytes = 64 << 20
	// MaxUnpackedBytes bounds the disk space of an archive's entries, and thereby their count.
	MaxUnpackedBytes = 256 << 20

	blockBytes   = 4 << 10
	maxPathBytes = 1024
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
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	_, err = visitEntries(source, func(header *tar.Header, content io.Reader) error {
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
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Close())
	})
	return err
}

// normalizeMode keeps only whether the owner may execute the file.
func normalizeMode(mode os.FileMode) os.FileMode {
	if mode&0o100 != 0 {
		return 0o755
	}
	return 0o644
}

// visitEntries calls visit for each entry below the root, after it has passed an entryChecker.
func visitEntries(source io.Reader, visit func(*tar.Header, io.Reader) error) (Summary, error) {
	digest := sha256.New()
	decompressor, err := gzip.NewReader(io.TeeReader(source, digest))
	if err != nil {
		return Summary{}, err
	}
	// This limit covers what belongs to no entry: extended headers and trailing data.
	decompressed := &io.LimitedReader{R: decompressor, N: 2 * MaxUnpackedBytes}
	reader, checker := tar.NewReader(decompressed), newEntryChecker()
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return Summary{}, err
		}
		if header.Typeflag == tar.TypeXGlobalHeader || header.Typeflag == tar.TypeDir && path.Clean(header.Name) == "." {
			continue
		}
		if err := checker.admitEntry(header); err != nil {
			return Summary{}, err
		}
		if err := visit(header, reader); err != nil {
			return Summary{}, err
		}
	}
	if _, err := io.Copy(io.Discard, decompressed); err != nil {
		return Summary{}, err
	}
	if decompressed.N == 0 {
		return Summary{}, errcode.New(errcode.TooLarge, "artifact decompresses to more than %d MiB", 2*MaxUnpackedBytes>>20)
	}
	return Summary{Hash: hex.EncodeToString(digest.Sum(nil)), UnpackedBytes: checker.unpackedBytes}, nil
}

// entryChecker applies the rules for the entries of one archive.
type entryChecker struct {
	entryTypes    map[string]byte
	unpackedBytes int64
}

func newEntryChecker() *entryChecker {
	return &entryChecker{entryTypes: map[string]byte{".": tar.TypeDir}, unpackedBytes: blockBytes}
}

// admitEntry cleans the paths in header, and checks the entry against the previous ones.
//
// No entry lies below a symbolic link, and a clean link target has ".." only at its start. A link that is lexically
// inside the root therefore also resolves inside it, through any chain of links.
func (c *entryChecker) admitEntry(header *tar.Header) error {
	header.Name = path.Clean(header.Name)
	parent, isLink := path.Dir(header.Name), header.Typeflag == tar.TypeSymlink
	if isLink {
		header.Linkname = path.Clean(header.Linkname)
	}
	var violation string
	switch {
	case !filepath.IsLocal(header.Name):
		violation = "is outside the artifact"
	case max(len(header.Name), len(header.Linkname)) > maxPathBytes:
		violation = fmt.Sprintf("has a path of more than %d bytes", maxPathBytes)
	case header.Typeflag != tar.TypeReg && header.Typeflag != tar.TypeDir && !isLink:
		violation = "is not a regular file, directory or symbolic link"
	case c.entryTypes[header.Name] != 0:
		violation = "is a duplicate"
	case c.entryTypes[parent] != tar.TypeDir:
		violation = "does not follow a directory entry for its parent"
	case isLink && (path.IsAbs(header.Linkname) || !filepath.IsLocal(path.Join(parent, header.Linkname))):
		violation = fmt.Sprintf("is a symbolic link to %q, which is outside the artifact", header.Linkname)
	}
	if violation != "" {
		return errcode.New(errcode.InvalidArgument, "artifact entry %.200q %s", header.Name, violation)
	}
	c.entryTypes[header.Name] = header.Typeflag
	c.unpackedBytes += (min(max(header.Size, 0), MaxUnpackedBytes)/blockBytes + 1) * blockBytes
	if c.unpackedBytes > MaxUnpackedBytes {
		return errcode.New(errcode.TooLarge, "artifact exceeds the limit of %d MiB unpacked at entry %.200q (%d bytes)",
			MaxUnpackedBytes>>20, header.Name, header.Size)
	}
	return nil
}
