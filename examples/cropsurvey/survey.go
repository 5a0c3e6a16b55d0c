// Package cropsurvey is a four-stage pipeline that turns aerial image tiles into a yield map.
//
//	ingest     JPEG or PNG  -> Tile       decodes the image and places it in the field
//	detect     Tile         -> Detection  finds plants by excess-green index and connected components
//	aggregate  Detection    -> Census     sums the plants of each plot over all tiles
//	yield_map  Census       -> MapUpdate  estimates the yield of each plot and of the field
//
// Lengths and areas are integers, so the map does not depend on the order in which tiles arrive.
package cropsurvey

import (
	_ "embed"
	"encoding/json"

	"furrow.example/furrow/task"
)

// PipelineFile is the definition of the pipeline.
//
//go:embed pipeline.yaml
var PipelineFile []byte

const (
	// tileMillimeters is the side of the square of ground that one image shows.
	tileMillimeters = 2000
	// plotMillimeters is the side of one cell of the map. Plots cross the borders of tiles.
	plotMillimeters = 800
	// fieldKey is the key of every Detection. Tiles that share a plot must share a key, and thus its state.
	fieldKey = "field"
)

// Handlers returns the handlers that the pipeline file names, and those of compatibility.go.
func Handlers() task.Registry {
	return task.Registry{
		"cropsurvey.ingest":      newIngestTask,
		"cropsurvey.find_plants": task.Stateless(findPlants),
		"cropsurvey.sum_plots":   task.KeyedEntries(sumPlots),
		"cropsurvey.yield_map":   task.Stateful(estimateYield),

		"cropsurvey.detect":    task.Stateless(findPlantsByImage),
		"cropsurvey.aggregate": task.Stateful(sumPlotsInMemory),
	}
}

// Source names the image that a message derives from.
type Source struct {
	Name string `json:"name"`
	// Error says why the image could not be read. Such an image passes through all stages and changes nothing.
	Error string `json:"error,omitempty"`
}

// Cell is a position in a grid whose origin is the field's north-west corner.
type Cell struct {
	Row    int `json:"row"`
	Column int `json:"column"`
}

func emitJSON(ctx task.Context, key string, value any) error {
	payload, err := json.Marshal(value)
	ctx.Emit(key, payload)
	return err
}
