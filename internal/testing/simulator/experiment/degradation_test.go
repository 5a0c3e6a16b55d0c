package experiment_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/simulator/experiment"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// runGrayFault requires that the faulty nodes and no others are degraded, and that delivery continues.
func runGrayFault(t *testing.T, fault scenario.Fault, selectNodes func(*experiment.Experiment) []string) {
	t.Parallel()
	var faultyNodes []string
	result := runExperiment(t, loadTinyScenario(t), func(e *experiment.Experiment) {
		faultyNodes = selectNodes(e)
		e.InjectFault(fault, faultyNodes...)
	})
	require.Zero(t, result.UndeliveredCount)
	require.ElementsMatch(t, faultyNodes, result.DegradedNodes)
	require.LessOrEqual(t, result.Latency.Max, 5000.0)
}

func TestNodesWithAHungDiskAreReplacedInEachRole(t *testing.T) {
	t.Parallel()
	for _, role := range roles {
		if role.name != "all" {
			t.Run(role.name, func(t *testing.T) { runGrayFault(t, grayFaults[0].Fault, role.selectNodes) })
		}
	}
}

func TestOwnerIsReplacedForEachGrayFault(t *testing.T) {
	t.Parallel()
	for _, fault := range grayFaults[1:] {
		t.Run(fault.name, func(t *testing.T) { runGrayFault(t, fault.Fault, roles[0].selectNodes) })
	}
}

// The end of the fault is part of the test, because the nodes drain their queues at different times.
func TestNothingMovesWhenAllNodesAreEquallySlow(t *testing.T) {
	t.Parallel()
	for _, fault := range grayFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			moveCount, failedNodes := runFleetFault(t, loadTinyScenario(t), fault.Fault)
			require.Empty(t, failedNodes)
			require.Zero(t, moveCount)

			withoutFades := loadTinyScenario(t)
			withoutFades.Network.Fades = nil
			moveCount, failedNodes = runFleetFault(t, withoutFades, fault.Fault)
			require.Empty(t, failedNodes)
			require.Zero(t, moveCount)
		})
	}
}

// runFleetFault injects fault on all nodes. It requires that none is degraded, and that all messages are delivered.
func runFleetFault(t *testing.T, definition *scenario.Scenario, fault scenario.Fault) (moveCount int, failedNodes map[string]bool) {
	definition.Duration, fault.For, failedNodes = 20*time.Second, 10*time.Second, map[string]bool{}
	result := runExperiment(t, definition, func(e *experiment.Experiment) {
		e.InjectFault(fault, e.SelectNodes(scenario.Selector{All: true})...)
		e.OnRecord(func(_ string, record slog.Record) {
			for attribute := range record.Attrs {
				if record.Message == history.NodeFailed && attribute.Key == "node" {
					failedNodes[attribute.Value.String()] = true
				}
			}
		})
	})
	require.Zero(t, result.UndeliveredCount)
	require.Empty(t, result.DegradedNodes)
	return result.MoveCount, failedNodes
}

func TestRecoveredNodeReceivesOneTaskAtATime(t *testing.T) {
	t.Parallel()
	definition := loadTinyScenario(t)
	definition.Duration, definition.Network.Fades = 50*time.Second, nil
	checkAssignmentsToARecoveredNode(t, definition)
}

// One fade in a few hundred causes a failover, which suspends the rebalancing for a minute.
func TestRecoveredNodeReceivesOneTaskAtATimeDespiteFades(t *testing.T) {
	t.Parallel()
	definition := loadTinyScenario(t)
	definition.Duration = 50*time.Second + time.Minute
	checkAssignmentsToARecoveredNode(t, definition)
}

func checkAssignmentsToARecoveredNode(t *testing.T, definition *scenario.Scenario) {
	definition.Pipelines[0].Count, definition.Pipelines[0].InputRate = 15, 30
	var assignmentTimes []time.Duration
	runExperiment(t, definition, func(e *experiment.Experiment) {
		name, fault := roles[0].selectNodes(e)[0], grayFaults[1].Fault
		fault.For = 3 * time.Second
		e.InjectFault(fault, name)
		e.OnRecord(func(_ string, record slog.Record) {
			for attribute := range record.Attrs {
				if record.Message == history.TaskAssigned && attribute.Key == "node" && attribute.Value.String() == name {
					assignmentTimes = append(assignmentTimes, e.World.Now())
				}
			}
		})
	})
	require.GreaterOrEqual(t, len(assignmentTimes), 3)
	for index := range len(assignmentTimes) - 1 {
		require.Greater(t, assignmentTimes[index+1]-assignmentTimes[index], time.Second/2, assignmentTimes)
	}
}
