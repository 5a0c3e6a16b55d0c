package cli

import (
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"
)

// escapeControls replaces the characters that a terminal would interpret, except line feed and tab, with \uXXXX, and
// invalid UTF-8 with \xXX. JSON keeps its value, because such characters occur only inside its strings.
func escapeControls(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case character == utf8.RuneError && size == 1:
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		case character != '\n' && character != '\t' && unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp):
			fmt.Fprintf(&escaped, `\u%04x`, character)
		default:
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

var layoutEscaper = strings.NewReplacer("\n", `\n`, "\t", `\t`)

// escapeCell also escapes line feed and tab, so that text cannot imitate another row or column of a table.
func escapeCell(text string) string { return layoutEscaper.Replace(escapeControls(text)) }

// escapingWriter applies escapeControls to all output of the commands, because it may quote what tasks and other
// clients wrote. Each write must consist of whole characters.
type escapingWriter struct{ raw io.Writer }

func (w escapingWriter) Write(text []byte) (int, error) {
	if _, err := io.WriteString(w.raw, escapeControls(string(text))); err != nil {
		return 0, err
	}
	return len(text), nil
}

// getRawWriter bypasses an escapingWriter, for payloads and for the command's own control sequences.
func getRawWriter(writer io.Writer) io.Writer {
	if escaping, isEscaping := writer.(escapingWriter); isEscaping {
		return escaping.raw
	}
	return writer
}
