package e2e

import (
	"context"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

// clientInterface is one of the ways in which a program publishes and consumes. Its errors contain the error code.
type clientInterface struct {
	name         string
	openProducer func(*cluster, sessionConfig) (producerDriver, error)
	// openSpool returns a producer that spools on the node at the first address.
	openSpool    func(*cluster, sessionConfig) (producerDriver, error)
	openConsumer func(*cluster, sessionConfig) (consumerDriver, error)
}

var clientInterfaces = []clientInterface{
	{"Go", openGoProducer, openGoSpool, openGoConsumer},
	{"Python", openPythonProducer, openPythonSpool, openPythonConsumer},
	{"CLI", openCLIProducer, openCLISpool, openCLIConsumer},
	{"JSON", openJSONProducer, openJSONSpool, openJSONConsumer},
}

// sessionConfig describes a producer or a consumer.
type sessionConfig struct {
	Pipeline, Name      string
	Append, DeadLetters bool
	MinSpooledCount     uint64
	// Addresses are the only nodes that the client uses, in order of preference.
	Addresses        []string
	Token, Authority string
}

type testMessage struct{ Key, Payload []byte }

type testResult struct {
	testMessage
	ID, Stage string
	Partition int
	Sequence  uint64
}

type producerDriver interface {
	// publishMessages returns nil when the interface reports success. The CLI does that only by exiting, so unless isLast
	// it returns at once.
	publishMessages(messages []testMessage, isLast bool) error
	closeProducer() error
}

type consumerDriver interface {
	// receiveResults returns the first count unacknowledged results.
	receiveResults(count int) ([]testResult, error)
	// acknowledgeResults is the last call of a consumer.
	acknowledgeResults(results []testResult) error
}

func (c *cluster) newBoundedContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

// pollResults repeats fetch, which does not acknowledge, until it returns count results.
func (c *cluster) pollResults(count int, fetch func() ([]testResult, error)) (results []testResult, err error) {
	c.waitUntil("a fetch is complete", func() bool {
		results, err = fetch()
		return err != nil || len(results) == count
	})
	return results, err
}

type goDriver struct {
	*cluster
	producer *client.Producer
	consumer *client.Consumer
}

func newGoClient(c *cluster, config sessionConfig) *client.Client {
	connection, err := client.New(client.Config{Addresses: config.Addresses, Token: config.Token, Authority: config.Authority, DisableDiscovery: true})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func openGoProducer(c *cluster, config sessionConfig) (producerDriver, error) {
	producerConfig := client.ProducerConfig{Pipeline: config.Pipeline, Name: config.Name, Append: config.Append}
	producer, err := newGoClient(c, config).NewProducer(c.newBoundedContext(), producerConfig)
	return goDriver{cluster: c, producer: producer}, err
}

func openGoConsumer(c *cluster, config sessionConfig) (consumerDriver, error) {
	consumerConfig := client.ConsumerConfig{Pipeline: config.Pipeline, Name: config.Name, DeadLetters: config.DeadLetters}
	consumer, err := newGoClient(c, config).NewConsumer(c.newBoundedContext(), consumerConfig)
	return goDriver{cluster: c, consumer: consumer}, err
}

type goSpoolDriver struct {
	*cluster
	producer *client.SpoolProducer
}

func openGoSpool(c *cluster, config sessionConfig) (producerDriver, error) {
	producer, err := newGoClient(c, config).NewSpoolProducer(c.newBoundedContext(), client.SpoolConfig{
		Address: config.Addresses[0], Pipeline: config.Pipeline, Name: config.Name, Append: config.Append, MinSpooledCount: config.MinSpooledCount,
	})
	return goSpoolDriver{c, producer}, err
}

func (d goSpoolDriver) publishMessages(messages []testMessage, _ bool) error {
	var converted []client.Message
	for _, message := range messages {
		converted = append(converted, client.Message{Key: string(message.Key), Payload: message.Payload})
	}
	return d.producer.Spool(d.newBoundedContext(), converted...)
}

func (d goSpoolDriver) closeProducer() error { return d.producer.Close(d.newBoundedContext()) }

func (d goDriver) publishMessages(messages []testMessage, _ bool) error {
	ctx := d.newBoundedContext()
	for _, message := range messages {
		if err := d.producer.Publish(ctx, client.Message{Key: string(message.Key), Payload: message.Payload}, nil); err != nil {
			return err
		}
	}
	return d.producer.Flush(ctx)
}

func (d goDriver) closeProducer() error { return d.producer.Close(d.newBoundedContext()) }

func (d goDriver) receiveResults(count int) (results []testResult, _ error) {
	ctx := d.newBoundedContext()
	for range count {
		result, err := d.consumer.Receive(ctx)
		if err != nil {
			return nil, err
		}
		results = append(results, testResult{testMessage{[]byte(result.Key), result.Payload}, result.ID, result.Stage, result.Partition, result.Sequence})
	}
	return results, nil
}

func (d goDriver) acknowledgeResults(results []testResult) error {
	for _, result := range results {
		d.consumer.Acknowledge(client.Result{ID: result.ID, Stage: result.Stage, Partition: result.Partition, Sequence: result.Sequence})
	}
	return d.consumer.Close(d.newBoundedContext())
}
