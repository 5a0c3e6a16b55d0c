package spec_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
)

const perNodeSurvey = `name: survey
stages:
  - name: frames
    placement: per_node
    constraints: {class: [tractor, drone], firmware: [1.10]}
    handler: identity
  - name: detect
    inputs: [frames]
    placement: per_node # of detect
    constraints: {class: [drone, mast, tractor]}
    handler: count
  - name: aggregate
    inputs: [detect]
    handler: count
`

func TestConstraintAcceptsAnyValueOfItsList(t *testing.T) {
	t.Parallel()
	file, err := spec.Parse([]byte(perNodeSurvey))
	require.NoError(t, err)
	frames := file.Pipeline.Stages[0]
	require.True(t, spec.IsPerNode(frames))
	require.False(t, spec.IsPerNode(file.Pipeline.Stages[2]))
	require.Equal(t, map[string]string{"firmware": "1.10"}, frames.Constraints)
	require.Equal(t, map[string]string{"class": "drone|tractor", "firmware": "1.10"}, spec.FormatConstraints(frames))
	for class, expected := range map[string]bool{"drone": true, "tractor": true, "mast": false, "": false} {
		require.Equal(t, expected, spec.MatchesLabels(frames, map[string]string{"class": class, "firmware": "1.10"}), class)
	}
	require.False(t, spec.MatchesLabels(frames, map[string]string{"firmware": "1.10"}))
}

func TestBadPlacementIsReportedWithItsLine(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ original, replacement, expected string }{
		{"per_node # of detect", "everywhere", `line 9: placement is "everywhere"; expected replicated or per_node`},
		{"per_node # of detect", "per_node\n    parallelism: 2", `line 10: stage "detect": parallelism is 2`},
		{"per_node # of detect", "per_node\n    standby: true", `line 10: stage "detect": a stage with placement: per_node never fails over`},
		{"placement: per_node\n", "placement: replicated\n", `line 8: stage "detect": a stage with placement: per_node reads only its own node's messages`},
		{"[drone, mast, tractor]", "[]", `line 10: stage "detect": the list of label "class" is empty`},
		{"[drone, mast, tractor]", "[[drone]]", `line 10: each element of a list in constraints must be a single value`},
		{"[drone, mast, tractor]", "{a: b}", `line 10: each value in constraints, unless it is a list, must be a single value`},
		{"[drone, mast, tractor]", "drone", `line 10: stage "detect": input "frames" also runs on nodes without the label class=drone`},
	} {
		_, err := spec.Parse([]byte(strings.Replace(perNodeSurvey, testCase.original, testCase.replacement, 1)))
		require.Equal(t, errcode.InvalidSpec, errcode.Of(err), testCase.replacement)
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestUpdateCannotChangeThePlacementOfAStage(t *testing.T) {
	t.Parallel()
	current, err := spec.Parse([]byte(perNodeSurvey))
	require.NoError(t, err)
	updated, err := spec.Parse([]byte(strings.Replace(perNodeSurvey, "per_node # of detect", "replicated", 1)))
	require.NoError(t, err)
	require.ErrorContains(t, spec.CheckRewiring(current.Pipeline, updated.Pipeline), `stage "detect": placement changes`)
}

func TestUpdateCannotPutAPerNodeStageBeforeAnUpload(t *testing.T) {
	t.Parallel()
	current, err := spec.Parse([]byte(perNodeSurvey))
	require.NoError(t, err)
	checkInsertion := func(placement, inputs string) error {
		updated, err := spec.Parse([]byte(strings.Replace(perNodeSurvey, "[detect]", inputs, 1) + "  - {name: filter, inputs: [detect], handler: identity, placement: " + placement + "}"))
		require.NoError(t, err)
		return spec.CheckRewiring(current.Pipeline, updated.Pipeline)
	}
	require.ErrorContains(t, checkInsertion("per_node", "[filter]"), `stage "aggregate": the per-node stage "filter" cannot come between it and "detect"`)
	require.NoError(t, checkInsertion("per_node", "[detect, filter]"))
	require.NoError(t, checkInsertion("replicated", "[filter]"))
}
