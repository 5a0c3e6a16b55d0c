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
	var stages []*tasktest.Driver
	for _, stage := range []string{"ingest", "detect", "aggregate", "yield_map"} {
		driver, err := tasktest.Start(Handlers()["cropsurvey."+stage], task.Config{Stage: stage, Settings: ingestSettings})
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
		for _, stage := range stages {
			outputs, err := stage.Process(task.Message{Key: input.Name, Payload: payload})
			if err != nil {
				return nil, fmt.Errorf("process %s: %w", input.Name, err)
			}
			payload = outputs[0].Payload // Every stage emits one message for each input.
		}
		var update MapUpdate
		if err := json.Unmarshal(payload, &update); err != nil {
			return nil, err
		}
		yieldMap.Apply(update)
	}
	return yieldMap, nil
}
