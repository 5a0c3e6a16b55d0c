package e2e

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"net/http"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

type jsonObject = map[string]any

type jsonPosition struct {
	Sequence uint64 `json:"sequence,string"`
	Hash     uint64 `json:"hash,string"`
}

// jsonResponse has the fields of all procedures that a jsonDriver calls.
type jsonResponse struct {
	Message           string
	ID                string
	IsUnconfirmed     bool
	Position          jsonPosition
	Positions         []jsonPosition
	Runs              []jsonRun
	PipelineID        string
	SpooledCount      uint64 `json:"spooledCount,string"`
	AcknowledgedCount json.Number
	Hash              uint64 `json:"hash,string"`
	Results           []struct {
		ID, Stage, Key     string
		Partition          int
		Sequence           uint64 `json:"sequence,string"`
		Payload, BinaryKey []byte
	}
}

// jsonDriver follows the steps that docs/api.md gives for a client in another language.
type jsonDriver struct {
	*cluster
	config  sessionConfig
	http    *http.Client
	address string
	// service replaces FurrowService, if it is set.
	service string
	// target holds the fields that every request repeats.
	target    jsonObject
	positions []jsonPosition
	runs      []jsonRun
}

type jsonRun struct{ ID string }

func newJSONDriver(c *cluster, config sessionConfig) (*jsonDriver, error) {
	d := &jsonDriver{cluster: c, config: config, http: c.newHTTPClient()}
	var pipeline jsonResponse
	var err error
	for _, d.address = range config.Addresses {
		if pipeline, err = d.callProcedure("GetPipeline", jsonObject{"name": config.Pipeline, "confirm": true}); !pipeline.IsUnconfirmed {
			break
		}
	}
	d.target = jsonObject{"pipeline": config.Pipeline, "pipelineId": pipeline.ID}
	return d, err
}

// callProcedure repeats a request while it fails with HTTP status 503.
func (d *jsonDriver) callProcedure(procedure string, fields jsonObject) (decoded jsonResponse, err error) {
	maps.Copy(fields, d.target)
	body, err := json.Marshal(fields)
	require.NoError(d.t, err)
	var status int
	d.waitUntil(procedure+" has a final answer", func() bool {
		url := "https://" + d.address + "/furrow.v1." + cmp.Or(d.service, "FurrowService") + "/" + procedure
		request, err := http.NewRequestWithContext(d.t.Context(), http.MethodPost, url, bytes.NewReader(body))
		require.NoError(d.t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + d.config.Token}}
		response, err := d.http.Do(request)
		require.NoError(d.t, err)
		defer response.Body.Close()
		status, decoded = response.StatusCode, jsonResponse{}
		require.NoError(d.t, json.NewDecoder(response.Body).Decode(&decoded))
		return status != http.StatusServiceUnavailable
	})
	if status != http.StatusOK {
		return decoded, errors.New(decoded.Message)
	}
	return decoded, nil
}

func openJSONProducer(c *cluster, config sessionConfig) (producerDriver, error) {
	d, err := newJSONDriver(c, config)
	if err != nil || config.Name == "" {
		return d, err
	}
	d.target["producer"] = config.Name
	response, err := d.callProcedure("GetProducer", jsonObject{})
	if d.positions, d.runs = response.Positions, response.Runs; !config.Append {
		clear(d.positions)
	}
	return d, err
}

func openJSONConsumer(c *cluster, config sessionConfig) (consumerDriver, error) {
	d, err := newJSONDriver(c, config)
	d.target["consumer"], d.target["deadLetters"] = config.Name, config.DeadLetters
	return d, err
}

func (d *jsonDriver) publishMessages(messages []testMessage, _ bool) error {
	batches := map[int][]jsonObject{}
	for _, message := range messages {
		partition := task.SelectPartition(string(message.Key), max(1, len(d.positions)))
		batches[partition] = append(batches[partition], jsonObject{"key": string(message.Key), "payload": message.Payload})
	}
	if d.config.Name == "" {
		_, err := d.callProcedure("Publish", jsonObject{"messages": batches[0]})
		return err
	}
	for partition, batch := range batches {
		previous := d.positions[partition]
		response, err := d.callProcedure("Publish", jsonObject{
			"messages": batch, "firstSequence": previous.Sequence + 1, "previousHash": previous.Hash, "runId": d.runs[partition].ID,
		})
		if err != nil {
			return err
		}
		d.positions[partition] = jsonPosition{previous.Sequence + uint64(len(batch)), response.Position.Hash}
	}
	return nil
}

func (d *jsonDriver) closeProducer() error {
	_, err := d.callProcedure("GetPipeline", jsonObject{"name": d.config.Pipeline, "id": d.target["pipelineId"], "confirm": true})
	return err
}

func (d *jsonDriver) receiveResults(count int) ([]testResult, error) {
	return d.pollResults(count, func() (results []testResult, _ error) {
		response, err := d.callProcedure("Fetch", jsonObject{"maxCount": count, "waitMs": 1000})
		for _, result := range response.Results {
			message := testMessage{append(result.BinaryKey, result.Key...), result.Payload}
			results = append(results, testResult{message, result.ID, result.Stage, result.Partition, result.Sequence})
		}
		return results, err
	})
}

func (d *jsonDriver) acknowledgeResults(results []testResult) error {
	var cursors []jsonObject
	for _, result := range results {
		cursors = append(cursors, jsonObject{"stage": result.Stage, "partition": result.Partition, "sequence": result.Sequence, "resultId": result.ID})
	}
	_, err := d.callProcedure("Acknowledge", jsonObject{"cursors": cursors})
	return err
}

type jsonSpoolDriver struct {
	*jsonDriver
	position jsonPosition
}

func openJSONSpool(c *cluster, config sessionConfig) (producerDriver, error) {
	d := &jsonSpoolDriver{jsonDriver: &jsonDriver{cluster: c, config: config, http: c.newHTTPClient(), address: config.Addresses[0], service: "SpoolService"}}
	d.target = jsonObject{"pipeline": config.Pipeline, "producer": cmp.Or(config.Name, rand.Text()), "isAppending": config.Name != "" && config.Append}
	response, err := d.callProcedure("Spool", jsonObject{"minSpooledCount": config.MinSpooledCount})
	if d.target["pipelineId"] = response.PipelineID; config.Append {
		d.position = jsonPosition{response.SpooledCount, response.Hash}
	}
	return d, err
}

func (d *jsonSpoolDriver) publishMessages(messages []testMessage, _ bool) error {
	var batch []jsonObject
	for _, message := range messages {
		batch = append(batch, jsonObject{"key": string(message.Key), "payload": message.Payload})
	}
	response, err := d.callProcedure("Spool", jsonObject{"messages": batch, "firstSequence": d.position.Sequence + 1, "minSpooledCount": d.position.Sequence})
	if err == nil {
		d.position.Sequence = response.SpooledCount
	}
	return err
}

func (d *jsonSpoolDriver) closeProducer() error {
	_, err := d.callProcedure("Spool", jsonObject{"minSpooledCount": d.position.Sequence, "isFinal": d.config.Name == ""})
	return err
}
