package cropsurvey

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"image"
	_ "image/jpeg" // Registers the decoder.
	_ "image/png"  // Registers the decoder.
	"regexp"
	"strconv"

	"golang.org/x/image/draw"

	"furrow.example/furrow/task"
)

const (
	// maxTilePixels is the side to which larger images are reduced before they cross the radio again.
	maxTilePixels = 256
	// maxImagePixels bounds the memory that decoding one image takes.
	maxImagePixels = 64_000_000
)

var positionPattern = regexp.MustCompile(`(?i)(?:^|[^a-z0-9])r(\d{1,3})[_-]?c(\d{1,3})(?:\D|$)`)

// Tile is a decoded image at its position in the field. It is encoded as one line of JSON followed by Pixels.
type Tile struct {
	Source
	Cell
	Width  int `json:"width"`
	Height int `json:"height"`
	// Pixels holds the red, green and blue byte of each pixel, row by row.
	Pixels []byte `json:"-"`
}

func decodeTile(payload []byte) (tile Tile, err error) {
	header, pixels, _ := bytes.Cut(payload, []byte("\n"))
	if err := json.Unmarshal(header, &tile); err != nil {
		return tile, fmt.Errorf("decode tile header: %w", err)
	}
	if tile.Pixels = pixels; len(pixels) != 3*tile.Width*tile.Height {
		return tile, fmt.Errorf("tile %q has %d bytes for %dx%d pixels", tile.Name, len(pixels), tile.Width, tile.Height)
	}
	return tile, nil
}

// newIngestTask returns a task whose state is the number of images so far. The message key is the image's name.
func newIngestTask(config task.Config) (task.Task, error) {
	columnCount, err := strconv.Atoi(cmp.Or(config.Settings["columns"], "1"))
	if err != nil || columnCount < 1 {
		return nil, fmt.Errorf("config columns is %q; expected a positive whole number", config.Settings["columns"])
	}
	return task.Stateful(func(ctx task.Context, imageCount *int, message task.Message) error {
		tile := Tile{Cell: locateTile(message.Key, *imageCount, columnCount)}
		*imageCount++
		tile.Name = cmp.Or(message.Key, fmt.Sprint("image ", *imageCount))
		if err := tile.decodeImage(message.Payload); err != nil {
			tile.Error = err.Error()
		}
		header, err := json.Marshal(tile)
		ctx.Emit(tile.Name, append(append(header, '\n'), tile.Pixels...))
		return err
	})(config)
}

// locateTile reads the position from a name such as r03_c12.jpg. Other images fill the rows in order of arrival.
func locateTile(name string, imageIndex, columnCount int) Cell {
	match := positionPattern.FindStringSubmatch(name)
	if match == nil {
		return Cell{Row: imageIndex / columnCount, Column: imageIndex % columnCount}
	}
	row, _ := strconv.Atoi(match[1])
	column, _ := strconv.Atoi(match[2])
	return Cell{Row: row, Column: column}
}

func (t *Tile) decodeImage(encoded []byte) error {
	size, _, err := image.DecodeConfig(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	if int64(size.Width)*int64(size.Height) > maxImagePixels {
		return fmt.Errorf("image of %dx%d pixels exceeds the limit of %d pixels", size.Width, size.Height, maxImagePixels)
	}
	decoded, _, err := image.Decode(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	t.Width, t.Height = min(size.Width, maxTilePixels), min(size.Height, maxTilePixels)
	scaled := image.NewRGBA(image.Rect(0, 0, t.Width, t.Height))
	draw.ApproxBiLinear.Scale(scaled, scaled.Bounds(), decoded, decoded.Bounds(), draw.Src, nil)
	t.Pixels = make([]byte, 0, 3*t.Width*t.Height)
	for offset := 0; offset < len(scaled.Pix); offset += 4 {
		t.Pixels = append(t.Pixels, scaled.Pix[offset:offset+3]...)
	}
	return nil
}
