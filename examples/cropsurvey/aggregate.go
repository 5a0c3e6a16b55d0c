package cropsurvey

import (
	"cmp"
	"encoding/json"
	"fmt"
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

// sumPlots keeps one entry per plot under the key of the field, so a step reads and replicates only the plots of its tile.
func sumPlots(ctx task.Context, entries task.Entries, message task.Message) error {
	var detection Detection
	if err := json.Unmarshal(message.Payload, &detection); err != nil {
		return err
	}
	census := countPlants(detection)
	for index := range census.Plots {
		plot := &census.Plots[index]
		name := fmt.Sprintf("%d,%d", plot.Row, plot.Column)
		if stored, found := entries.Get(name); found {
			var previous Plot
			if err := json.Unmarshal(stored, &previous); err != nil {
				return err
			}
			plot.addPlants(previous)
		}
		encoded, err := json.Marshal(plot)
		if err != nil {
			return err
		}
		entries.Put(name, encoded)
	}
	return emitJSON(ctx, detection.Name, census)
}

// countPlants returns the plots of one tile, with only the plants of that tile.
func countPlants(detection Detection) Census {
	plots := map[Cell]Plot{}
	for _, plant := range detection.Plants {
		cell := Cell{Row: int(plant.SouthMillimeters / plotMillimeters), Column: int(plant.EastMillimeters / plotMillimeters)}
		plot := Plot{Cell: cell, PlantCount: 1, CanopySquareMillimeters: plant.CanopySquareMillimeters}
		plot.addPlants(plots[cell])
		plots[cell] = plot
	}
	return Census{Source: detection.Source, Plots: sortPlots(plots)}
}

func (p *Plot) addPlants(other Plot) {
	p.PlantCount += other.PlantCount
	p.CanopySquareMillimeters += other.CanopySquareMillimeters
}

func sortPlots(plots map[Cell]Plot) []Plot {
	return slices.SortedFunc(maps.Values(plots), func(a, b Plot) int {
		return cmp.Or(cmp.Compare(a.Row, b.Row), cmp.Compare(a.Column, b.Column))
	})
}
