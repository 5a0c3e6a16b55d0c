package cli

import (
	"io"
	"os"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/task"
)

// reopenedFile opens its path for each read, so that pending messages need no descriptors.
type reopenedFile string

func (path reopenedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := os.Open(string(path))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

// readFileMessage leaves the content of a large regular file on the disk. If that changes before it is stored, its checksum fails.
func (p *publisher) readFileMessage(path string) (message client.Message, err error) {
	switch info, statError := os.Stat(path); {
	case path == "-" || statError != nil || !info.Mode().IsRegular() || info.Size() <= task.MaxInlineBytes:
		message.Payload, err = readFile(p.Context(), p.Command, path, task.MaxMessageBytes)
	case info.Size() > task.MaxMessageBytes:
		err = errcode.New(errcode.TooLarge, "file %s has %d bytes; the limit is %d bytes (%d MiB)", path, info.Size(), task.MaxMessageBytes, task.MaxMessageBytes>>20)
	default:
		message.Reader = io.NewSectionReader(reopenedFile(path), 0, info.Size())
	}
	if err == nil {
		err = p.addMetadata(&message)
	}
	return message, err
}
