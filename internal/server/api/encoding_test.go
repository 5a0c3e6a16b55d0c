package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/overview"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestStoredTextThatIsNotUTF8CanBeListed(t *testing.T) {
	const text = "S\xfcd"
	texts, state := map[string]string{text: text}, controlstate.NewState()
	state.Apply(
		controlstate.Join{Node: controlstate.Node{Member: ident.Member{Name: "n0"}, Zone: text, Labels: texts}},
		controlstate.CreatePipeline{ID: 1, Spec: &furrowv1.PipelineSpec{Name: "p", Stages: []*furrowv1.StageSpec{{Config: texts, Constraints: texts}}}},
	)
	for _, message := range []proto.Message{overview.DescribeMembers(state)[0], describePipeline(state.Pipelines()[0])} {
		_, err := proto.Marshal(message)
		require.NoError(t, err)
	}
}
