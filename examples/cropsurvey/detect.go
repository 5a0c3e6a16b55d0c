package cropsurvey

import (
	"image"

	"furrow.example/furrow/task"
)

const (
	// excessGreenPercent is the index, (2G - R - B) / (R + G + B), above which a pixel is vegetation.
	excessGreenPercent = 15
	// minPlantPixels separates plants from sensor noise and small weeds.
	minPlantPixels = 6
)

// Detection lists the plants of one tile.
type Detection struct {
	Source
	Plants []Plant `json:"plants"`
}

// Plant is a connected area of vegetation. Its center is measured from the field's north-west corner.
type Plant struct {
	EastMillimeters         int64 `json:"east_mm"`
	SouthMillimeters        int64 `json:"south_mm"`
	CanopySquareMillimeters int64 `json:"canopy_mm2"`
}

func findPlants(ctx task.Context, message task.Message) error {
	return emitDetection(ctx, fieldKey, message.Payload)
}

func emitDetection(ctx task.Context, key string, encodedTile []byte) error {
	tile, err := decodeTile(encodedTile)
	if err != nil {
		return err
	}
	detection := Detection{Source: tile.Source}
	width, height := int64(tile.Width), int64(tile.Height)
	mask := classifyPixels(tile)
	for index := range mask {
		if !mask[index] {
			continue
		}
		found := removeComponent(mask, tile, index)
		if found.pixelCount < minPlantPixels {
			continue
		}
		detection.Plants = append(detection.Plants, Plant{
			EastMillimeters:         tileMillimeters*int64(tile.Column) + tileMillimeters*found.sumX/(found.pixelCount*width),
			SouthMillimeters:        tileMillimeters*int64(tile.Row) + tileMillimeters*found.sumY/(found.pixelCount*height),
			CanopySquareMillimeters: tileMillimeters * tileMillimeters * found.pixelCount / (width * height),
		})
	}
	return emitJSON(ctx, key, detection)
}

// classifyPixels reports for each pixel whether it is vegetation.
func classifyPixels(tile Tile) []bool {
	mask := make([]bool, tile.Width*tile.Height)
	for index := range mask {
		red, green, blue := int(tile.Pixels[3*index]), int(tile.Pixels[3*index+1]), int(tile.Pixels[3*index+2])
		mask[index] = 100*(2*green-red-blue) > excessGreenPercent*(red+green+blue)
	}
	return mask
}

type component struct{ pixelCount, sumX, sumY int64 }

// removeComponent clears and measures the 4-connected component of mask that contains startIndex.
func removeComponent(mask []bool, tile Tile, startIndex int) (found component) {
	bounds := image.Rect(0, 0, tile.Width, tile.Height)
	mask[startIndex] = false
	for stack := []image.Point{{startIndex % tile.Width, startIndex / tile.Width}}; len(stack) > 0; {
		pixel := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		found = component{found.pixelCount + 1, found.sumX + int64(pixel.X), found.sumY + int64(pixel.Y)}
		for _, offset := range [...]image.Point{{1, 0}, {-1, 0}, {0, 1}, {0, -1}} {
			if next := pixel.Add(offset); next.In(bounds) && mask[next.Y*tile.Width+next.X] {
				mask[next.Y*tile.Width+next.X] = false
				stack = append(stack, next)
			}
		}
	}
	return found
}
