package cli

import (
	"fmt"
	"io"
	"os"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/task"
)

// reopenedFile opens its path for each read, so that pending messages need no descriptors.
type reopenedFile struct {
	path    string
	initial os.FileInfo
}

// ReadAt fails if the file has changed, because its earlier ranges may then belong to another content.
func (f reopenedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := os.Open(f.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	count, readError := file.ReadAt(buffer, offset)
	current, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if !os.SameFile(current, f.initial) || current.Size() != f.initial.Size() || !current.ModTime().Equal(f.initial.ModTime()) {
		return 0, fmt.Errorf("file %s has changed while it was being published; publish it again once it is complete", f.path)
	}
	return count, readError
}

// readFileMessage leaves the content of a large regular file on the disk.
func (p *publisher) readFileMessage(path string) (message client.Message, err error) {
	switch info, statError := os.Stat(path); {
	case path == "-" || statError != nil || !info.Mode().IsRegular() || info.Size() <= task.MaxInlineBytes:
		message.Payload, err = readFile(p.Context(), p.Command, path, task.MaxMessageBytes)
	case info.Size() > task.MaxMessageBytes:
		err = errcode.New(errcode.TooLarge, "file %s has %d bytes; the limit is %d bytes (%d MiB)", path, info.Size(), task.MaxMessageBytes, task.MaxMessageBytes>>20)
	default:
		message.Reader = io.NewSectionReader(reopenedFile{path, info}, 0, info.Size())
	}
	if err == nil {
		err = p.addMetadata(&message)
	}
	return message, err
}
