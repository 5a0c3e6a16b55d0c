// Package spec reads and validates pipeline definitions, and answers questions about their graphs.
package spec

import (
	"slices"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// FindStage returns the index of the named stage.
func FindStage(pipeline *furrowv1.PipelineSpec, name string) (index int, found bool) {
	index = slices.IndexFunc(pipeline.GetStages(), func(stage *furrowv1.StageSpec) bool { return stage.GetName() == name })
	return index, index >= 0
}

// GetStage returns the named stage, or nil.
func GetStage(pipeline *furrowv1.PipelineSpec, name string) *furrowv1.StageSpec {
	if index, found := FindStage(pipeline, name); found {
		return pipeline.Stages[index]
	}
	return nil
}

// ListReaders returns the indexes of the stages that read the stage at stageIndex.
func ListReaders(pipeline *furrowv1.PipelineSpec, stageIndex int) []int {
	name := pipeline.Stages[stageIndex].Name
	return selectStages(pipeline, func(index int) bool { return slices.Contains(pipeline.Stages[index].Inputs, name) })
}

// ListSources returns the indexes of the stages without inputs or a source connector, which receive published messages.
func ListSources(pipeline *furrowv1.PipelineSpec) []int {
	return selectStages(pipeline, func(index int) bool {
		stage := pipeline.Stages[index]
		return len(stage.Inputs) == 0 && stage.Source == nil && !IsRetired(stage) || IsEntry(stage)
	})
}

// ListFinals returns the indexes of the stages without readers, whose outputs are results.
func ListFinals(pipeline *furrowv1.PipelineSpec) []int {
	return selectStages(pipeline, func(index int) bool {
		return !IsRetired(pipeline.Stages[index]) && len(ListReaders(pipeline, index)) == 0
	})
}

// ListFinalNames returns the names of the stages of ListFinals.
func ListFinalNames(pipeline *furrowv1.PipelineSpec) (names []string) {
	for _, index := range ListFinals(pipeline) {
		names = append(names, pipeline.Stages[index].Name)
	}
	return names
}

func selectStages(pipeline *furrowv1.PipelineSpec, isSelected func(index int) bool) []int {
	var indexes []int
	for index := range pipeline.GetStages() {
		if isSelected(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findCycle returns the names along a cycle of inputs, with the first repeated last, or nil. Every input must exist.
func findCycle(pipeline *furrowv1.PipelineSpec) []string {
	isAcyclic := map[string]bool{}
	var visit func(path []string, name string) []string
	visit = func(path []string, name string) []string {
		if isAcyclic[name] {
			return nil
		}
		if start := slices.Index(path, name); start >= 0 {
			return append(path[start:], name)
		}
		index, _ := FindStage(pipeline, name)
		for _, input := range pipeline.Stages[index].Inputs {
			if cycle := visit(append(path, name), input); cycle != nil {
				return cycle
			}
		}
		isAcyclic[name] = true
		return nil
	}
	for _, stage := range pipeline.Stages {
		if cycle := visit(nil, stage.Name); cycle != nil {
			return cycle
		}
	}
	return nil
}
