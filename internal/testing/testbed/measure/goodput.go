package measure

import (
	"math"
	"time"
)

const (
	goodputWindow     = 5 * time.Second
	goodputResolution = 100 * time.Millisecond
)

// Period is the instants from Start until before End.
type Period struct{ Start, End time.Duration }

// Contains reports whether instant lies in the period.
func (p Period) Contains(instant time.Duration) bool { return p.Start <= instant && instant < p.End }

// SelectLastThird returns the part of a warmup that serves as the baseline for faults.
func (p Period) SelectLastThird() Period { return Period{p.End - (p.End-p.Start)/3, p.End} }

// Goodput counts results by their arrival time. The zero value is empty.
type Goodput struct {
	// counts has one element for each goodputResolution since the start of the run.
	counts []int
}

// Add counts one result.
func (g *Goodput) Add(arrival time.Duration) {
	index := int(arrival / goodputResolution)
	g.counts = append(g.counts, make([]int, max(0, index+1-len(g.counts)))...)
	g.counts[index]++
}

// ComputeRate returns the results per second in period.
func (g *Goodput) ComputeRate(period Period) float64 {
	start, end := int(period.Start/goodputResolution), int(period.End/goodputResolution)
	resultCount := 0
	for _, count := range g.counts[min(start, len(g.counts)):min(end, len(g.counts))] {
		resultCount += count
	}
	return float64(resultCount) / (float64(max(1, end-start)) * goodputResolution.Seconds())
}

// ComputeWorstRatio divides the rate in the worst 5 s of fault by that of baseline. A shorter fault has one window,
// which starts with it. The result is nil if baseline has no results.
func (g *Goodput) ComputeWorstRatio(fault, baseline Period) *float64 {
	baselineRate, worstRate := g.ComputeRate(baseline), math.Inf(1)
	if baselineRate == 0 {
		return nil
	}
	for start := fault.Start; start <= max(fault.Start, fault.End-goodputWindow); start += goodputResolution {
		worstRate = min(worstRate, g.ComputeRate(Period{start, start + goodputWindow}))
	}
	return new(math.Round(1000*worstRate/baselineRate) / 1000)
}
