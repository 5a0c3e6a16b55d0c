// Package redact replaces the values of secrets in text. It guards against accidents, such as a logged connection string,
// and not against code that means to reveal a value.
package redact

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"furrow.example/furrow/task"
)

// Placeholder replaces each occurrence of a value.
const Placeholder = "[secret]"

// minLineBytes keeps the short lines of a value, such as a brace, from being replaced everywhere.
const minLineBytes = 8

// Redactor is safe for concurrent use. A nil Redactor changes nothing.
type Redactor struct {
	// patterns is sorted by decreasing length.
	patterns    []string
	isFirstByte [256]bool
}

// New returns the Redactor of each value, of its lines, and of its quoted, URL and base64 forms. It is nil without secrets.
func New(secrets task.Secrets) *Redactor {
	var patterns []string
	for _, key := range secrets.ListKeys() {
		patterns = append(patterns, listForms(secrets.Get(key))...)
	}
	if patterns = slices.DeleteFunc(patterns, func(pattern string) bool { return pattern == "" }); len(patterns) == 0 {
		return nil
	}
	slices.SortFunc(patterns, func(a, b string) int { return cmp.Or(len(b)-len(a), strings.Compare(a, b)) })
	r := &Redactor{patterns: slices.Compact(patterns)}
	for _, pattern := range r.patterns {
		r.isFirstByte[pattern[0]] = true
	}
	return r
}

func listForms(value string) []string {
	forms := []string{base64.RawStdEncoding.EncodeToString([]byte(value))}
	value = strings.TrimSpace(value)
	jsonText, _ := json.Marshal(value) // Every string has an encoding.
	for _, quoted := range []string{string(jsonText), strconv.Quote(value), strconv.QuoteToASCII(value)} {
		unquoted := quoted[1 : len(quoted)-1]
		pythonForm := strings.ReplaceAll(unquoted, `\"`, `"`)
		forms = append(forms, unquoted, pythonForm, strings.ReplaceAll(pythonForm, `'`, `\'`))
	}
	query := url.QueryEscape(value)
	forms = append(forms, value, query, strings.ReplaceAll(query, "+", "%20"), url.PathEscape(value), url.User(value).String())
	if fields := strings.Fields(value); len(fields) == 2 && len(fields[1]) >= minLineBytes { // As in "Bearer TOKEN".
		forms = append(forms, fields[1])
	}
	for line := range strings.Lines(value) {
		if line = strings.TrimSpace(line); len(line) >= minLineBytes {
			forms = append(forms, line)
		}
	}
	return forms
}

// RedactText returns text without the values.
func (r *Redactor) RedactText(text string) string {
	if r == nil {
		return text
	}
	redacted, _ := r.redactPrefix([]byte(text), true)
	return string(redacted)
}

// redactPrefix returns the redaction of a prefix of text, and the rest. Unless isFinal, that starts where further text could complete a pattern.
func (r *Redactor) redactPrefix(text []byte, isFinal bool) (redacted, rest []byte) {
	// coveredCount bytes at the start of text belong to the last Placeholder. Another pattern may overlap them.
	coveredCount, start, startLength := 0, text, 0
	for ; len(text) > 0; text, coveredCount = text[1:], max(0, coveredCount-1) {
		if coveredCount == 0 {
			start, startLength = text, len(redacted)
		}
		length, isIncomplete := r.matchPattern(text)
		switch {
		case isIncomplete && !isFinal:
			return redacted[:startLength], start
		case coveredCount > 0:
		case length > 0:
			redacted = append(redacted, Placeholder...)
		default:
			redacted = append(redacted, text[0])
		}
		coveredCount = max(coveredCount, length)
	}
	return redacted, nil
}

// matchPattern returns the length of the longest pattern with which text starts, and whether a longer one starts with text.
func (r *Redactor) matchPattern(text []byte) (length int, isIncomplete bool) {
	if !r.isFirstByte[text[0]] {
		return 0, false
	}
	for _, pattern := range r.patterns {
		if count := min(len(pattern), len(text)); string(text[:count]) != pattern[:count] {
			continue
		} else if count == len(pattern) {
			return count, isIncomplete
		}
		isIncomplete = true
	}
	return 0, isIncomplete
}

// RedactError returns an error that wraps err, and whose text lacks the values.
func (r *Redactor) RedactError(err error) error {
	if r == nil || err == nil {
		return err
	}
	return &redactedError{text: r.RedactText(err.Error()), cause: err}
}

type redactedError struct {
	text  string
	cause error
}

func (e *redactedError) Error() string { return e.text }
func (e *redactedError) Unwrap() error { return e.cause }

// maxPendingBytes bounds what a Writer holds back during a run of overlapping values.
const maxPendingBytes = 1 << 20

// Writer redacts a stream, also where a value spans several writes.
type Writer struct {
	redactor    *Redactor
	destination io.Writer
	pending     []byte
}

// NewWriter returns a Writer that holds back only what may be the start of a value.
func (r *Redactor) NewWriter(destination io.Writer) *Writer {
	return &Writer{redactor: r, destination: destination}
}

func (w *Writer) Write(data []byte) (int, error) {
	if w.redactor == nil {
		return w.destination.Write(data)
	}
	redacted, rest := w.redactor.redactPrefix(append(w.pending, data...), len(w.pending) > maxPendingBytes)
	w.pending = bytes.Clone(rest)
	_, err := w.destination.Write(redacted)
	return len(data), err
}

// Flush ends the stream. The long start of a value, which the end of a process has cut off, is replaced too.
func (w *Writer) Flush() error {
	text := w.redactor.RedactText(string(w.pending))
	if w.pending = nil; len(text) >= minLineBytes {
		text = Placeholder
	}
	_, err := io.WriteString(w.destination, text)
	return err
}
