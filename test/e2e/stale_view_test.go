package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatYAMLRequest(name, stages, otherFields string) string {
	return fmt.Sprintf(`{"yaml": "{name: %s, stages: [{name: a, handler: identity%s}]}"%s}`, name, stages, otherFields)
}

func TestStaleNodeGivesNoFinalOrConfirmedAnswer(t *testing.T) {
	t.Parallel()
	c := startPartitionableCluster(t, 4)
	token, majorityAddress := c.createToken("admin"), c.nodes[1].APIAddress
	c.runCommand("{name: updated, stages: [{name: a, handler: identity}]}", "pipeline", "submit", "-", "--address", c.nodes[0].APIAddress)
	c.waitUntilHealthy("updated")
	c.isolateNodes([]string{c.nodes[0].Name})
	c.waitUntil("the majority has updated the pipeline", func() bool {
		_, err := c.tryCommand("{name: updated, stages: [{name: a, handler: identity}, {name: b, inputs: [a], handler: identity}]}",
			"pipeline", "update", "-", "--address", majorityAddress)
		return err == nil
	})
	c.runCommand("{name: added, stages: [{name: a, handler: identity}]}", "pipeline", "submit", "-", "--address", majorityAddress)

	c.postJSON(token, "GetPipeline", `{"name": "added"}`, http.StatusServiceUnavailable)
	c.postJSON(token, "DeletePipeline", `{"name": "added"}`, http.StatusServiceUnavailable)
	c.postJSON(token, "Fetch", `{"pipeline": "updated", "stage": "b", "consumer": "reader"}`, http.StatusServiceUnavailable)
	c.postJSON(token, "DrainNode", `{"name": "unknown"}`, http.StatusServiceUnavailable)
}

func TestUpdateRetryReportsAnExistingRevision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	token := c.createToken("admin")
	for _, isRecreated := range []bool{false, true} {
		c.runCommand("{name: survey, stages: [{name: a, handler: identity}]}", "pipeline", "submit", "-")
		request := formatYAMLRequest("survey", ", max_attempts: 9", `, "requestId": "release-2"`)
		if isRecreated { // Only the id of the second pipeline makes the request a new one.
			require.Contains(t, c.postJSON(token, "UpdatePipeline", request, http.StatusConflict), "updated an earlier pipeline")
			var recreated struct{ ID, Revision string }
			require.NoError(t, json.Unmarshal([]byte(c.postJSON(token, "GetPipeline", `{"name": "survey"}`, http.StatusOK)), &recreated))
			require.Equal(t, "1", recreated.Revision)
			request = formatYAMLRequest("survey", ", max_attempts: 9", `, "requestId": "release-2", "id": "`+recreated.ID+`"`)
		}
		for range 2 {
			var reported, stored struct{ Revision string }
			require.NoError(t, json.Unmarshal([]byte(c.postJSON(token, "UpdatePipeline", request, http.StatusOK)), &reported))
			require.NoError(t, json.Unmarshal([]byte(c.postJSON(token, "GetPipeline", `{"name": "survey"}`, http.StatusOK)), &stored))
			require.Equal(t, []string{"2", "2"}, []string{reported.Revision, stored.Revision})
		}
		c.runCommand("", "pipeline", "delete", "survey")
	}
}
