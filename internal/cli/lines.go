package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/task"
)

// maxLineBytes exceeds the limit of a message, so that most oversized lines are refused with their exact size.
const maxLineBytes = 2 * task.MaxInlineBytes

// lineFormat says how the publish command turns lines into messages.
type lineFormat struct {
	key          string
	keySeparator string
	// isBinary keeps byte order marks and carriage returns.
	isBinary bool
	metadataFlags
}

// readMessages passes the message of each line of input to handleMessage as soon as it arrives.
func (f lineFormat) readMessages(input io.Reader, handleMessage func(client.Message) error) error {
	split := scanBinaryLine
	if !f.isBinary {
		var err error
		if input, err = decodeText(input); err != nil {
			return err
		}
		split = scanTextLine
	}
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 256<<10), maxLineBytes)
	// A scanner also sets atEOF after a read error, which may have truncated the last line.
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) { return split(data, atEOF && scanner.Err() == nil) })
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if f.requiresSeparator() && f.isBlank(scanner.Bytes()) {
			continue
		}
		message, err := f.parseLine(bytes.Clone(scanner.Bytes()))
		if err == nil {
			err = f.addMetadata(&message)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if err := handleMessage(message); err != nil {
			return err
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return errcode.New(errcode.TooLarge, "line %d has %d bytes or more; a payload above %d bytes (16 MiB) needs --file",
			lineNumber, maxLineBytes, task.MaxInlineBytes)
	}
	return scanner.Err()
}

func (f lineFormat) requiresSeparator() bool { return f.keySeparator != "" && f.key == "" }

// isBlank is false for a line with a separator of white space, such as a tab: that is a message with an empty key.
func (f lineFormat) isBlank(line []byte) bool {
	return len(bytes.TrimSpace(line)) == 0 && !bytes.Contains(line, []byte(f.keySeparator))
}

func (f lineFormat) parseLine(line []byte) (client.Message, error) {
	if key, payload, found := bytes.Cut(line, []byte(f.keySeparator)); found && f.keySeparator != "" {
		return client.Message{Key: string(key), Payload: payload}, nil
	}
	if f.requiresSeparator() {
		return client.Message{}, errcode.New(errcode.InvalidArgument,
			"%.60q does not contain the --key-separator %q; correct either, or give such lines a --key", line, f.keySeparator)
	}
	return client.Message{Key: f.key, Payload: line}, nil
}

// decodeText converts input that starts with a UTF-16 byte order mark to UTF-8. The decoder waits for three bytes,
// which would delay a shorter first line of a live source, so other input bypasses it.
func decodeText(input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	switch first, err := buffered.Peek(1); {
	case errors.Is(err, io.EOF):
		return bytes.NewReader(nil), nil // A terminal reports its end only once.
	case err != nil || first[0] < 0xfe:
		return buffered, err
	default:
		return transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)), nil
	}
}

// scanTextLine drops a byte order mark from every line, because the input may be a concatenation of files.
func scanTextLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	text := bytes.TrimPrefix(data, []byte("\ufeff"))
	if advance, line, err = bufio.ScanLines(text, atEOF); advance > 0 {
		advance += len(data) - len(text)
	}
	if bytes.Contains(line, []byte("\r")) && data[advance-1] != '\n' {
		return 0, nil, errcode.New(errcode.InvalidArgument, "lines end with CR alone; convert them to LF or CRLF, or set --binary")
	}
	return advance, line, err
}

func scanBinaryLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if line, _, found := bytes.Cut(data, []byte("\n")); found || atEOF && len(data) > 0 {
		return min(len(line)+1, len(data)), line, nil
	}
	return 0, nil, nil
}
