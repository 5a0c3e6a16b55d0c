package cropsurvey

import (
	"encoding/json"
	"fmt"

	"furrow.example/furrow/task"
	"furrow.example/furrow/task/tasktest"
)

// ComputeLocally runs the four stages in this process, without a cluster or faults. ingestSettings is the config of
// the ingest stage.
func ComputeLocally(images []Image, ingestSettings map[string]string) (*YieldMap, error) {
	return runHandlers(images, ingestSettings, "ingest", "find_plants", "sum_plots", "yield_map")
}

func runHandlers(images []Image, ingestSettings map[string]string, handlerNames ...string) (*YieldMap, error) {
	var stages []*tasktest.Driver
	for _, name := range handlerNames {
		driver, err := tasktest.Start(Handlers()["cropsurvey."+name], task.Config{Settings: ingestSettings})
		if err != nil {
			return nil, err
		}
		stages = append(stages, driver)
	}

	yieldMap := &YieldMap{}
	for _, input := range images {
		payload, err := input.Load()
		if err != nil {
			return nil, err
		}
		key := input.Name
		for _, stage := range stages {
			outputs, err := stage.Process(task.Message{Key: key, Payload: payload})
			if err != nil {
				return nil, fmt.Errorf("process %s: %w", input.Name, err)
			}
			key, payload = outputs[0].Key, outputs[0].Payload // Every stage emits one message for each input.
		}
		var update MapUpdate
		if err := json.Unmarshal(payload, &update); err != nil {
			return nil, err
		}
		yieldMap.Apply(update)
	}
	return yieldMap, nil
}
