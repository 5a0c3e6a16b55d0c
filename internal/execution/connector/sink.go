package connector

import (
	"errors"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

// sink writes to an external system.
type sink interface {
	// writeMessages writes a prefix of messages, and at least one unless it fails. It calls report for each, in order, once the
	// system has stored it or has refused it for good. It returns the error of report, or one for which the next message must wait.
	writeMessages(messages []task.Message, report reportFunc) error
	close()
}

type reportFunc func(refusal error) error

type sinkBackend struct {
	*instance
	sink sink
	// maxMessageCount keeps a batch within the timeout on a slow link, where it would otherwise fail for ever.
	maxMessageCount int
}

func (b *sinkBackend) Start() (_ executor.Traits, err error) {
	switch settings := b.stage.Sink; {
	case settings.Postgres != nil:
		b.sink, err = newPostgresSink(b.instance, settings.Postgres)
	case settings.Http != nil:
		b.sink, err = newHTTPSink(b.instance, settings.Http)
	case settings.Mqtt != nil:
		b.sink, err = newMQTTSink(b.instance, settings.Mqtt)
	default:
		err = errors.New("this node does not know the kind of the sink; upgrade it")
	}
	return executor.Traits{IsStateless: true}, err
}

func (b *sinkBackend) Process(steps []executor.Step, report func(executor.Result) error) error {
	messages, startTime := make([]task.Message, min(len(steps), b.maxMessageCount)), time.Now()
	for index := range messages {
		messages[index] = steps[index].Message
	}
	var reportError error
	reportedCount := 0
	err := b.sink.writeMessages(messages, func(refusal error) error {
		var result executor.Result
		if message := messages[reportedCount]; refusal != nil {
			cause := b.formatDetail(refusal.Error())
			if b.logger.Printf("message %s was refused: %s", escapeText(message.ID), cause); !b.stage.DeadLetter {
				reportError = errors.New(cause)
				return reportError
			}
			result.DeadLetters = []executor.Output{{Key: message.Key, Payload: message.Payload}}
		}
		reportedCount++
		reportError = report(result)
		return reportError
	})
	if duration := time.Since(startTime); duration >= b.timeout/2 {
		b.maxMessageCount = max(1, len(messages)/8)
	} else if err == nil && duration < b.timeout/8 {
		b.maxMessageCount = max(b.maxMessageCount, 2*len(messages))
	}
	if err == nil || reportError != nil {
		return reportError
	}
	return b.newRetry(err)
}

func (b *sinkBackend) Close() {
	if b.cancel(); b.sink != nil {
		b.sink.close()
	}
}
