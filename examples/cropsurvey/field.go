package cropsurvey

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"math/rand/v2"
)

const (
	generatedTilePixels = 160
	plantsPerTileSide   = 5
)

// Image is one input of the survey.
type Image struct {
	Name string
	// Load returns the JPEG or PNG file.
	Load func() ([]byte, error)
}

// GenerateField returns the tiles of a synthetic field with a dry patch, a drainage line and missing plants.
func GenerateField(rowCount, columnCount int) []Image {
	var images []Image
	for row := range rowCount {
		for column := range columnCount {
			images = append(images, Image{
				Name: fmt.Sprintf("r%02d_c%02d.jpg", row, column),
				Load: func() ([]byte, error) { return generateTile(Cell{row, column}, Cell{rowCount, columnCount}) },
			})
		}
	}
	return images
}

func generateTile(position, fieldSize Cell) ([]byte, error) {
	random := rand.New(rand.NewPCG(uint64(position.Row), uint64(position.Column)))
	tile := image.NewRGBA(image.Rect(0, 0, generatedTilePixels, generatedTilePixels))
	const spacing = generatedTilePixels / plantsPerTileSide
	for top := 0; top < generatedTilePixels; top += spacing {
		for left := 0; left < generatedTilePixels; left += spacing {
			vigor := computeVigor(
				(float64(position.Column)+float64(left)/generatedTilePixels)/float64(fieldSize.Column),
				(float64(position.Row)+float64(top)/generatedTilePixels)/float64(fieldSize.Row))
			radius := (0.38 + 0.08*random.Float64()) * spacing * math.Sqrt(vigor)
			if random.Float64() > 0.9+0.1*vigor {
				radius = 0
			}
			drawPlant(tile, image.Rect(left, top, left+spacing, top+spacing), radius, random)
		}
	}
	var encoded bytes.Buffer
	err := jpeg.Encode(&encoded, tile, nil)
	return encoded.Bytes(), err
}

// computeVigor returns the growth, from 0 to 1, at a position given as fractions of the field.
func computeVigor(east, south float64) float64 {
	patchDistance, lineDistance := math.Hypot(east-0.72, 0.7*(south-0.3)), south-0.45-0.4*east-0.06*math.Sin(11*east)
	dryPatch, drainageLine := math.Exp(-40*patchDistance*patchDistance), math.Exp(-300*lineDistance*lineDistance)
	return max(0.03, 0.85+0.12*math.Sin(7*east)*math.Cos(5*south)-0.7*dryPatch-0.5*drainageLine)
}

// drawPlant fills area with soil around a round canopy.
func drawPlant(tile *image.RGBA, area image.Rectangle, radius float64, random *rand.Rand) {
	center := area.Min.Add(area.Max).Div(2)
	for y := area.Min.Y; y < area.Max.Y; y++ {
		for x := area.Min.X; x < area.Max.X; x++ {
			shade := uint8(random.IntN(24))
			pixel := color.RGBA{R: 120 + shade, G: 88 + shade, B: 62 + shade, A: 255}
			if math.Hypot(float64(x-center.X), float64(y-center.Y)) < radius {
				pixel = color.RGBA{R: 52 + shade, G: 132 + shade, B: 40 + shade, A: 255}
			}
			tile.SetRGBA(x, y, pixel)
		}
	}
}
