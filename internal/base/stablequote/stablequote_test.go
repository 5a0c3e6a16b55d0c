package stablequote

import (
	"hash/crc32"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/rangetable"
)

// The expected checksum is that of strconv.Quote in Go 1.26, which has Unicode 15.0.
func TestEveryCharacterIsQuotedAsInUnicode15(t *testing.T) {
	text := []byte("\xff\xc3 \xed\xa0\x80")
	for character := range rune(unicode.MaxRune + 1) {
		text = append(text, string(character)...)
	}
	require.EqualValues(t, uint32(0x5c866f5a), crc32.ChecksumIEEE(Append(nil, string(text))))
}

func TestCharacterOfALaterUnicodeVersionIsEscaped(t *testing.T) {
	const pinkHeart = "\U0001FA77" // It was added in Unicode 15.0.
	require.Equal(t, `"ä\U0001fa77"`, string(appendQuoted(nil, "ä"+pinkHeart, rangetable.Assigned("13.0.0"))))
}
