package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/draw"

	"furrow.example/furrow/examples/cropsurvey"
	"furrow.example/furrow/task"
)

// listPhotographs returns photographs from the test data of Go and golang.org/x/image. The first shows plants.
func listPhotographs(t *testing.T) []string {
	standard := filepath.Join(strings.TrimSpace(runProgram(t, "", "go", "env", "GOROOT")), "src/image/testdata")
	extended := filepath.Join(strings.TrimSpace(runProgram(t, "", "go", "list", "-m", "-f", "{{.Dir}}", "golang.org/x/image")), "testdata")
	return []string{
		filepath.Join(extended, "blue-purple-pink-large.png"),
		filepath.Join(extended, "yellow_rose.png"),
		filepath.Join(extended, "go-turns-two-280x360.jpeg"),
		filepath.Join(standard, "video-001.progressive.jpeg"),
		filepath.Join(standard, "video-001.cmyk.jpeg"),
		filepath.Join(standard, "video-005.gray.jpeg"),
	}
}

// enlargeToLimit returns photograph as an uncompressed PNG, with under 10 KiB of padding to reach the message limit.
func enlargeToLimit(t *testing.T, photograph []byte) string {
	const side = 2364
	original, err := png.Decode(bytes.NewReader(photograph))
	require.NoError(t, err)
	enlarged := image.NewRGBA(image.Rect(0, 0, side, side))
	draw.NearestNeighbor.Scale(enlarged, enlarged.Bounds(), original, original.Bounds(), draw.Src, nil)
	var encoded strings.Builder
	require.NoError(t, (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&encoded, enlarged))
	return encoded.String() + strings.Repeat("\x00", task.MaxInlineBytes-encoded.Len())
}

func testPhotographs(t *testing.T, c *cluster) {
	photographs := listPhotographs(t)
	plants, err := os.ReadFile(photographs[0])
	require.NoError(t, err)
	largest := enlargeToLimit(t, plants)
	paths := append([]string{c.writeFile("corrupt.png", string(plants[:len(plants)/2])), c.writeFile("largest.png", largest)}, photographs...)

	c.runCommand(string(cropsurvey.PipelineFile), "pipeline", "submit", "-")
	c.runCommand("", append([]string{"publish", "crop-survey", "--key-from-name", "--file"}, paths...)...)

	var actual cropsurvey.YieldMap
	var unreadable []string
	for line := range strings.Lines(c.runCommand("", "consume", "crop-survey", "--consumer", "map", "--count", fmt.Sprint(len(paths)))) {
		var update cropsurvey.MapUpdate
		require.NoError(t, json.Unmarshal([]byte(line), &update))
		if actual.Apply(update); update.Error != "" {
			unreadable = append(unreadable, update.Name)
		}
	}
	require.Equal(t, []string{"corrupt.png"}, unreadable)

	var images []cropsurvey.Image
	for _, path := range paths {
		images = append(images, cropsurvey.Image{Name: filepath.Base(path), Load: func() ([]byte, error) { return os.ReadFile(path) }})
	}
	expected, err := cropsurvey.ComputeLocally(images, map[string]string{"columns": "24"})
	require.NoError(t, err)
	require.Positive(t, expected.Totals.PlantCount)
	require.Equal(t, *expected, actual)
}
