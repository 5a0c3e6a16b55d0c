package taskcode

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Earlier releases stored the checksum of this format. The characters of these stages are older than Unicode 15.0.
func TestCodeChecksumEqualsThatOfEarlierReleases(t *testing.T) {
	for _, stage := range []*furrowv1.StageSpec{
		nil,
		{Handler: "count"},
		{Command: []string{"python3", "a b.py", ""}, Artifact: "0f", Config: map[string]string{"z": "\"\n\xff", "ä": "🌽\u00ad", "": "]"}},
	} {
		formatted := fmt.Appendf(nil, "%q%q%q%q", stage.GetHandler(), stage.GetCommand(), stage.GetArtifact(), stage.GetConfig())
		require.Equal(t, crc32.ChecksumIEEE(formatted), ComputeChecksum(stage), string(formatted))
	}
}
