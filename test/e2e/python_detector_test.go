package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/examples/cropsurvey"
)

func TestPythonDetectorGivesTheMapOfTheGoDetector(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	pipelinePath, err := filepath.Abs("../../examples/cropsurvey/pipeline-python.yaml")
	require.NoError(t, err)
	c.runCommand("", "pipeline", "submit", pipelinePath)

	corrupt := cropsurvey.Image{Name: "corrupt.png", Load: func() ([]byte, error) { return []byte("no image"), nil }}
	images := append(cropsurvey.GenerateField(3, 4), corrupt)
	arguments := []string{"publish", "crop-survey", "--key-from-name", "--file"}
	for _, image := range images {
		content, err := image.Load()
		require.NoError(t, err)
		arguments = append(arguments, c.writeFile(image.Name, string(content)))
	}
	c.runCommand("", arguments...)

	var actual cropsurvey.YieldMap
	for line := range strings.Lines(c.runCommand("", "consume", "crop-survey", "--consumer", "map", "--count", fmt.Sprint(len(images)))) {
		var update cropsurvey.MapUpdate
		require.NoError(t, json.Unmarshal([]byte(line), &update))
		actual.Apply(update)
	}
	expected, err := cropsurvey.ComputeLocally(images, nil)
	require.NoError(t, err)
	require.Positive(t, expected.Totals.PlantCount)
	require.Equal(t, *expected, actual)
}
