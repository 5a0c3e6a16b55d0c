package taskstatus

import "fmt"

// Consumer describes one consumer of a task's results or dead letters.
type Consumer struct {
	// Name is empty in the entry for messages that wait for their first consumer.
	Name          string
	IsDeadLetters bool
	// IsStageScoped means that the consumer has always named the stage that it reads.
	IsStageScoped bool
	// AcknowledgedCount includes MissedCount, the messages that were released before the consumer first subscribed.
	AcknowledgedCount, MissedCount, UnacknowledgedCount uint64
}

// DescribeBacklog says which messages wait for the consumer.
func (c Consumer) DescribeBacklog() string {
	output := "results"
	if c.IsDeadLetters {
		output = "dead letters"
	}
	if c.Name == "" {
		return fmt.Sprintf("%d %s have no consumer", c.UnacknowledgedCount, output)
	}
	return fmt.Sprintf("consumer %q has not acknowledged %d %s", c.Name, c.UnacknowledgedCount, output)
}

// FindSlowestConsumer returns the consumer of results, or of dead letters, with the most unacknowledged messages, or
// nil if all are acknowledged.
func FindSlowestConsumer(consumers []Consumer, isDeadLetters bool) (slowest *Consumer) {
	var maxCount uint64
	for index, consumer := range consumers {
		if consumer.IsDeadLetters == isDeadLetters && consumer.UnacknowledgedCount > maxCount {
			slowest, maxCount = &consumers[index], consumer.UnacknowledgedCount
		}
	}
	return slowest
}
