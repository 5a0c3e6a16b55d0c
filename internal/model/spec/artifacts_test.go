package spec

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// parseArtifacts puts the first element in line 6.
func parseArtifacts(elements ...string) (*File, error) {
	return Parse([]byte("name: p\nstages:\n  - name: run\n    command: [./run]\n    artifacts:\n      - " + strings.Join(elements, "\n      - ")))
}

func TestArtifactsAreNormalizedAndSelectedByArchitecture(t *testing.T) {
	t.Parallel()
	hash := strings.Repeat("a", 64)
	file, err := parseArtifacts("{path: code}", "{path: run.sh}", "{path: a.onnx, mount: ./models//}", "{path: b.onnx, mount: models/}",
		"{path: x, mount: env, arch: AArch64}", "{path: 'sha256:"+hash+"', mount: env/., arch: amd64}", "{path: 'tree:"+hash+"', mount: env/extra}")
	require.NoError(t, err)
	require.Len(t, file.LocalArtifacts, 5)
	require.Equal(t, 10, file.LocalArtifacts[4].Line)
	stage := file.Pipeline.Stages[0]
	var described []string
	for _, entry := range SelectArtifacts(stage, "amd64") {
		described = append(described, entry.Mount+" "+entry.Hash)
	}
	require.Equal(t, []string{". ", ". ", "models/ ", "models/ ", "env " + hash, "env/extra tree:" + hash}, described)
	require.Equal(t, []string{"amd64", "arm64"}, ListArchitectures(stage))
	require.False(t, SupportsArchitecture(stage, "arm"))
}

func TestBadArtifactsNameTheirLineAndCause(t *testing.T) {
	t.Parallel()
	for element, expected := range map[string]string{
		"./model":                          "line 7: each element of artifacts must be a mapping",
		"{mount: x}":                       "line 7: each element of artifacts needs a path",
		"":                                 "line 7: each element of artifacts needs a path",
		"{path: x, target: y}":             `line 7: unknown key "target"`,
		"{path: x, mount: /opt/x}":         `line 7: stage "run": mount "/opt/x" is absolute`,
		"{path: x, mount: a/../b}":         `line 7: stage "run": mount "a/../b" contains ".."`,
		`{path: x, mount: "a\0"}`:          "is not a valid path",
		"{path: x, mount: ./env/}":         `line 7: stage "run": mount "env/" collides with that of element 1`,
		"{path: x, mount: env, arch: arm}": "collides with that of element 1",
		"path: x\n        arch: pentium":   `line 8: stage "run": arch is "pentium"; expected one of 386, amd64`,
		"{path: 'sha256:abc'}":             `line 7: stage "run": artifact "abc" is not the SHA-256`,
		"{path: x}\n    artifact: y":       "line 5: stage \"run\": artifact and artifacts exclude each other",

		"{path: x, mount: " + strings.Repeat("n", 256) + "}":                  "has a name of more than 255",
		strings.Repeat("{path: x}\n      - ", maxArtifactCount) + "{path: x}": "exceeds the limit of 64",
	} {
		_, err := parseArtifacts("{path: first, mount: env}", element)
		require.ErrorContains(t, err, expected, element)
	}
	_, err := Parse([]byte("name: p\nstages:\n  - {name: run, handler: count, artifacts: [{path: x}]}"))
	require.ErrorContains(t, err, "line 3: stage \"run\": artifacts requires command")
}

func TestArtifactsOfARequestAreCheckedAndAreCode(t *testing.T) {
	t.Parallel()
	entry := &furrowv1.ArtifactSpec{Hash: strings.Repeat("a", 64), DiskBytes: 7}
	stage := &furrowv1.StageSpec{Name: "run", Command: []string{"./run"}, Artifacts: []*furrowv1.ArtifactSpec{entry}}
	pipeline := &furrowv1.PipelineSpec{Name: "p", Stages: []*furrowv1.StageSpec{stage}}
	require.NoError(t, Normalize(pipeline))
	require.Zero(t, entry.DiskBytes)

	other := proto.CloneOf(stage)
	other.Artifacts[0].DiskBytes = 7
	require.True(t, HasSameCode(stage, other))
	other.Artifacts[0].Mount = "code"
	require.False(t, HasSameCode(stage, other))

	stage.Artifacts = append(stage.Artifacts, proto.CloneOf(entry))
	require.ErrorContains(t, Normalize(pipeline), "collides")
	stage.Artifacts[1] = &furrowv1.ArtifactSpec{}
	require.ErrorContains(t, Normalize(pipeline), "is not the SHA-256")
}
