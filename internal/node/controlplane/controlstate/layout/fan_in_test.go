package layout_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

var pipelineID = ident.NewPipelineID(1 << 40)

// parseDefinition reads "a b+:a c:a,b" as three stages with their inputs. Each "+" adds a partition.
func parseDefinition(text string) *furrowv1.PipelineSpec {
	definition := &furrowv1.PipelineSpec{}
	for field := range strings.FieldsSeq(text) {
		name, inputs, _ := strings.Cut(field, ":")
		definition.Stages = append(definition.Stages, &furrowv1.StageSpec{
			Name: strings.TrimRight(name, "+"), Parallelism: uint32(1 + strings.Count(name, "+")), Inputs: strings.Fields(strings.ReplaceAll(inputs, ",", " ")),
		})
	}
	return definition
}

// buildGraph applies definitions, which ";" separates, as successive updates.
func buildGraph(t *testing.T, definitions string) layout.Graph {
	texts := strings.Split(definitions, ";")
	graph := layout.NewGraph(pipelineID, parseDefinition(texts[0]), nil)
	for index, text := range texts[1:] {
		recorded, history, err := graph.ApplyUpdate(layout.Update{Definition: parseDefinition(text), Revision: uint64(index + 2)})
		require.NoError(t, err)
		graph = layout.NewGraph(pipelineID, recorded, history)
	}
	return graph
}

func TestRescaledSenderDoesNotWaitForARemovedStageBeforeIt(t *testing.T) {
	const ingest, decode, oldDetect, merge, newDetect = 0, 1, 2, 3, 4
	graph := buildGraph(t, "ingest decode:ingest detect:decode merge:decode,detect; ingest detect+:ingest merge:ingest,detect")
	listReadableStages := func(endVersions map[int]uint64) (stageIndexes []int) {
		for _, sender := range graph.ListReadableSenders(merge, func(id ident.TaskID) uint64 { return endVersions[id.StageIndex()] }) {
			stageIndexes = append(stageIndexes, sender.StageIndex())
		}
		return stageIndexes
	}
	require.ElementsMatch(t, []int{decode, oldDetect}, listReadableStages(nil))
	require.ElementsMatch(t, []int{oldDetect}, listReadableStages(map[int]uint64{decode: 4}))
	require.ElementsMatch(t, []int{decode, newDetect, newDetect}, listReadableStages(map[int]uint64{oldDetect: 3}))
	require.ElementsMatch(t, []int{ingest, newDetect, newDetect}, listReadableStages(map[int]uint64{decode: 4, oldDetect: 3}))
}
