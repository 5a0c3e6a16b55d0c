// Package stablequote quotes strings for stored checksums and ids. The verb %q escapes the characters that are not
// printable by the Unicode tables of the Go release, so its output changes with them.
package stablequote

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"
)

// unicodeVersion is that of the Go releases that built the first stored values. It is part of the disk format.
const unicodeVersion = "15.0.0"

var assignedCharacters = rangetable.Assigned(unicodeVersion)

// Append appends what strconv.AppendQuote appends with the tables of unicodeVersion.
func Append(buffer []byte, text string) []byte { return appendQuoted(buffer, text, assignedCharacters) }

func appendQuoted(buffer []byte, text string, assigned *unicode.RangeTable) []byte {
	if !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strconv.AppendQuote(buffer, text)
	}
	buffer = append(buffer, '"')
	var scratch [16]byte
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		quoted := strconv.AppendQuoteToASCII(scratch[:0], text[:size])
		if size > 1 && unicode.Is(assigned, character) {
			quoted = strconv.AppendQuote(scratch[:0], text[:size])
		}
		buffer, text = append(buffer, quoted[1:len(quoted)-1]...), text[size:]
	}
	return append(buffer, '"')
}
