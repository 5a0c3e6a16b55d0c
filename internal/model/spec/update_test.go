package spec_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestCheckUpdateRefusesChangesThatLoseState(t *testing.T) {
	current, err := parseSurvey()
	require.NoError(t, err)
	var discardedStages []string
	checkUpdate := func(replacements ...string) error {
		updated, err := parseSurvey(replacements...)
		require.NoError(t, err)
		return spec.CheckUpdate(current.Pipeline, updated.Pipeline, discardedStages, func(stageName string, ignoresKeyed bool) (string, error) {
			if stageName == "ingest" || stageName == "detect" && ignoresKeyed {
				return "", nil
			}
			return "partition 0 is stateful", nil
		})
	}
	require.NoError(t, checkUpdate("identity", "other"))
	require.ErrorContains(t, checkUpdate("handler: count", "handler: other"), "would lose the state of its tasks: partition 0 is stateful")
	require.NoError(t, checkUpdate("detect.py", "detect2.py", "tractor", "mast", "0.5", "2"))
	require.NoError(t, checkUpdate("parallelism: 4", "parallelism: 5"))
	require.ErrorContains(t, checkUpdate("handler: count", "handler: count\n    parallelism: 2"), "only stateless and keyed stages can be rescaled")
	require.ErrorContains(t, checkUpdate("[detect]", "[ingest]"), "would skip or repeat")
	require.ErrorContains(t, checkUpdate("aggregate", "total"), "needs --discard-state aggregate")
	discardedStages = []string{"aggregate"}
	require.NoError(t, checkUpdate("aggregate", "total"))
}

// parseGraph reads "a b:a c:a,b" as three stages with their inputs.
func parseGraph(text string) *furrowv1.PipelineSpec {
	pipeline := &furrowv1.PipelineSpec{}
	for field := range strings.FieldsSeq(text) {
		name, inputs, _ := strings.Cut(field, ":")
		pipeline.Stages = append(pipeline.Stages, &furrowv1.StageSpec{Name: name, Inputs: strings.Fields(strings.ReplaceAll(inputs, ",", " "))})
	}
	return pipeline
}

func TestCheckRewiringRefusesChangesThatSkipOrRepeatMessages(t *testing.T) {
	for updated, expected := range map[string]string{
		"a b:a c:b d:c":     "",
		"a c:a":             "",
		"a x:a y:x b:y c:b": "",
		"a x:a c:x":         "",
		"a x b:a,x c:b":     "",
		"a b:a c:a,b":       "",
		"x b:x c:b":         "",
		"a b:a c:a":         `stage "c": its messages would come from ["a"] instead of ["b"]`,
		"a c:a b:c":         "would skip or repeat",
		"x a:x b:a c:b":     "the positions of producers cannot move",
		"b c:b":             "the positions of producers cannot move",
	} {
		if err := spec.CheckRewiring(parseGraph("a b:a c:b"), parseGraph(updated)); expected == "" {
			require.NoError(t, err, updated)
		} else {
			require.ErrorContains(t, err, expected, updated)
		}
	}
}
