package cropsurvey

import (
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"io"
	"math"

	"golang.org/x/image/font"
	"golang.org/x/image/font/basicfont"
	"golang.org/x/image/math/fixed"
)

const (
	mapPixels       = 720
	legendPixels    = 44
	metersPerDegree = 111_320
)

// TonnesPerHectare returns the plot's yield per area.
func (p Plot) TonnesPerHectare() float64 {
	return float64(p.YieldGrams) * 10_000 / (plotMillimeters * plotMillimeters)
}

// WritePNG draws the map, north up, above a color scale from zero to the best plot.
func (m *YieldMap) WritePNG(w io.Writer) error {
	var extent image.Rectangle
	maxYield := 0.1
	for cell, plot := range m.Plots {
		extent = extent.Union(image.Rect(cell.Column, cell.Row, cell.Column+1, cell.Row+1))
		maxYield = max(maxYield, plot.TonnesPerHectare())
	}
	scale := max(1, mapPixels/max(1, extent.Dx(), extent.Dy()))
	width, height := max(mapPixels, extent.Dx()*scale), extent.Dy()*scale
	canvas := image.NewRGBA(image.Rect(0, 0, width, height+legendPixels))
	fillRectangle := func(x, y, width, height int, fill color.Color) {
		draw.Draw(canvas, image.Rect(x, y, x+width, y+height), image.NewUniform(fill), image.Point{}, draw.Src)
	}
	fillRectangle(0, 0, width, height+legendPixels, color.White)
	fillRectangle(0, 0, extent.Dx()*scale, height, getScaleColor(0))
	for cell, plot := range m.Plots {
		fillRectangle((cell.Column-extent.Min.X)*scale, (cell.Row-extent.Min.Y)*scale, scale, scale, getScaleColor(plot.TonnesPerHectare()/maxYield))
	}

	const scaleLeft, scaleWidth = 24, 200
	for x := range scaleWidth {
		fillRectangle(scaleLeft+x, height+14, 1, 16, getScaleColor(float64(x)/scaleWidth))
	}
	drawText := func(x int, text string) {
		(&font.Drawer{Dst: canvas, Src: image.Black, Face: basicfont.Face7x13, Dot: fixed.P(x, height+27)}).DrawString(text)
	}
	drawText(scaleLeft-14, "0")
	drawText(scaleLeft+scaleWidth+8, fmt.Sprintf("%.1f t/ha     %d tiles, %d plants, %d kg",
		maxYield, m.Totals.TileCount, m.Totals.PlantCount, m.Totals.YieldGrams/1000))
	return png.Encode(w, canvas)
}

// getScaleColor maps a fraction from 0 to 1 to a color from brown through yellow to green.
func getScaleColor(fraction float64) color.RGBA {
	from, to, position := color.RGBA{R: 140, G: 81, B: 10}, color.RGBA{R: 246, G: 232, B: 150}, 2*fraction
	if position > 1 {
		from, to, position = to, color.RGBA{G: 104, B: 55}, position-1
	}
	blend := func(a, b uint8) uint8 { return uint8(float64(a) + position*(float64(b)-float64(a))) }
	return color.RGBA{R: blend(from.R, to.R), G: blend(from.G, to.G), B: blend(from.B, to.B), A: 255}
}

// Coordinates is a WGS 84 position in degrees.
type Coordinates struct{ Latitude, Longitude float64 }

// WriteGeoJSON writes one polygon for each plot. origin is the field's north-west corner.
func (m *YieldMap) WriteGeoJSON(w io.Writer, origin Coordinates) error {
	const plotDegrees = plotMillimeters / 1000.0 / metersPerDegree
	locateCorner := func(row, column int) [2]float64 {
		return [2]float64{
			origin.Longitude + float64(column)*plotDegrees/math.Cos(origin.Latitude*math.Pi/180),
			origin.Latitude - float64(row)*plotDegrees,
		}
	}
	type object = map[string]any
	features := []object{}
	for _, plot := range sortPlots(m.Plots) {
		north, west := plot.Row, plot.Column
		ring := [][2]float64{
			locateCorner(north, west), locateCorner(north+1, west), locateCorner(north+1, west+1), locateCorner(north, west+1), locateCorner(north, west),
		}
		features = append(features, object{
			"type":       "Feature",
			"geometry":   object{"type": "Polygon", "coordinates": [][][2]float64{ring}},
			"properties": object{"plant_count": plot.PlantCount, "yield_t_per_ha": plot.TonnesPerHectare()},
		})
	}
	return json.NewEncoder(w).Encode(object{"type": "FeatureCollection", "features": features})
}
