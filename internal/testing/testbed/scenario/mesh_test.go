package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testFleet = "name: test, duration: 1m, zones: 6, nodes: [{class: a, count: 6, disk_limit: 1GiB}], "
	testMesh  = "network: {mesh: {columns: 3, cell: {rtt: 6ms}, backhaul: {rtt: 12ms}}}, "
)

func TestInvalidMeshIsRejected(t *testing.T) {
	t.Parallel()
	for source, expected := range map[string]string{
		"network: {rtt: 1ms, mesh: {columns: 3}}":                                        "replaces network.rtt",
		"network: {mesh: {}}, faults: [{action: cut_backhaul, zones: [0, 1]}]":           "columns 0",
		"network: {mesh: {columns: 3, cell: {channels: 0}}}":                             "channels 0",
		"network: {mesh: {columns: 3, backhaul: {loss: 2}}}":                             "backhaul.loss 2",
		"network: {mesh: {columns: 3, backhaul: {channels: 2}}}":                         "field channels not found",
		"faults: [{action: cut_backhaul, zones: [0, 1]}]":                                "zones needs network.mesh",
		"faults: [{action: pause, select: {cells: 1}}]":                                  "cells needs network.mesh",
		"faults: [{action: roam, select: {random: 1}, for: 1s}]":                         "roam needs network.mesh",
		testMesh + "faults: [{action: roam, select: {random: 1}}]":                       "for must be set",
		testMesh + "faults: [{action: cut_backhaul, zones: [2, 3]}]":                     "two adjacent cells",
		testMesh + "faults: [{action: cut_backhaul, zones: [3, 6]}]":                     "outside [0, 5]",
		testMesh + "faults: [{action: cut_backhaul}]":                                    "zones must be set",
		testMesh + "pipelines: [{name: p, consumer_zones: [6], stages: [{name: only}]}]": "consumer_zones [6]",
	} {
		_, err := Parse([]byte("{" + testFleet + source + "}"))
		require.ErrorContains(t, err, expected, source)
	}
}

func TestClientsAreSpreadOverTheCells(t *testing.T) {
	t.Parallel()
	parsed, err := Parse([]byte("{" + testFleet + testMesh +
		"pipelines: [{name: p, count: 7, stages: [{name: only}]}, {name: q, count: 3, consumer_zones: [1, 0], stages: [{name: only}]}]}"))
	require.NoError(t, err)
	var producerCells, consumerCells []int
	for index := range 10 {
		producerCell, consumerCell := parsed.LocateClients(index)
		producerCells, consumerCells = append(producerCells, producerCell), append(consumerCells, consumerCell)
	}
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 5, 4, 3, 2}, producerCells)
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 5, 1, 0, 1}, consumerCells)
	require.InDelta(t, 32*time.Millisecond, parsed.ComputeTypicalRTT(), float64(time.Microsecond))
}
