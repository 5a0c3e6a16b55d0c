// Package audit checks Furrow's promises from outside. It loads a running cluster through the public client, records
// what the clients send and receive, and checks that history. It shares no code with package checker or the testbed.
package audit

import (
	"fmt"
	"time"

	"furrow.example/furrow/errcode"
)

// History is everything that the clients of one run sent and received.
type History struct {
	// Publications holds each producer's messages in the order of publishing.
	Publications [producerCount][]Publication
	// Deliveries holds each consumer's results in the order of receipt. Consumer 0 stays connected. Consumer 1
	// commits its cursor and reconnects periodically.
	Deliveries  [consumerCount][]Delivery
	Submissions []Submission
	Samples     []TaskSample
	// FinalPipelines holds the names of the pipelines that existed after the drain.
	FinalPipelines []string
	// Errors holds the failures of calls that are promised to outlast node faults.
	Errors []string
}

// Publication is one published message. Its payload follows from its producer and its index.
type Publication struct {
	Key    string
	SentAt time.Time
	// AcknowledgedAt is zero if the message was never acknowledged.
	AcknowledgedAt time.Time
}

// Task names one partition of a stage.
type Task struct {
	Stage     string
	Partition int
}

func (t Task) String() string { return fmt.Sprintf("%s/%d", t.Stage, t.Partition) }

// Result is the part of a delivery on which all consumers must agree.
type Result struct {
	Task     Task
	Sequence uint64
	Epoch    uint64
	ID, Key  string
	// Header is the payload without its padding: the counts that the stages prepended, the producer and the index.
	Header          string
	HasValidPadding bool
}

// Delivery is one result that a consumer received.
type Delivery struct {
	Result
	ReceivedAt time.Time
}

// Submission is one attempt to create a pipeline.
type Submission struct {
	Name               string
	SentAt, AnsweredAt time.Time
	// Error is empty if the submission succeeded.
	Error string
	Code  errcode.Code
}

// TaskSample is the status of one task at one time.
type TaskSample struct {
	Task                   Task
	RequestedAt, SampledAt time.Time
	Epoch                  uint64
	Node, State, Reason    string
}
