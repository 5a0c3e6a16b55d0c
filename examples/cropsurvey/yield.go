package cropsurvey

import (
	"encoding/json"
	"maps"

	"furrow.example/furrow/task"
)

// The yield model is linear in plant count and canopy area. Its coefficients are illustrative, not calibrated.
const (
	gramsPerPlant             = 30
	gramsPerCanopySquareMeter = 2200
)

// MapUpdate is the result for one tile: the plots that it has changed, and the field's totals so far.
type MapUpdate struct {
	Census
	Totals Totals `json:"totals"`
}

// Totals describes the whole field.
type Totals struct {
	TileCount  int64 `json:"tile_count"`
	PlantCount int64 `json:"plant_count"`
	YieldGrams int64 `json:"yield_g"`
}

// YieldMap is the state of the last stage. A consumer rebuilds it from the results with Apply.
type YieldMap struct {
	Plots  map[Cell]Plot
	Totals Totals
}

// Apply merges the next result into m.
func (m *YieldMap) Apply(update MapUpdate) {
	if m.Plots == nil {
		m.Plots = map[Cell]Plot{}
	}
	for _, plot := range update.Plots {
		m.Plots[plot.Cell] = plot
	}
	m.Totals = update.Totals
}

// Equal reports whether both maps have the same plots and totals.
func (m *YieldMap) Equal(other *YieldMap) bool {
	return m.Totals == other.Totals && maps.Equal(m.Plots, other.Plots)
}

func estimateYield(ctx task.Context, yieldMap *YieldMap, message task.Message) error {
	update := MapUpdate{Totals: yieldMap.Totals}
	if err := json.Unmarshal(message.Payload, &update.Census); err != nil {
		return err
	}
	update.Totals.TileCount++
	for index := range update.Plots {
		plot := &update.Plots[index]
		plot.YieldGrams = gramsPerPlant*plot.PlantCount + gramsPerCanopySquareMeter*plot.CanopySquareMillimeters/1_000_000
		previous := yieldMap.Plots[plot.Cell]
		update.Totals.PlantCount += plot.PlantCount - previous.PlantCount
		update.Totals.YieldGrams += plot.YieldGrams - previous.YieldGrams
	}
	yieldMap.Apply(update)
	return emitJSON(ctx, message.Key, update)
}
