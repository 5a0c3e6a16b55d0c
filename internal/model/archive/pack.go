package archive

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"furrow.example/furrow/errcode"
)

// excludedNames change without a change of the code.
var excludedNames = map[string]bool{".git": true, "__pycache__": true}

// CheckSize refuses an archive of more than MaxBytes.
func CheckSize(byteCount int) error {
	if byteCount > MaxBytes {
		return errcode.New(errcode.TooLarge, "compressed artifact has %d bytes or more; the limit is %d bytes (%d MiB)",
			byteCount, MaxBytes, MaxBytes>>20)
	}
	return nil
}

// Pack returns the archive of a directory's content, or of one file. It depends only on names, content, link targets
// and executable bits, so unchanged code keeps its hash.
func Pack(path string) ([]byte, error) {
	directory, headers, err := listEntries(path, newEntryChecker(compressedRules))
	if err != nil {
		return nil, err
	}
	var output boundedBuffer
	compressor := gzip.NewWriter(&output)
	writer := tar.NewWriter(compressor)
	for _, header := range headers {
		if err := writeEntry(writer, directory, header); err != nil {
			return nil, err
		}
	}
	if err := writer.Close(); err != nil {
		return nil, err
	}
	if err := compressor.Close(); err != nil {
		return nil, err
	}
	return output.buffer.Bytes(), nil
}

// listEntries returns the checked entries in lexical order, and the directory to which their names are relative. It
// reads no content, so that an oversized artifact is refused quickly.
func listEntries(path string, checker *entryChecker) (directory string, headers []*tar.Header, err error) {
	addEntry := func(name string, info fs.FileInfo) (err error) {
		header := &tar.Header{Name: name, Mode: int64(normalizeMode(info.Mode()))}
		switch info.Mode().Type() {
		case 0:
			header.Typeflag, header.Size = tar.TypeReg, info.Size()
		case fs.ModeDir:
			header.Typeflag = tar.TypeDir
		case fs.ModeSymlink:
			header.Typeflag = tar.TypeSymlink
			if header.Linkname, err = readLink(path, name); err != nil {
				return err
			}
		}
		headers = append(headers, header)
		return checker.admitEntry(header)
	}

	info, err := os.Stat(path)
	if err != nil {
		return "", nil, err
	}
	if !info.IsDir() {
		err = addEntry(filepath.Base(path), info)
		return filepath.Dir(path), headers, err
	}
	err = fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case excludedNames[entry.Name()] && entry.IsDir():
			return fs.SkipDir
		case excludedNames[entry.Name()]:
			return nil
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return addEntry(name, info)
	})
	return path, headers, err
}

// readLink refuses a target that names another file after admitEntry has cleaned it, as "link/../file" can.
func readLink(directory, name string) (target string, err error) {
	path := filepath.Join(directory, name)
	if target, err = os.Readlink(path); err != nil {
		return "", err
	}
	cleanedPath := filepath.Clean(target)
	if cleanedPath == target {
		return target, nil
	} else if !filepath.IsAbs(target) {
		cleanedPath = filepath.Join(filepath.Dir(path), target)
	}
	original, originalErr := os.Stat(path)
	cleaned, _ := os.Stat(cleanedPath) // SameFile is false for nil.
	if originalErr == nil && !os.SameFile(original, cleaned) {
		return "", errcode.New(errcode.InvalidArgument,
			`artifact entry %.200q is a symbolic link to %.200q, in which ".." follows another symbolic link; link to the resolved path`, name, target)
	}
	return target, nil
}

func writeEntry(writer *tar.Writer, directory string, header *tar.Header) error {
	if err := writer.WriteHeader(header); err != nil || header.Typeflag != tar.TypeReg {
		return err
	}
	file, err := os.Open(filepath.Join(directory, header.Name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(writer, file)
	return err
}

// boundedBuffer fails as soon as it would exceed MaxBytes.
type boundedBuffer struct{ buffer bytes.Buffer }

func (b *boundedBuffer) Write(data []byte) (int, error) {
	if err := CheckSize(b.buffer.Len() + len(data)); err != nil {
		return 0, err
	}
	return b.buffer.Write(data)
}
