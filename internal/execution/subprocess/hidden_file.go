package subprocess

import (
	"context"
	"fmt"
	"os"
	"time"

	"furrow.example/furrow/internal/execution/executor"
)

const hiddenFileCheckInterval = time.Second

// hiddenFile identifies the file that a path had before a process started.
type hiddenFile struct {
	path string
	// info is nil if there was none.
	info os.FileInfo
}

// openHiddenFile keeps the file open until ctx ends, so that its replacement cannot have the same inode number.
func openHiddenFile(ctx context.Context, path string) hiddenFile {
	if file, err := os.Open(path); err == nil {
		context.AfterFunc(ctx, func() { _ = file.Close() })
	}
	info, _ := os.Stat(path)
	return hiddenFile{path: path, info: info}
}

func (f hiddenFile) checkUnchanged() error {
	if info, _ := os.Stat(f.path); info != nil && !os.SameFile(info, f.info) {
		return fmt.Errorf("%w: %s was replaced, and only a new process can hide it", executor.ErrEndedWhileIdle, f.path)
	}
	return nil
}

// killOnReplacement returns when target has exited.
func (f hiddenFile) killOnReplacement(target *process) {
	for {
		select {
		case <-target.exited:
			return
		case <-time.After(hiddenFileCheckInterval):
			if err := f.checkUnchanged(); err != nil {
				target.kill(err)
			}
		}
	}
}
