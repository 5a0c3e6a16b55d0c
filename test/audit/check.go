package audit

import (
	"fmt"
	"slices"

	"furrow.example/furrow/errcode"
)

// Promise names one checked property.
type Promise string

// The checked promises.
const (
	NoLoss         Promise = "acknowledged messages are delivered"
	ExactlyOnce    Promise = "each task processes each message once"
	SenderOrder    Promise = "messages keep their sender's order"
	Integrity      Promise = "results carry the published key and payload"
	NoRewind       Promise = "accepted output is never recomputed differently"
	SingleInstance Promise = "one instance of a task is accepted at a time"
	StableResults  Promise = "all consumers get the same results and unique ids"
	DurableCursor  Promise = "a consumer resumes at its committed cursor"
	Submissions    Promise = "accepted submissions persist and refused ones have no effect"
	Availability   Promise = "clients and tasks outlast node faults"
)

var promises = []Promise{
	NoLoss, ExactlyOnce, SenderOrder, Integrity, NoRewind, SingleInstance, StableResults, DurableCursor, Submissions, Availability,
}

// Violations holds the descriptions of the violations of each broken promise.
type Violations map[Promise][]string

func (v Violations) addf(promise Promise, format string, arguments ...any) {
	v[promise] = append(v[promise], fmt.Sprintf(format, arguments...))
}

// CheckHistory checks history against every promise.
func CheckHistory(history *History) Violations {
	violations := Violations{}
	for consumer := range consumerCount {
		checkMessages(history, consumer, violations)
		checkSequences(history, consumer, violations)
	}
	checkAgreement(history, violations)
	checkSamples(history, violations)
	checkSubmissions(history, violations)
	for _, description := range history.Errors {
		violations.addf(Availability, "%s", description)
	}
	return violations
}

// checkMessages compares the results of one consumer with the published messages.
func checkMessages(history *History, consumer int, violations Violations) {
	type path struct {
		finalStage string
		isDirect   bool
	}
	type stream struct {
		path
		key      string
		producer int
	}
	type message struct {
		path
		producer, index int
	}
	mergeCounts, ingestCounts, nextIndexes := map[stream]int{}, map[stream]int{}, map[stream]int{}
	isDelivered := map[message]bool{}
	for _, delivery := range history.Deliveries[consumer] {
		report := func(promise Promise, format string, arguments ...any) {
			violations.addf(promise, "consumer %d, %+v: %s", consumer, delivery.Result, fmt.Sprintf(format, arguments...))
		}
		parsed, isValid := parseHeader(delivery.Header)
		published := history.Publications[parsed.producer]
		if !isValid || !delivery.HasValidPadding || parsed.index >= len(published) || published[parsed.index].Key != delivery.Key {
			report(Integrity, "no such message was published")
			continue
		}
		route := path{delivery.Task.Stage, parsed.branchCount == 0}
		if isDelivered[message{route, parsed.producer, parsed.index}] {
			report(ExactlyOnce, "duplicate")
		}
		isDelivered[message{route, parsed.producer, parsed.index}] = true

		bothPaths := stream{path: path{finalStage: route.finalStage}, key: delivery.Key}
		if previous := swapValue(mergeCounts, bothPaths, parsed.mergeCount); parsed.mergeCount != previous+1 {
			report(ExactlyOnce, "merge count %d follows %d", parsed.mergeCount, previous)
		}
		if previous := swapValue(ingestCounts, stream{path: route, key: delivery.Key}, parsed.ingestCount); parsed.ingestCount != previous+1 {
			report(ExactlyOnce, "ingest count %d follows %d", parsed.ingestCount, previous)
		}
		if !route.isDirect && parsed.branchCount != parsed.ingestCount {
			report(ExactlyOnce, "branch count %d differs from ingest count %d", parsed.branchCount, parsed.ingestCount)
		}
		if next := swapValue(nextIndexes, stream{route, delivery.Key, parsed.producer}, parsed.index+1); parsed.index < next {
			report(SenderOrder, "index %d follows %d", parsed.index, next-1)
		}
	}
	for producer, publications := range history.Publications {
		for index, publication := range publications {
			for _, stage := range finalStages {
				for _, route := range []path{{stage, true}, {stage, false}} {
					if !publication.AcknowledgedAt.IsZero() && !isDelivered[message{route, producer, index}] {
						violations.addf(NoLoss, "consumer %d lacks message %d of producer %d on path %+v; it was acknowledged at %s",
							consumer, index, producer, route, formatTime(publication.AcknowledgedAt))
					}
				}
			}
		}
	}
}

func checkSequences(history *History, consumer int, violations Violations) {
	lastResults := map[Task]Result{}
	for _, delivery := range history.Deliveries[consumer] {
		previous := swapValue(lastResults, delivery.Task, delivery.Result)
		if delivery.Sequence != previous.Sequence+1 {
			violations.addf(DurableCursor, "consumer %d: %+v follows sequence %d", consumer, delivery.Result, previous.Sequence)
		}
		if delivery.Epoch < max(previous.Epoch, 1) {
			violations.addf(SingleInstance, "consumer %d: %+v follows epoch %d", consumer, delivery.Result, previous.Epoch)
		}
	}
}

// checkAgreement compares what different readers received from one task.
func checkAgreement(history *History, violations Violations) {
	type position struct {
		task     Task
		sequence uint64
	}
	type output struct {
		stage, key string
		count      int
	}
	results, positions, inputs := map[position]Result{}, map[string]position{}, map[output]header{}
	for _, delivery := range slices.Concat(history.Deliveries[:]...) {
		current := position{delivery.Task, delivery.Sequence}
		if first := storeFirst(results, current, delivery.Result); first != delivery.Result {
			violations.addf(StableResults, "%+v was also delivered as %+v", first, delivery.Result)
		}
		if first := storeFirst(positions, delivery.ID, current); first != current {
			violations.addf(StableResults, "id %q names results %+v and %+v", delivery.ID, first, current)
		}
		parsed, isValid := parseHeader(delivery.Header)
		checkInput := func(emitted output, input header) {
			if first := storeFirst(inputs, emitted, input); isValid && first != input {
				violations.addf(NoRewind, "output %+v was computed from %+v and from %+v", emitted, first, input)
			}
		}
		checkInput(output{"ingest", delivery.Key, parsed.ingestCount}, header{producer: parsed.producer, index: parsed.index})
		checkInput(output{"merge", delivery.Key, parsed.mergeCount}, parsed)
	}
}

func checkSamples(history *History, violations Violations) {
	type instance struct {
		task  Task
		epoch uint64
	}
	owners := map[instance]string{}
	for _, sample := range history.Samples {
		if sample.State == "failed" || sample.State == "replay_diverged" {
			violations.addf(Availability, "task %s is %s at %s: %s", sample.Task, sample.State, formatTime(sample.SampledAt), sample.Reason)
		}
		if sample.Node == "" {
			continue
		}
		if first := storeFirst(owners, instance{sample.Task, sample.Epoch}, sample.Node); first != sample.Node {
			violations.addf(SingleInstance, "task %s has owners %s and %s in epoch %d", sample.Task, first, sample.Node, sample.Epoch)
		}
	}
}

func checkSubmissions(history *History, violations Violations) {
	for _, submission := range history.Submissions {
		exists := slices.Contains(history.FinalPipelines, submission.Name)
		switch {
		case submission.Error == "":
			if !exists {
				violations.addf(Submissions, "pipeline %q was accepted at %s and does not exist", submission.Name, formatTime(submission.AnsweredAt))
			}
		case submission.Code == errcode.OutcomeUnknown:
		case !slices.Contains([]errcode.Code{errcode.NoQuorum, errcode.Unavailable, errcode.InsufficientReplicas}, submission.Code):
			violations.addf(Submissions, "pipeline %q failed with an unexpected code: %s", submission.Name, submission.Error)
		case exists:
			violations.addf(Submissions, "pipeline %q exists after the refusal %s", submission.Name, submission.Error)
		}
	}
}

// swapValue stores value and returns the value that it replaces.
func swapValue[K comparable, V any](values map[K]V, key K, value V) V {
	previous := values[key]
	values[key] = value
	return previous
}

// storeFirst returns the first value that was stored for key, which may be value.
func storeFirst[K comparable, V any](values map[K]V, key K, value V) V {
	if _, exists := values[key]; !exists {
		values[key] = value
	}
	return values[key]
}
