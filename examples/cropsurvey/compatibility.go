package cropsurvey

import (
	"encoding/json"

	"furrow.example/furrow/task"
)

// These handlers keep the pipelines of release 53e6b59 running. Their aggregate stage has a snapshot, which keyed code
// cannot continue, and takes the key of its results from its inputs.

func findPlantsByImage(ctx task.Context, message task.Message) error {
	return emitDetection(ctx, message.Key, message.Payload)
}

func sumPlotsInMemory(ctx task.Context, totals *map[Cell]Plot, message task.Message) error {
	var detection Detection
	if err := json.Unmarshal(message.Payload, &detection); err != nil {
		return err
	}
	if *totals == nil {
		*totals = map[Cell]Plot{}
	}
	census := countPlants(detection)
	for index := range census.Plots {
		plot := &census.Plots[index]
		plot.addPlants((*totals)[plot.Cell])
		(*totals)[plot.Cell] = *plot
	}
	return emitJSON(ctx, message.Key, census)
}
