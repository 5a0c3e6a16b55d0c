package generator

import (
	"fmt"
	"strings"
)

// maxStageOutputs bounds the outputs of one stage per published message, so that no graph multiplies the load.
const maxStageOutputs = 2.5

// graph holds the inputs of each stage, as indexes of earlier stages.
type graph [][]int

func (g *generator) writePipelines() {
	g.writeLine("pipelines:")
	g.writePipeline("chain", g.drawChain())
	g.writePipeline("mesh", g.drawMesh())
	if g.random.IntN(2) == 0 {
		g.writeLine("  - name: bulk\n    input_rate: 0.3\n    message_size: {distribution: uniform, min: 200KiB, max: 1MiB}")
		g.writeLine("    stages: [{name: upload}, {name: archive, inputs: [upload], output_size: 1KiB}]")
	}
}

func (g *generator) drawChain() graph {
	chain := graph{nil}
	for index := range g.drawInt(4, 9) {
		chain = append(chain, []int{index})
	}
	return chain
}

// drawMesh returns a graph with two sources, a fan-out of the first, a fan-in of all branches, and random further stages.
func (g *generator) drawMesh() graph {
	mesh, branches := graph{nil, nil}, []int{1}
	for range g.drawInt(2, 3) {
		branches = append(branches, len(mesh))
		mesh = append(mesh, []int{0})
	}
	mesh = append(mesh, branches)
	for range g.drawInt(0, 3) {
		mesh = append(mesh, g.random.Perm(len(mesh))[:g.drawInt(1, 2)])
	}
	return mesh
}

func (g *generator) writePipeline(name string, stages graph) {
	g.writeLine("  - name: %s\n    count: %d\n    input_rate: %d\n    rate_skew: %v\n    producers: %d",
		name, g.drawInt(1, 3), g.drawInt(5, 15), drawChoice(g, 0, 0.5, 1.5), g.drawInt(1, 2))
	g.writeLine("    keys: {count: %d, skew: %v}\n    message_size: %s\n    stages:",
		drawChoice(g, 3, 100, 1000), drawChoice(g, 0, 1.1), g.drawMessageSize())
	outputRates := make([]float64, len(stages))
	for index, inputs := range stages {
		stageName := fmt.Sprint(name, index)
		g.stageNames = append(g.stageNames, stageName)
		fields, inputRate := []string{"name: " + stageName}, 1.0
		if len(inputs) > 0 {
			var inputNames []string
			inputRate = 0
			for _, input := range inputs {
				inputNames, inputRate = append(inputNames, fmt.Sprint(name, input)), inputRate+outputRates[input]
			}
			fields = append(fields, "inputs: ["+strings.Join(inputNames, ", ")+"]")
		}
		outputsPerInput := drawChoice(g, 0.3, 0.75, 1, 1, 1, 1.5, 2)
		if inputRate*outputsPerInput > maxStageOutputs {
			outputsPerInput = 0.25
		}
		outputRates[index] = inputRate * outputsPerInput
		fields = append(fields, fmt.Sprint("outputs_per_input: ", outputsPerInput))
		g.writeLine("      - {%s}", strings.Join(append(fields, g.drawStageOptions()...), ", "))
	}
}

func (g *generator) drawStageOptions() (options []string) {
	for _, option := range []string{
		"class: " + drawChoice(g, classNames...),
		"parallelism: " + drawChoice(g, "2", "3"),
		"state_size: " + drawChoice(g, "1KiB", "64KiB", "256KiB", "1MiB"),
		"state_entry_size: " + drawChoice(g, "16", "256", "4KiB"),
		"cpu_time: " + drawChoice(g, "20us", "500us"),
		"output_size: " + g.drawMessageSize(),
		"nondeterministic: true",
		drawChoice(g, "startup_time: 300ms", "standby: true", "startup_time: 2s, standby: true"),
	} {
		if g.random.IntN(3) == 0 {
			options = append(options, option)
		}
	}
	return options
}

func (g *generator) drawMessageSize() string {
	return drawChoice(g, "100", "1KiB", "4KiB", "{distribution: lognormal, median: 1KiB, sigma: 1.5}")
}
