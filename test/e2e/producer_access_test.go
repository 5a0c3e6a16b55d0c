package e2e

import (
	"net/http"
	"testing"
)

func TestPublishTokenUsesOnlyItsOwnProducers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	c.runCommand("line-1\n", "publish", "survey", "--producer", "drone1-camera")

	token := c.createToken("publish", "--producer", "drone2-")
	arguments := []string{"publish", "survey", "--config", c.writeConfig(token), "--address", c.nodes[0].APIAddress}
	c.requireFailure("PERMISSION_DENIED.*--producer", "other\n", append(arguments, "--producer", "drone1-camera", "--append")...)
	c.requireFailure("PERMISSION_DENIED.*--producer", "other\n", append(arguments, "--producer", "drone1-camera", "--spool")...)
	for procedure, fields := range map[string]string{"Publish": `, "firstSequence": 2, "messages": [{}]`, "GetProducer": "", "ForgetProducer": ""} {
		c.postJSON(token, procedure, `{"pipeline": "survey", "producer": "drone1-camera"`+fields+"}", http.StatusForbidden)
	}
	c.postJSON(c.createToken("publish"), "GetProducer", `{"pipeline": "survey", "producer": "spool:node1"}`, http.StatusForbidden)

	c.runCommand("line-2\n", append(arguments, "--producer", "drone2-camera")...)
	c.runCommand("line-3\n", arguments...)
	c.runCommand("line-4\n", append(arguments, "--spool")...)
	c.requireResults("survey", 1, 4)
}
