package cli

import (
	"bytes"
	"fmt"
	"os"

	"github.com/google/renameio/v2"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/platform/vfs"
)

func formatResultFileName(result client.Result) string {
	if result.Generation > 0 {
		return fmt.Sprintf("%s.g%d-%d-%012d", result.Stage, result.Generation, result.Partition, result.Sequence)
	}
	return fmt.Sprintf("%s-%d-%012d", result.Stage, result.Partition, result.Sequence)
}

// writeResultFile accepts a repeated result, but does not replace another one: the file may be its only copy.
func writeResultFile(path string, payload []byte) error {
	if existing, err := os.ReadFile(path); err == nil && !bytes.Equal(existing, payload) {
		return errcode.New(errcode.AlreadyExists, "%s exists with other content; choose another --output-dir", path)
	}
	return renameio.WriteFile(path, payload, 0o644)
}

// syncOutput makes the written results durable if they are in files, because their acknowledgement lets the cluster
// delete them.
func (p *resultPrinter) syncOutput() error {
	if p.outputDirectory != "" {
		return vfs.OS{}.SyncDirectory(p.outputDirectory)
	}
	if file, isFile := p.rawOutput.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file.Sync()
		}
	}
	return nil
}
