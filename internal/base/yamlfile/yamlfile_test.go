package yamlfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type settings struct{ Name, Zone string }

func TestErrorsNameLineAndCause(t *testing.T) {
	for source, expected := range map[string]string{
		"# nothing\n":                   "line 1: the file is empty",
		"```yaml\nname: a\n```\n":       "line 1: a Markdown code fence",
		"\nname:\u00a0a\nzone: b\n":     "line 2: a non-breaking space",
		"zone: b\nname:\n\t- a\n":       "line 3: a tab in the indentation",
		"name: a\n---\nzone: ignored\n": "line 2: a second YAML document",
		"name: a\nzones: b\n":           "line 2: field zones not found",
	} {
		require.ErrorContains(t, Decode([]byte(source), &settings{}), expected)
	}
}

func TestLegalUsesOfSuspectCharactersAreKept(t *testing.T) {
	var decoded settings
	require.NoError(t, Decode([]byte("---\n---\nname: |\n  a\n  \tb\nzone: c\u00a0d\n---\n"), &decoded))
	require.Equal(t, settings{Name: "a\n\tb\n", Zone: "c\u00a0d"}, decoded)
}
