// Package health is the one definition of a pipeline's health, for the CLI, the dashboard and the metrics.
//
// The owner of a task assesses it from local measurements, without any message. A pipeline has the health of its
// worst task.
package health

import (
	"cmp"
	"slices"
	"strings"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// The values of furrowv1.Health.State.
const (
	Healthy       = "healthy"
	Paused        = "paused"
	Unknown       = "unknown"
	DeadLettering = "dead_lettering"
	Late          = "late"
	Stalled       = "stalled"
	Blocked       = "blocked"
	Failed        = "failed"
)

// statesBySeverity lists a cause after its effects: a failed or blocked task makes the tasks before it late.
var statesBySeverity = []string{Healthy, Paused, Unknown, DeadLettering, Late, Stalled, Blocked, Failed}

// CheckState refuses a filter that is no value of furrowv1.Health.State.
func CheckState(state string) error {
	if slices.Contains(statesBySeverity, state) {
		return nil
	}
	return errcode.New(errcode.InvalidArgument, "health %.64q is unknown; expected one of %s", state, strings.Join(statesBySeverity, ", "))
}

// GetSeverity returns 0 for Healthy, and a higher number for each worse state.
func GetSeverity(state string) int {
	if index := slices.Index(statesBySeverity, state); index >= 0 {
		return index
	}
	return GetSeverity(Unknown)
}

// NeedsAttention reports whether health is neither Healthy nor Paused.
func NeedsAttention(health *furrowv1.Health) bool {
	return GetSeverity(health.GetState()) > GetSeverity(Paused)
}

// CompareSeverity is positive if a is worse than b.
func CompareSeverity(a, b *furrowv1.Health) int {
	return cmp.Compare(GetSeverity(a.GetState()), GetSeverity(b.GetState()))
}

// Summarize returns the health of a pipeline whose tasks have the given health: the state, cause and remedy of the worst
// task, and the highest lag. The lag is unknown if that of the worst task is.
func Summarize(tasks []*furrowv1.Health) *furrowv1.Health {
	if len(tasks) == 0 {
		return &furrowv1.Health{State: Unknown}
	}
	compareLag := func(a, b *furrowv1.Health) int { return cmp.Compare(a.GetLagMs(), b.GetLagMs()) }
	worst := slices.MaxFunc(tasks, func(a, b *furrowv1.Health) int { return cmp.Or(CompareSeverity(a, b), compareLag(a, b)) })
	summary := &furrowv1.Health{State: worst.GetState(), Cause: worst.GetCause(), Remedy: worst.GetRemedy()}
	if worst.LagMs != nil {
		summary.LagMs = new(slices.MaxFunc(tasks, compareLag).GetLagMs())
	}
	return summary
}
