package steptiming

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantilesLieInTheBucketsOfTheDurations(t *testing.T) {
	var histogram Histogram
	histogram.AddDuration(3*time.Millisecond, 98)
	histogram.AddDuration(time.Second, 1)
	histogram.AddDuration(time.Hour, 1)
	require.InDelta(t, 3500, histogram.EstimateQuantile(0.5).Microseconds(), 50)
	require.Equal(t, time.Second, histogram.EstimateQuantile(0.99))
	require.Equal(t, 2000*time.Second, histogram.EstimateQuantile(1))
	require.InDelta(t, 3601.294, histogram.SumSeconds, 1e-6)
}

func TestArrivalTimesOfALongBacklogNeedFewGroups(t *testing.T) {
	const inputCount = 1_000_000
	var queue ArrivalQueue
	for index := range inputCount {
		queue.SetCount(time.Duration(index)*time.Millisecond, uint64(index+1))
	}
	require.Less(t, len(queue.groups), 1000)
	queue.SetCount(inputCount*time.Millisecond, inputCount/2) // A replay has taken the others.
	arrivalTime, found := queue.TakeOldest()
	require.True(t, found)
	require.InEpsilon(t, inputCount/2, arrivalTime.Milliseconds(), 1.0/arrivalResolution)
	queue.SetCount(inputCount*time.Millisecond, 0)
	_, found = queue.TakeOldest()
	require.False(t, found)
}

func TestRecentTimingsOmitEarlierStepsAndIncludeARunningBatch(t *testing.T) {
	recorder := NewRecorder(time.Hour)
	now := time.Hour
	for range 600 {
		recorder.StartBatch(now)
		recorder.EndBatch(now+25*time.Millisecond, 20*time.Millisecond, 2)
		recorder.AddArrival(now - time.Second)
		recorder.AddCommit(now+65*time.Millisecond, now+25*time.Millisecond, 2, 100)
		now += 100 * time.Millisecond
	}
	recent := recorder.ReadRecent(now + 2*time.Second)
	require.Equal(t, []time.Duration{7 * time.Second, 1250 * time.Millisecond}, []time.Duration{recent.Duration, recent.BusyTime})
	require.Equal(t, []uint64{50, 100, 100, 5000}, []uint64{recent.Queue.CountAll(), recent.Handler.CountAll(), recent.Commit.CountAll(), recent.InputBytes})
	require.InDeltaSlice(t, []float64{50, 1, 4}, []float64{recent.Queue.SumSeconds, recent.Handler.SumSeconds, recent.Commit.SumSeconds}, 1e-6)

	recorder.StartBatch(now + 3*time.Second)
	recent = recorder.ReadRecent(now + time.Minute)
	require.Equal(t, recent.Duration, recent.BusyTime)
	require.Zero(t, recent.Handler.CountAll())
	total := recorder.ReadTotal(now + time.Minute)
	require.Equal(t, uint64(1200), total.Handler.CountAll())
}

// BenchmarkBatchOfOneMessage is the worst case: all that a task measures for a message that is a batch by itself.
func BenchmarkBatchOfOneMessage(b *testing.B) {
	var queue ArrivalQueue
	recorder := NewRecorder(0)
	for now := time.Duration(0); b.Loop(); now += time.Millisecond {
		queue.SetCount(now, 1)
		arrivalTime, _ := queue.TakeOldest()
		recorder.StartBatch(now)
		recorder.EndBatch(now, 30*time.Microsecond, 1)
		recorder.AddArrival(arrivalTime)
		recorder.AddCommit(now, now-40*time.Millisecond, 1, 100)
	}
}
