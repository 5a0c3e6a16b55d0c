package controlstate

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const maxInternedMaps = 16

// mapInterner lets records share equal maps, each of which takes over 300 bytes. A fleet has few distinct label sets
// and constraints, so it remembers only the most recently used ones and needs no reference counts.
type mapInterner []map[string]string

func (i *mapInterner) internMap(value map[string]string) map[string]string {
	if len(value) == 0 {
		return value
	}
	if index := slices.IndexFunc(*i, func(known map[string]string) bool { return maps.Equal(known, value) }); index >= 0 {
		value = (*i)[index]
		*i = slices.Delete(*i, index, index+1)
	}
	*i = slices.Insert((*i)[:min(len(*i), maxInternedMaps-1)], 0, value)
	return value
}

// internSpec returns a copy of spec with shared maps.
func (i *mapInterner) internSpec(spec *furrowv1.PipelineSpec) *furrowv1.PipelineSpec {
	spec = proto.CloneOf(spec)
	for _, stage := range spec.GetStages() {
		stage.Constraints, stage.Config = i.internMap(stage.GetConstraints()), i.internMap(stage.GetConfig())
	}
	return spec
}

// ShareSpecs replaces the definition in each of pipelines by the equal one that s holds, or else by a copy with shared maps.
// Definitions are half of a state, so a node that decodes a snapshot beside its old state must not hold them twice.
func (s *State) ShareSpecs(pipelines []*controlstatepb.Pipeline) {
	for _, encoded := range pipelines {
		if known, found := s.Pipeline(ident.PipelineID(encoded.GetId())); found && proto.Equal(known.Spec, encoded.GetSpec()) {
			encoded.Spec = known.Spec
		} else {
			encoded.Spec = s.interner.internSpec(encoded.GetSpec())
		}
	}
}
