package spec

import (
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// IsPerNode reports whether stage has one task on each node that meets its constraints.
func IsPerNode(stage *furrowv1.StageSpec) bool {
	return stage.GetPlacement() == furrowv1.Placement_PLACEMENT_PER_NODE
}

// NewPerNodePublishError refuses a message for a per-node stage that is not spooled.
func NewPerNodePublishError(stage *furrowv1.StageSpec) error {
	return errcode.New(errcode.InvalidArgument, "stage %q has placement: per_node, so it reads only the spool of each node; "+
		"publish on that node with `furrow publish --spool` or a spool producer", GetDefinedName(stage))
}

// HasConstraints reports whether stage requires any label.
func HasConstraints(stage *furrowv1.StageSpec) bool {
	return len(stage.GetConstraints())+len(stage.GetConstraintLists()) > 0
}

// MatchesLabels reports whether a node with labels has those that stage requires.
func MatchesLabels(stage *furrowv1.StageSpec, labels map[string]string) bool {
	for key, expected := range stage.GetConstraints() {
		if value, found := labels[key]; !found || value != expected {
			return false
		}
	}
	for key, accepted := range stage.GetConstraintLists() {
		if value, found := labels[key]; !found || !slices.Contains(accepted.GetValues(), value) {
			return false
		}
	}
	return true
}

// listAcceptedValues returns the values that stage accepts for each label that it requires.
func listAcceptedValues(stage *furrowv1.StageSpec) map[string][]string {
	accepted := map[string][]string{}
	for key, value := range stage.GetConstraints() {
		accepted[key] = []string{value}
	}
	for key, list := range stage.GetConstraintLists() {
		accepted[key] = list.GetValues()
	}
	return accepted
}

// FormatConstraints returns the labels that stage requires, with "|" between the accepted values of each.
func FormatConstraints(stage *furrowv1.StageSpec) map[string]string {
	formatted := map[string]string{}
	for key, values := range listAcceptedValues(stage) {
		formatted[key] = strings.Join(values, "|")
	}
	return formatted
}

// addPlacement reads the keys placement and constraints into parsed.
func addPlacement(stage fields, parsed *furrowv1.StageSpec) {
	if parseChoice(stage, "placement", "replicated", "per_node") {
		parsed.Placement = furrowv1.Placement_PLACEMENT_PER_NODE
	}
	reader := stage.reader
	parsed.Constraints, parsed.ConstraintLists = map[string]string{}, map[string]*furrowv1.LabelValues{}
	mapping := reader.readMapping(stage.values["constraints"], "constraints")
	for _, key := range slices.Sorted(maps.Keys(mapping)) {
		value := mapping[key]
		if value.Kind != yaml.SequenceNode && (value.Alias == nil || value.Alias.Kind != yaml.SequenceNode) {
			parsed.Constraints[key] = reader.readUserText(&value, "each value in constraints, unless it is a list,")
			continue
		}
		parsed.ConstraintLists[key] = &furrowv1.LabelValues{}
		if list := reader.resolveNode(&value, "each list in constraints", yaml.SequenceNode); list != nil {
			for _, element := range list.Content {
				parsed.ConstraintLists[key].Values = append(parsed.ConstraintLists[key].Values, reader.readUserText(element, "each element of a list in constraints"))
			}
		}
	}
}

// checkPlacement also turns a list of one value into a plain constraint.
func checkPlacement(stage *furrowv1.StageSpec) *violation {
	stage.Node = ""
	for _, key := range slices.Sorted(maps.Keys(stage.ConstraintLists)) {
		values := slices.Compact(slices.Sorted(slices.Values(stage.ConstraintLists[key].GetValues())))
		switch _, isRepeated := stage.Constraints[key]; {
		case isRepeated:
			return newViolation("constraints", "label %.80q is in both constraints and constraint_lists", key)
		case len(values) == 0:
			return newViolation("constraints", "the list of label %.80q is empty, so no node can match it", key)
		case len(values) > 1:
			stage.ConstraintLists[key].Values = values
		default:
			if stage.Constraints == nil {
				stage.Constraints = map[string]string{}
			}
			stage.Constraints[key] = values[0]
			delete(stage.ConstraintLists, key)
		}
	}
	switch {
	case stage.Placement == furrowv1.Placement_PLACEMENT_UNSPECIFIED:
	case !IsPerNode(stage):
		return newViolation("placement", "placement is %d; expected replicated or per_node", stage.Placement)
	case stage.Parallelism > 1:
		return newViolation("parallelism", "parallelism is %d, but a stage with placement: per_node has one task on each node", stage.Parallelism)
	case stage.Standby:
		return newViolation("standby", "a stage with placement: per_node never fails over, so it can have no standby")
	}
	return nil
}

// checkPerNodeInputs requires that each node which produces input for a per-node stage also runs that stage.
func checkPerNodeInputs(pipeline *furrowv1.PipelineSpec, stage *furrowv1.StageSpec) *violation {
	if !IsPerNode(stage) {
		return nil
	}
	required := listAcceptedValues(stage)
	for _, name := range stage.Inputs {
		input := GetStage(pipeline, name)
		if !IsPerNode(input) {
			return newViolation("inputs", "a stage with placement: per_node reads only its own node's messages, also out of range, but input %q is "+
				"replicated, so its messages belong to no node; give both the same placement", name)
		}
		offered := listAcceptedValues(input)
		for _, key := range slices.Sorted(maps.Keys(required)) {
			if len(offered[key]) == 0 || len(subtractNames(offered[key], required[key])) > 0 {
				return newViolation("constraints", "input %q also runs on nodes without the label %.80s=%.80s, where nothing would read its outputs; "+
					"give both stages that constraint", name, key, strings.Join(required[key], "|"))
			}
		}
	}
	return nil
}

// checkUploadingInputs refuses to put a per-node stage between a per-node stage and its replicated reader, whose specs are before
// and after. The outputs that nodes have spooled for that reader could neither pass the new stage, nor keep their order.
func checkUploadingInputs(current *furrowv1.PipelineSpec, before *furrowv1.StageSpec, updated *furrowv1.PipelineSpec, after *furrowv1.StageSpec) error {
	lost := subtractNames(before.Inputs, after.Inputs)
	path := subtractNames(after.Inputs, before.Inputs)
	for index := 0; index < len(path) && !IsPerNode(before); index++ {
		inserted := GetStage(updated, path[index])
		for _, name := range inserted.GetInputs() {
			if IsPerNode(inserted) && slices.Contains(lost, name) && IsPerNode(GetStage(current, name)) {
				return errcode.New(errcode.InvalidSpec, "stage %q: the per-node stage %q cannot come between it and %q, whose outputs may be spooled for their "+
					"upload; put it before %[3]q, or add the input in one update and remove the other in the next", before.Name, inserted.Name, name)
			}
		}
		path = append(path, subtractNames(inserted.GetInputs(), path)...)
	}
	return nil
}
