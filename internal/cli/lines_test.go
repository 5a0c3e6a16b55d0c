package cli

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
)

// collectMessages returns each message as KEY=PAYLOAD.
func collectMessages(format lineFormat, input io.Reader) (messages []string, err error) {
	err = format.readMessages(input, func(message client.Message) error {
		messages = append(messages, message.Key+"="+string(message.Payload))
		return nil
	})
	return messages, err
}

func TestEncodingsAndLineEndingsGiveTheSameMessages(t *testing.T) {
	for name, input := range map[string]string{
		"plain":              "é,1\nb,2\n",
		"no final line feed": "é,1\nb,2",
		"BOM and CRLF":       "\ufeffé,1\r\nb,2\r\n",
		"concatenated files": "\ufeffé,1\r\n\ufeffb,2\r\n\ufeff",
		"empty lines":        "\né,1\n\r\nb,2\n\n",
		"blank lines":        " \né,1\n \r\nb,2\n",
		"UTF-16LE":           "\xff\xfe\xe9\x00,\x001\x00\r\x00\n\x00b\x00,\x002\x00\r\x00\n\x00",
		"UTF-16BE":           "\xfe\xff\x00\xe9\x00,\x001\x00\n\x00b\x00,\x002",
	} {
		messages, err := collectMessages(lineFormat{keySeparator: ","}, iotest.OneByteReader(strings.NewReader(input)))
		require.NoError(t, err, name)
		require.Equal(t, []string{"é=1", "b=2"}, messages, name)
	}
}

func TestTextLinesKeepTheirContent(t *testing.T) {
	messages, err := collectMessages(lineFormat{}, strings.NewReader("\xff a\r\n\n b\rc\ufeff \n"))
	require.NoError(t, err)
	require.Equal(t, []string{"=\xff a", "=", "= b\rc\ufeff "}, messages)
}

func TestBinaryLinesKeepEveryByte(t *testing.T) {
	messages, err := collectMessages(lineFormat{isBinary: true}, iotest.OneByteReader(strings.NewReader("\xff\xfea\r\n\n\ufeff\nlast")))
	require.NoError(t, err)
	require.Equal(t, []string{"=\xff\xfea\r", "=", "=\ufeff", "=last"}, messages)
}

func TestLineWithoutSeparatorNeedsAKey(t *testing.T) {
	messages, err := collectMessages(lineFormat{keySeparator: ","}, strings.NewReader("a,1\n\nb;2\nc,3\n"))
	require.ErrorContains(t, err, `line 3: INVALID_ARGUMENT: "b;2" does not contain the --key-separator ","`)
	require.Equal(t, []string{"a=1"}, messages)

	messages, err = collectMessages(lineFormat{keySeparator: ",", key: "other"}, strings.NewReader("a,1\nb;2\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"a=1", "other=b;2"}, messages)
}

func TestShortFirstLineNeedsNoFurtherInput(t *testing.T) {
	remainder := strings.NewReader("2\n")
	err := lineFormat{}.readMessages(io.MultiReader(strings.NewReader("1\n"), remainder), func(client.Message) error { return io.ErrClosedPipe })
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.Equal(t, 2, remainder.Len())
}

func TestLinesThatEndWithCarriageReturnAreRefused(t *testing.T) {
	messages, err := collectMessages(lineFormat{}, strings.NewReader("a\rb\r"))
	require.ErrorContains(t, err, "lines end with CR alone")
	require.Empty(t, messages)
}

func TestOversizedLineIsRefused(t *testing.T) {
	_, err := collectMessages(lineFormat{}, strings.NewReader(strings.Repeat("x", 33<<20)))
	require.Equal(t, errcode.TooLarge, errcode.Of(err))
}
