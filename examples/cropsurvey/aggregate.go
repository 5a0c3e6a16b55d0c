package cropsurvey

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"furrow.example/furrow/task"
)

// Census holds the totals of the plots that one tile has changed.
type Census struct {
	Source
	Plots []Plot `json:"plots"`
}

// Plot is one cell of the map.
type Plot struct {
	Cell
	PlantCount              int64 `json:"plant_count"`
	CanopySquareMillimeters int64 `json:"canopy_mm2"`
	// YieldGrams is set by the yield_map stage.
	YieldGrams int64 `json:"yield_g"`
}

func aggregatePlants(ctx task.Context, totals *map[Cell]Plot, message task.Message) error {
	var detection Detection
	if err := json.Unmarshal(message.Payload, &detection); err != nil {
		return err
	}
	if *totals == nil {
		*totals = map[Cell]Plot{}
	}
	changed := map[Cell]Plot{}
	for _, plant := range detection.Plants {
		cell := Cell{Row: int(plant.SouthMillimeters / plotMillimeters), Column: int(plant.EastMillimeters / plotMillimeters)}
		plot := (*totals)[cell]
		plot.Cell = cell
		plot.PlantCount++
		plot.CanopySquareMillimeters += plant.CanopySquareMillimeters
		(*totals)[cell], changed[cell] = plot, plot
	}
	return emitJSON(ctx, message.Key, Census{Source: detection.Source, Plots: sortPlots(changed)})
}

func sortPlots(plots map[Cell]Plot) []Plot {
	return slices.SortedFunc(maps.Values(plots), func(a, b Plot) int {
		return cmp.Or(cmp.Compare(a.Row, b.Row), cmp.Compare(a.Column, b.Column))
	})
}
