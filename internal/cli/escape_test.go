package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEscapeControls(t *testing.T) {
	require.Equal(t, `\u001b[2J\u000d\u007f\u009b\u202e\xfe`+" é\ufffd麦\t\n", escapeControls("\x1b[2J\r\x7f\u009b\u202e\xfe é\ufffd麦\t\n"))
}

func TestEscapedJSONKeepsItsValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.String().Draw(t, "text") + "\\\u009b"
		encoded, err := json.Marshal(expected)
		require.NoError(t, err)
		var actual string
		require.NoError(t, json.Unmarshal([]byte(escapeControls(string(encoded))), &actual))
		require.Equal(t, expected, actual)
	})
}

func TestTableCellStaysOnItsRow(t *testing.T) {
	var output strings.Builder
	command := &cobra.Command{}
	command.SetOut(&output)
	printTable(command, table.Row{"reason"}, []string{"a\nb\x1b[0m"}, func(reason string) table.Row { return table.Row{reason} })
	require.Equal(t, "REASON\n"+`a\nb\u001b[0m`+"\n", output.String())
}
