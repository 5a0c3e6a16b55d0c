package archive

import (
	"archive/tar"
	"fmt"
	"hash/maphash"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"furrow.example/furrow/errcode"
)

const (
	blockBytes   = 4 << 10
	maxPathBytes = 1024
)

// systemDirectories may be the targets of a tree's absolute links, as the interpreter of a virtual environment is. Any
// other absolute link is probably to a file that only the author's machine has.
var systemDirectories = []string{"/bin/", "/lib/", "/lib64/", "/opt/", "/usr/"}

// rules is what differs between the two forms of an artifact.
type rules struct {
	maxUnpackedBytes  int64
	maxEntryCount     int
	allowsSystemLinks bool
}

var compressedRules = rules{maxUnpackedBytes: MaxUnpackedBytes, maxEntryCount: MaxEntryCount}

// entryChecker applies rules to the entries of one archive.
type entryChecker struct {
	rules
	// entryTypes is keyed by a hash of the name, which takes a tenth of the memory.
	entryTypes    map[uint64]byte
	seed          maphash.Seed
	unpackedBytes int64
}

func newEntryChecker(applied rules) *entryChecker {
	c := &entryChecker{rules: applied, entryTypes: map[uint64]byte{}, seed: maphash.MakeSeed(), unpackedBytes: blockBytes}
	c.entryTypes[c.hashName(".")] = tar.TypeDir
	return c
}

func (c *entryChecker) hashName(name string) uint64 { return maphash.String(c.seed, name) }

// admitEntry cleans the paths in header, and checks the entry against the previous ones.
//
// No entry lies below a symbolic link, and a clean link target has ".." only at its start. A link that is lexically
// inside the root therefore also resolves inside it or systemDirectories, through any chain of links.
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
	case c.entryTypes[c.hashName(header.Name)] != 0:
		violation = "is a duplicate"
	case c.entryTypes[c.hashName(parent)] != tar.TypeDir:
		violation = "does not follow a directory entry for its parent"
	case isLink && !c.allowsLink(parent, header.Linkname):
		violation = fmt.Sprintf("is a symbolic link to %q, which is outside the artifact; put a copy there, as `python3 -m venv --copies` does", header.Linkname)
	}
	if violation != "" {
		return errcode.New(errcode.InvalidArgument, "artifact entry %.200q %s", header.Name, violation)
	}
	if len(c.entryTypes) > c.maxEntryCount {
		return errcode.New(errcode.TooLarge, "artifact has more than the limit of %d files and directories", c.maxEntryCount)
	}
	c.entryTypes[c.hashName(header.Name)] = header.Typeflag
	c.unpackedBytes += (min(max(header.Size, 0), c.maxUnpackedBytes)/blockBytes + 1) * blockBytes
	if c.unpackedBytes > c.maxUnpackedBytes {
		return errcode.New(errcode.TooLarge, "artifact exceeds the limit of %d MiB unpacked at entry %.200q (%d bytes)",
			c.maxUnpackedBytes>>20, header.Name, header.Size)
	}
	return nil
}

func (c *entryChecker) allowsLink(parent, target string) bool {
	if !path.IsAbs(target) {
		return filepath.IsLocal(path.Join(parent, target))
	}
	return c.allowsSystemLinks && slices.ContainsFunc(systemDirectories, func(directory string) bool { return strings.HasPrefix(target, directory) })
}
