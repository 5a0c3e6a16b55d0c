package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	dataDestroyed   = &DataDestroyed{Task: sourceTask, Nodes: []string{"a", "b", "c"}}
	dataUnavailable = &TaskStopped{Task: sourceTask, Detail: "data_unavailable", IsDataUnavailable: true}
)

func TestLossIsExcusedOnlyByTheFaultLogAndAnExplicitError(t *testing.T) {
	refused := &Submitted{Outcome: OutcomeRefused, Detail: "NO_QUORUM"}
	for name, test := range map[string]struct {
		events    []any
		isExcused bool
	}{
		"destroyed data, reported by the task":   {[]any{dataDestroyed, dataUnavailable}, true},
		"destroyed data, reported to a client":   {[]any{dataDestroyed, &ClientFailed{Detail: "mismatch", IsExplicit: true}}, true},
		"destroyed data, and a client timeout":   {[]any{dataDestroyed, &ClientFailed{Detail: "timeout"}}, false},
		"destroyed data, and a task that hangs":  {[]any{dataDestroyed, &TaskStopped{Detail: "recovering"}}, false},
		"destroyed data, and no error":           {[]any{dataDestroyed}, false},
		"error without a cause":                  {[]any{dataUnavailable, refused}, false},
		"destroyed quorum, reported":             {[]any{&QuorumDestroyed{}, refused, &TaskStopped{}}, true},
		"destroyed quorum, and no error":         {[]any{refused, &QuorumDestroyed{}}, false},
		"destroyed quorum, unaffected pipeline":  {[]any{&Unaffected{Pipelines: []int{0}}, &QuorumDestroyed{}, refused}, false},
		"quorum of stale disks that has resumed": {[]any{&QuorumDestroyed{}, refused, &Submitted{Outcome: OutcomeAccepted}}, false},
	} {
		h := newTestHistory()
		h.publish()
		for _, event := range append(test.events, &ProducerStopped{Producer: producerID}) {
			h.record("", event)
		}
		require.Equal(t, test.isExcused, len(h.Finish()) == 0, name)
		if test.isExcused {
			require.NotEmpty(t, h.ListExcesses()[0].Error, name)
		}
	}
}

func TestGapIsNeverExcused(t *testing.T) {
	h := newTestHistory()
	h.publish()
	h.record("", dataDestroyed)
	h.forward(h.publish())
	h.record("", dataUnavailable)
	require.Contains(t, h.Finish()[0].Detail, "expected message 1")
}
