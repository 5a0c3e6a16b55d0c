package availability

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"furrow.example/furrow/internal/testing/logmodel/explorer"
)

var largeFleet = fleet{nodeCount: 2000, zoneCount: 40, tasksPerPipeline: 5}

func TestEstimateMatchesTheBinomialDistribution(t *testing.T) {
	t.Parallel()
	const lossRate = 0.44
	upRate := 1 - lossRate
	majorityRate, coefficient := 0.0, 1.0
	for lostCount := range witnessCount/2 + 1 {
		majorityRate += coefficient * math.Pow(lossRate, float64(lostCount)) * math.Pow(upRate, float64(witnessCount-lostCount))
		coefficient *= float64(witnessCount-lostCount) / float64(lostCount+1)
	}
	for hasSpare, rates := range map[bool]struct{ commit, failover float64 }{
		false: {upRate * upRate * upRate, 1 - lossRate*lossRate*lossRate},
		true:  {upRate * upRate * (1 - lossRate*lossRate), 1 - lossRate*lossRate*(1-upRate*upRate)},
	} {
		for policy, expected := range map[witnessPolicy]float64{
			witnessesPerOwner:    math.Pow(majorityRate*rates.failover+(1-majorityRate)*rates.commit, 5),
			witnessesPerPipeline: majorityRate*math.Pow(rates.failover, 5) + (1-majorityRate)*math.Pow(rates.commit, 5),
			witnessesNeverLost:   math.Pow(rates.failover, 5),
		} {
			tested := design{witnesses: policy, hasSpare: hasSpare}
			assert.InDelta(t, expected, estimateShares(largeFleet, loss{nodeCount: 880}, tested, 200).pipelines, 0.015, "%+v", tested)
		}
	}
}

func TestLossOfOneOfThreeZonesStopsNoTask(t *testing.T) {
	t.Parallel()
	for _, tested := range []design{{witnessesPerOwner, false}, {witnessesPerPipeline, false}, {witnessesPerPipeline, true}} {
		assert.Equal(t, shares{1, 1}, estimateShares(fleet{60, 3, 5}, loss{zoneCount: 1}, tested, 20), "%+v", tested)
	}
}

// The output of this test is the table of journal/decisions/correlated-witnesses.md.
func TestWitnessesPerPipelineStopNoMorePipelines(t *testing.T) {
	t.Parallel()
	explorer.SkipUnlessDeep(t)
	for _, test := range []struct {
		fleet fleet
		loss  loss
	}{
		{largeFleet, loss{nodeCount: 880}},
		{largeFleet, loss{nodeCount: 600}},
		{largeFleet, loss{nodeCount: 333}},
		{largeFleet, loss{zoneCount: 2}},
		{largeFleet, loss{zoneCount: 2, nodeCount: 100}},
		{largeFleet, loss{zoneCount: 18}},
		{fleet{2000, 40, 16}, loss{nodeCount: 880}},
		{fleet{600, 12, 5}, loss{nodeCount: 50}},
		{fleet{600, 12, 5}, loss{zoneCount: 5}},
		{fleet{600, 12, 5}, loss{zoneCount: 6}},
		{fleet{60, 3, 5}, loss{zoneCount: 1, nodeCount: 6}},
	} {
		row := fmt.Sprintf("%+v %+v", test.fleet, test.loss)
		var results []shares
		for _, tested := range []design{
			{witnessesPerOwner, false}, {witnessesPerPipeline, false}, {witnessesNeverLost, false}, {witnessesPerOwner, true}, {witnessesPerPipeline, true},
		} {
			result := estimateShares(test.fleet, test.loss, tested, 1000)
			results, row = append(results, result), row+fmt.Sprintf(" | %.1f (%.1f)", 100*result.pipelines, 100*result.tasks)
		}
		t.Log(row)
		assert.GreaterOrEqual(t, results[1].pipelines, results[0].pipelines-0.005)
		assert.InDelta(t, results[0].tasks, results[1].tasks, 0.01)
	}
}
