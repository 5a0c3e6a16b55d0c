package placement

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newChainDefinition(name string, constraints map[string]string, parallelisms ...uint32) *furrowv1.PipelineSpec {
	definition := &furrowv1.PipelineSpec{Name: name}
	var inputs []string
	for index, parallelism := range parallelisms {
		stage := &furrowv1.StageSpec{Name: fmt.Sprint("s", index), Inputs: inputs, Parallelism: parallelism, Constraints: constraints}
		definition.Stages, inputs = append(definition.Stages, stage), []string{stage.Name}
	}
	return definition
}

func TestFootprintIsBoundedPerNode(t *testing.T) {
	t.Parallel()
	label := map[string]string{"class": "mast"}
	nodes := []*controlstate.Node{{Labels: label}}
	for range 599 {
		nodes = append(nodes, &controlstate.Node{})
	}
	wide := newChainDefinition("wide", nil, 1024, 1024)
	var checker FootprintChecker
	require.NoError(t, checker.CheckFootprint(nodes, nil, wide))
	require.NoError(t, checker.CheckFootprint(nodes[:3], nil, newChainDefinition("p", nil, 1, 1024, 1)))
	require.NoError(t, checker.CheckFootprint(nodes[:5], []*controlstate.Pipeline{{Spec: wide}}, wide), "an update that adds nothing")
	large := newChainDefinition("large", map[string]string{"class": strings.Repeat("x", 900_000)}, 1)
	for name, err := range map[string]error{
		"connections":     checker.CheckFootprint(nodes[:5], nil, wide),
		"tasks":           checker.CheckFootprint(nodes[:3], nil, newChainDefinition("p", nil, 1024, 1, 1024, 1, 1024, 1, 1024)),
		"definitions":     checker.CheckFootprint(nodes, []*controlstate.Pipeline{{Spec: large}, {Spec: large}, {Spec: large}}, wide),
		"constraints":     checker.CheckFootprint(nodes, nil, newChainDefinition("p", label, 256, 256)),
		"future node":     checker.CheckFootprint(nodes[1:], nil, newChainDefinition("p", label, 256, 256)),
		"other pipelines": checker.CheckFootprint(nodes[:40], []*controlstate.Pipeline{{Spec: wide}}, newChainDefinition("p", nil, 1024, 1024)),
	} {
		require.Equal(t, errcode.TooLarge, errcode.Of(err), name)
	}
}

func TestUnmetRequirementIsShort(t *testing.T) {
	t.Parallel()
	text := strings.Repeat("x", 500_000)
	for _, stage := range []*furrowv1.StageSpec{{Handler: text}, {Constraints: map[string]string{text: text}}} {
		_, requirement := SelectMatchingNodes([]*controlstate.Node{{}}, stage)
		require.Less(t, len(requirement), 2000)
	}
}
