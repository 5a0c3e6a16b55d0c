package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
)

// buildValidHistory has three messages of one producer and key, a second apart. Each consumer has the six results of
// stage left, and then those of stage right.
func buildValidHistory() *History {
	start := time.Unix(0, 0)
	history := &History{
		Submissions: []Submission{
			{Name: "accepted"},
			{Name: "refused", Error: "refused", Code: errcode.NoQuorum},
			{Name: "unknown", Error: "unknown", Code: errcode.OutcomeUnknown},
		},
		FinalPipelines: []string{"accepted", "unknown"},
		Samples: []TaskSample{
			{Task: Task{"left", 0}, Epoch: 1, Node: "a", State: "running", RequestedAt: start, SampledAt: start},
			{Task: Task{"left", 0}, Epoch: 2, Node: "b", State: "running", RequestedAt: start, SampledAt: start.Add(time.Second)},
		},
	}
	history.Publications[0] = slices.Repeat([]Publication{{Key: "k", SentAt: start, AcknowledgedAt: start}}, 3)
	for _, stage := range finalStages {
		for offset, counts := range []string{"1 1", "2 1 1", "3 2", "4 2 2", "5 3", "6 3 3"} {
			history.Deliveries[0] = append(history.Deliveries[0], Delivery{Options{}.summarizeResult(client.Result{
				Stage: stage, Sequence: uint64(offset + 1), Epoch: 2, ID: fmt.Sprint(stage, offset), Key: "k",
				Payload: append([]byte(counts+" "), Options{}.buildPayload(0, offset/2)...),
			}), start.Add(time.Duration(offset/2) * time.Second)})
		}
	}
	history.Deliveries[1] = slices.Clone(history.Deliveries[0])
	return history
}

func TestValidHistoryPassesAndReportsItsGaps(t *testing.T) {
	history := buildValidHistory()
	require.Empty(t, CheckHistory(history))
	var report strings.Builder
	WriteReport(&report, history, nil)
	require.Regexp(t, `gap  1000 ms from 00:00:00.000 .* new epochs \[left/0 1@a->2@b\]\ngap  1000 ms from 00:00:01.000 .* new epochs \[\]`, report.String())
	require.Contains(t, report.String(), "verdict: PASS")
}

func TestEachCheckDetectsItsViolation(t *testing.T) {
	for _, test := range []struct {
		promise     Promise
		description string
		damage      func(h *History, received []Delivery)
	}{
		{NoLoss, "lacks message 2", func(h *History, received []Delivery) { h.Deliveries[1] = received[:11] }},
		{ExactlyOnce, "duplicate", func(_ *History, received []Delivery) { received[2].Header = "3 2 0 0" }},
		{ExactlyOnce, "merge count 7 follows 5", func(_ *History, received []Delivery) { received[5].Header = "7 3 3 0 2" }},
		{ExactlyOnce, "ingest count 1 follows 2", func(_ *History, received []Delivery) { received[4].Header = "5 1 0 2" }},
		{ExactlyOnce, "branch count 4", func(_ *History, received []Delivery) { received[5].Header = "6 4 3 0 2" }},
		{SenderOrder, "index 0 follows 1", func(_ *History, received []Delivery) { received[0].Header, received[2].Header = "1 1 0 1", "3 2 0 0" }},
		{Integrity, "Key:other", func(_ *History, received []Delivery) { received[0].Key = "other" }},
		{Integrity, "Header:1 1 0 9", func(_ *History, received []Delivery) { received[0].Header = "1 1 0 9" }},
		{Integrity, "HasValidPadding:false", func(_ *History, received []Delivery) {
			received[0].Result = Options{}.summarizeResult(client.Result{Key: "k", Payload: []byte("1 1 0 0|damaged")})
		}},
		{NoRewind, "stage:merge", func(_ *History, received []Delivery) { received[1].Header, received[2].Header = "2 2 0 1", "3 1 1 0 0" }},
		{NoRewind, "stage:ingest", func(_ *History, received []Delivery) { received[1].Header = "2 1 1 0 1" }},
		{SingleInstance, "follows epoch 2", func(_ *History, received []Delivery) { received[1].Epoch = 1 }},
		{SingleInstance, "owners a and b", func(h *History, _ []Delivery) { h.Samples[1].Epoch = 1 }},
		{StableResults, "also delivered", func(_ *History, received []Delivery) { received[5].Epoch = 3 }},
		{StableResults, "names results", func(_ *History, received []Delivery) { received[1].ID = received[0].ID }},
		{DurableCursor, "follows sequence 6", func(h *History, received []Delivery) { h.Deliveries[1] = slices.Concat(received, received[11:]) }},
		{Submissions, "does not exist", func(h *History, _ []Delivery) { h.FinalPipelines = nil }},
		{Submissions, "after the refusal", func(h *History, _ []Delivery) { h.FinalPipelines[1] = "refused" }},
		{Submissions, "unexpected code", func(h *History, _ []Delivery) { h.Submissions[1].Code = "" }},
		{Availability, "replay_diverged", func(h *History, _ []Delivery) { h.Samples[0].State = "replay_diverged" }},
		{Availability, "producer", func(h *History, _ []Delivery) { h.Errors = []string{"producer: failed"} }},
	} {
		t.Run(test.description, func(t *testing.T) {
			history := buildValidHistory()
			test.damage(history, history.Deliveries[1])
			require.Contains(t, strings.Join(CheckHistory(history)[test.promise], "\n"), test.description)
		})
	}
}
