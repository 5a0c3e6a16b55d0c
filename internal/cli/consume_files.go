package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/platform/vfs"
)

func formatResultFileName(result client.Result) string {
	if result.IsProvisional {
		// The id ends with the node's run and the position. Only the position sorts the results.
		prefix, position := path.Split(result.ID)
		spool, run := path.Split(path.Clean(prefix))
		return fmt.Sprintf("%s-%s%015s-%s", result.Stage, strings.ReplaceAll(spool, "/", "-"), position, run)
	}
	if result.Generation > 0 {
		return fmt.Sprintf("%s.g%d-%d-%012d", result.Stage, result.Generation, result.Partition, result.Sequence)
	}
	return fmt.Sprintf("%s-%d-%012d", result.Stage, result.Partition, result.Sequence)
}

// writeResultFile accepts a repeated result, but does not replace another one: the file may be its only copy.
func writeResultFile(path string, payload []byte) error {
	// Other commands may use the same directory. The lock is not needed once the result exists.
	lock := flock.New(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	defer os.Remove(lock.Path())
	if existing, err := os.ReadFile(path); err == nil && !bytes.Equal(existing, payload) {
		return errcode.New(errcode.AlreadyExists, "%s exists with other content; choose another --output-dir", path)
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return renameio.WriteFile(path, payload, 0o644)
}

// syncOutput makes the written results durable if they are in files, because their acknowledgement lets the cluster
// delete them.
func (p *resultPrinter) syncOutput() error {
	if p.outputDirectory != "" {
		if err := (vfs.OS{}).SyncDirectory(p.outputDirectory); err != nil {
			return err
		}
	}
	if file, isFile := p.rawOutput.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file.Sync()
		}
	}
	return nil
}

// endsWithIncompleteLine reports whether output is a readable file whose last line, as after a failed write, lacks its end.
func endsWithIncompleteLine(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	reader, err := os.Open(file.Name())
	if err != nil {
		return false
	}
	defer reader.Close()
	var last [1]byte
	_, err = reader.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}
