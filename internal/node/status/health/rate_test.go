package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestRescaledSourceHasAnOutputRate(t *testing.T) {
	f := startFixture(t, 5, "handler: identity")
	file, err := spec.Parse([]byte("{name: survey, stages: [{name: ingest, handler: identity, parallelism: 2}, {name: detect, inputs: [ingest], handler: identity}]}"))
	require.NoError(t, err)
	require.NoError(t, f.Execute(f.Node("n1"), controlstate.UpdatePipeline{ID: f.pipeline.ID, Revision: 1, Spec: file.Pipeline}))
	f.getOverview(10 * time.Second)
	f.publish(50, 0, 100*time.Millisecond)
	entry := f.getOverview(0).GetDetail().GetStages()[0]
	require.Equal(t, "ingest@entry", entry.GetName())
	require.InDelta(t, 10, entry.GetActivity().GetOutputRate(), 1)
}
