package spec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const survey = `name: north-field
stages:
  - name: ingest
    handler: identity
  - name: detect
    inputs: [ingest]
    command: [python3, detect.py, 007]
    artifact: ./detector
    parallelism: 4
    constraints: {class: tractor, firmware: 1.10}
    resources: {cpu: 0.5, memory: 256MiB}
    standby: true
    on_failure: dead_letter
    timeout: 2s
  - name: aggregate
    inputs: [detect]
    handler: count
`

func parseSurvey(replacements ...string) (*spec.File, error) {
	return spec.Parse([]byte(strings.NewReplacer(replacements...).Replace(survey)))
}

func TestParseReadsEveryValueAsWritten(t *testing.T) {
	file, err := parseSurvey()
	require.NoError(t, err)
	expected := &furrowv1.StageSpec{
		Name: "detect", Inputs: []string{"ingest"}, Command: []string{"python3", "detect.py", "007"}, Parallelism: 4,
		Constraints: map[string]string{"class": "tractor", "firmware": "1.10"}, Cpu: 0.5, MemoryBytes: 256 << 20,
		Standby: true, DeadLetter: true, MaxAttempts: 3, TimeoutMs: 2000,
	}
	require.True(t, proto.Equal(expected, file.Pipeline.Stages[1]), file.Pipeline.Stages[1])
	require.Len(t, file.LocalArtifacts, 1)
	require.Equal(t, "./detector", file.LocalArtifacts[0].Path)
	require.Equal(t, "detect", file.LocalArtifacts[0].Stage.GetName())
	require.Equal(t, []int{0}, spec.ListSources(file.Pipeline))
	require.Equal(t, []int{1}, spec.ListReaders(file.Pipeline, 0))
	require.Equal(t, []int{2}, spec.ListFinals(file.Pipeline))
}

func TestParseIgnoresHowTheFileWasSaved(t *testing.T) {
	expected, err := parseSurvey()
	require.NoError(t, err)
	for name, replacements := range map[string][]string{
		"CRLF":             {"\n", "\r\n"},
		"BOM":              {"name: north", "\ufeffname: north"},
		"empty lines":      {"\n", "\n\n"},
		"letter case":      {"stages", "Stages", "inputs", "INPUTS", "true", "Yes", "MiB", " mib", "dead_letter", "Dead_Letter"},
		"document markers": {"name: north", "---\nname: north", "count\n", "count\n---\n"},
		"merge key":        {"handler: count", "<<: {handler: count}"},
	} {
		actual, err := parseSurvey(replacements...)
		require.NoError(t, err, name)
		require.True(t, proto.Equal(expected.Pipeline, actual.Pipeline), name)
	}
}

func TestParseNamesLineAndCause(t *testing.T) {
	for _, mistake := range []struct{ old, replacement, expected string }{
		{"parallelism", "paralelism", `INVALID_SPEC: line 9: unknown key "paralelism"`},
		{"parallelism: 4", "parallelism: 0", `INVALID_SPEC: line 9: parallelism is "0"`},
		{"parallelism: 4", "parallelism: 1025", `TOO_LARGE: line 9: stage "detect": parallelism 1025 exceeds the limit of 1024`},
		{"[ingest]", "[aggregate]", "line 6: stage \"detect\": inputs form a cycle: detect reads aggregate reads detect"},
		{"[detect]", "[Detect]", `line 16: stage "aggregate": input "Detect" is not a stage`},
		{"[detect]", "detect", "line 16: inputs must be a list"},
		{"name: aggregate", "name: ingest", "line 15: stage \"ingest\": an earlier stage has the same name"},
		{"    handler: count\n", "", "line 15: stage \"aggregate\": either handler or command"},
		{"256MiB", "256", "line 11: stage \"detect\": memory of 256 bytes"},
		{"256MiB", `"1,5GiB"`, `line 11: memory is "1,5GiB"`},
		{"0.5", "-1", "line 11: stage \"detect\": cpu -1"},
		{"standby: true", "timeout: 1s", `line 14: mapping key "timeout" already defined`},
		{"north-field", "../x", `line 1: name "../x" must be`},
		{"    standby", "\tstandby", "line 12"},
		{"count\n", "count\n---\nname: b\n", "line 18: a second YAML document"},
	} {
		_, err := parseSurvey(mistake.old, mistake.replacement)
		require.ErrorContains(t, err, mistake.expected)
	}
}

func TestParseRefusesValuesBeyondLimits(t *testing.T) {
	var stages strings.Builder
	for index := range 257 {
		fmt.Fprintf(&stages, "- {name: s%d, handler: identity}\n", index)
	}
	_, err := spec.Parse([]byte("name: p\nstages:\n" + stages.String()))
	require.ErrorContains(t, err, "TOO_LARGE: line 2: stage count 257 exceeds the limit of 256")

	_, err = spec.Parse(make([]byte, spec.MaxFileBytes+1))
	require.Equal(t, errcode.TooLarge, errcode.Of(err))
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(survey))
	f.Add([]byte("stages: &a [*a, ~]"))
	f.Fuzz(func(t *testing.T, source []byte) {
		file, err := spec.Parse(source)
		if err != nil {
			require.Contains(t, []errcode.Code{errcode.InvalidSpec, errcode.TooLarge}, errcode.Of(err))
			return
		}
		require.NoError(t, spec.Normalize(file.Pipeline))
	})
}
