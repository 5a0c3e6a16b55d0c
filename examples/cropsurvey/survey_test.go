package cropsurvey

import (
	"bytes"
	"encoding/json"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
	"furrow.example/furrow/task/tasktest"
)

// drawImage returns 200x200 pixels of soil, each 10 mm wide, with green rectangles.
func drawImage(name string, plants ...image.Rectangle) Image {
	canvas := image.NewRGBA(image.Rect(0, 0, 200, 200))
	draw.Draw(canvas, canvas.Bounds(), image.NewUniform(color.RGBA{R: 130, G: 95, B: 70, A: 255}), image.Point{}, draw.Src)
	for _, plant := range plants {
		draw.Draw(canvas, plant, image.NewUniform(color.RGBA{R: 50, G: 140, B: 40, A: 255}), image.Point{}, draw.Src)
	}
	var encoded bytes.Buffer
	err := png.Encode(&encoded, canvas)
	return Image{Name: name, Load: func() ([]byte, error) { return encoded.Bytes(), err }}
}

func TestSurveySumsAPlotAcrossTilesAndIgnoresNoise(t *testing.T) {
	yieldMap, err := ComputeLocally([]Image{
		drawImage("r0_c0.png", image.Rect(170, 10, 180, 20), image.Rect(50, 50, 52, 52)),
		drawImage("R0-C1.PNG", image.Rect(10, 10, 30, 20)),
	}, nil)
	require.NoError(t, err)
	cell := Cell{Row: 0, Column: 2}
	require.Equal(t, map[Cell]Plot{cell: {Cell: cell, PlantCount: 2, CanopySquareMillimeters: 30_000, YieldGrams: 126}}, yieldMap.Plots)
	require.Equal(t, Totals{TileCount: 2, PlantCount: 2, YieldGrams: 126}, yieldMap.Totals)

	var geoJSON bytes.Buffer
	require.NoError(t, yieldMap.WriteGeoJSON(&geoJSON, Coordinates{}))
	require.Contains(t, geoJSON.String(), `"yield_t_per_ha":1.96875`)
}

func TestMapIgnoresOrderButShowsDuplicates(t *testing.T) {
	computeMap := func(images []Image) *YieldMap {
		yieldMap, err := ComputeLocally(images, nil)
		require.NoError(t, err)
		return yieldMap
	}
	images := GenerateField(3, 4)
	expected := computeMap(images)
	slices.Reverse(images)
	require.True(t, expected.Equal(computeMap(images)))
	images[0] = images[1]
	require.False(t, expected.Equal(computeMap(images)))
}

func TestReleasedHandlersGiveTheSameMap(t *testing.T) {
	images := GenerateField(2, 2)
	expected, err := ComputeLocally(images, nil)
	require.NoError(t, err)
	actual, err := runHandlers(images, nil, "ingest", "detect", "aggregate", "yield_map")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestIngestNamesACorruptImage(t *testing.T) {
	ingest, err := tasktest.Start(newIngestTask, task.Config{})
	require.NoError(t, err)
	intact, err := GenerateField(1, 1)[0].Load()
	require.NoError(t, err)
	outputs, err := ingest.Process(task.Message{Key: "truncated.jpg", Payload: intact[:len(intact)/2]})
	require.NoError(t, err)
	var tile Tile
	require.NoError(t, json.Unmarshal(outputs[0].Payload, &tile))
	require.Equal(t, "truncated.jpg", tile.Name)
	require.NotEmpty(t, tile.Error)
}
