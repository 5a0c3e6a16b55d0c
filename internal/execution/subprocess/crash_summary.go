package subprocess

import (
	"bytes"
	"fmt"
	"regexp"
)

const crashSummaryBytes = 8 << 10

// goCrashLine matches the cause of a Go crash, which precedes the stack trace.
var goCrashLine = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// crashSummary keeps the end of a process's stderr, to name the cause of its exit.
type crashSummary struct{ tail []byte }

func (s *crashSummary) Write(data []byte) (int, error) {
	s.tail = append(s.tail, data...)
	s.tail = s.tail[max(0, len(s.tail)-crashSummaryBytes):]
	return len(data), nil
}

func (s *crashSummary) formatSuffix() string {
	line := goCrashLine.Find(s.tail)
	if line == nil {
		text := bytes.TrimSpace(s.tail)
		line = text[bytes.LastIndexByte(text, '\n')+1:]
	}
	if len(line) == 0 {
		return ""
	}
	return fmt.Sprintf("; stderr: %.300s", line)
}
