// Package demo runs the crop survey on a local cluster while it kills and pauses task owners.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/examples/cropsurvey"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/task"
)

const generatedRowCount, generatedColumnCount = 16, 24

// fieldOrigin places the map on farmland in Flevoland. The tiles carry no coordinates of their own.
var fieldOrigin = cropsurvey.Coordinates{Latitude: 52.52, Longitude: 5.62}

// NewCommand returns the "demo" command.
func NewCommand() *cobra.Command {
	var imageDirectory, outputDirectory string
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a crop survey on a local cluster while its nodes are killed and paused",
		Long: "Starts nine node processes and runs a crop survey on them while it kills and pauses task owners.\n" +
			"Exits 0 only if the yield map equals that of a computation without faults.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runDemo(command.Context(), command.OutOrStdout(), imageDirectory, outputDirectory)
		},
	}
	command.Flags().StringVar(&imageDirectory, "images", "", "`directory` of JPEG or PNG tiles (default: a generated field)")
	command.Flags().StringVar(&outputDirectory, "output-dir", "furrow-demo", "`directory` for the yield map")
	return command
}

func runDemo(ctx context.Context, output io.Writer, imageDirectory, outputDirectory string) error {
	images, err := listImages(imageDirectory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	file, err := spec.Parse(cropsurvey.PipelineFile)
	if err != nil {
		return err
	}
	ingestSettings := file.Pipeline.Stages[0].Config
	ingestSettings["columns"] = strconv.Itoa(int(math.Ceil(math.Sqrt(float64(len(images))))))

	actual, err := surveyUnderFaults(ctx, output, file.Pipeline, images)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "Computing the same survey without a cluster or faults ...")
	expected, err := cropsurvey.ComputeLocally(images, ingestSettings)
	if err != nil {
		return err
	}
	if !actual.Equal(expected) {
		return fmt.Errorf("the yield maps differ: totals are %+v under faults and %+v without", actual.Totals, expected.Totals)
	}
	fmt.Fprintf(output, "The yield maps are identical: %d tiles, %d plants, %d kg.\n",
		actual.Totals.TileCount, actual.Totals.PlantCount, actual.Totals.YieldGrams/1000)
	return errors.Join(
		writeFile(output, filepath.Join(outputDirectory, "yield-map.png"), actual.WritePNG),
		writeFile(output, filepath.Join(outputDirectory, "yield-map.geojson"), func(w io.Writer) error { return actual.WriteGeoJSON(w, fieldOrigin) }))
}

// listImages returns the image files of directory by name, or the generated field if directory is "".
func listImages(directory string) (images []cropsurvey.Image, err error) {
	if directory == "" {
		return cropsurvey.GenerateField(generatedRowCount, generatedColumnCount), nil
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, path := entry.Name(), filepath.Join(directory, entry.Name())
		if entry.IsDir() || strings.HasPrefix(name, ".") || !slices.Contains([]string{".jpg", ".jpeg", ".png"}, strings.ToLower(filepath.Ext(name))) {
			continue
		}
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if info.Size() > task.MaxMessageBytes {
			return nil, errcode.New(errcode.TooLarge, "%s has %d bytes; the limit for a message is %d", path, info.Size(), task.MaxMessageBytes)
		}
		images = append(images, cropsurvey.Image{Name: strings.ToValidUTF8(name, "?"), Load: func() ([]byte, error) { return os.ReadFile(path) }})
	}
	if len(images) == 0 {
		return nil, fmt.Errorf("directory %s has no .jpg, .jpeg or .png file", directory)
	}
	return images, nil
}

func writeFile(output io.Writer, path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Close()); err != nil {
		return err
	}
	fmt.Fprintln(output, "Wrote", path)
	return nil
}
