// Package steptiming measures where the messages of one task spend their time: in its queue, in its handler, and until
// their steps commit. It reads no clock and sets no timer, and most of its cost is per batch.
package steptiming

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
)

// windowInterval is the least time that ReadRecent covers, and half of the most.
const windowInterval = 5 * time.Second

// Timings describes the steps of one task during Duration.
type Timings struct {
	Duration time.Duration
	// BusyTime is the part of Duration in which a batch was running.
	BusyTime   time.Duration
	InputBytes uint64
	// Queue has one element for each message. Handler and Commit have one for each step, which includes timers.
	Queue, Handler, Commit Histogram
}

// Source is a task of this node with its Recorder.
type Source struct {
	// Task is the collector's id if IsPerNode.
	Task      ident.TaskID
	IsPerNode bool
	*Recorder
}

// Recorder accumulates the Timings of one epoch. The times that its methods take never decrease.
type Recorder struct {
	startTime time.Duration
	// total lacks its Duration and the running batch. older and newer are earlier results of ReadTotal.
	total, older, newer Timings
	// batchStartTime is valid if isBusy.
	batchStartTime time.Duration
	isBusy         bool
}

// NewRecorder starts to measure at now.
func NewRecorder(now time.Duration) *Recorder { return &Recorder{startTime: now} }

// StartBatch precedes the call of the task's code.
func (r *Recorder) StartBatch(now time.Duration) {
	r.advanceWindow(now)
	r.batchStartTime, r.isBusy = now, true
}

// EndBatch follows a call that has completed stepCount steps in handlerTime. Without a running batch, it has no effect.
func (r *Recorder) EndBatch(now, handlerTime time.Duration, stepCount int) {
	if !r.isBusy {
		return
	}
	r.advanceWindow(now)
	r.total.BusyTime, r.isBusy = r.total.BusyTime+now-r.batchStartTime, false
	if stepCount > 0 {
		r.total.Handler.AddDuration(handlerTime/time.Duration(stepCount), stepCount)
	}
}

// AddArrival follows EndBatch, for each message that the batch has completed.
func (r *Recorder) AddArrival(arrivalTime time.Duration) {
	r.total.Queue.AddDuration(max(0, r.batchStartTime-arrivalTime), 1)
}

// AddCommit follows the commit of stepCount steps whose inputs have inputBytes.
func (r *Recorder) AddCommit(now, appendTime time.Duration, stepCount, inputBytes int) {
	r.advanceWindow(now)
	r.total.Commit.AddDuration(now-appendTime, stepCount)
	r.total.InputBytes += uint64(inputBytes)
}

// ReadTotal returns the Timings since the start.
func (r *Recorder) ReadTotal(now time.Duration) Timings {
	total := r.total
	if total.Duration = now - r.startTime; r.isBusy {
		total.BusyTime += now - r.batchStartTime
	}
	return total
}

// ReadRecent returns the Timings of the last 5 to 10 s, or since the start.
func (r *Recorder) ReadRecent(now time.Duration) Timings {
	r.advanceWindow(now)
	recent := r.ReadTotal(now)
	recent.Duration, recent.BusyTime, recent.InputBytes = recent.Duration-r.older.Duration, recent.BusyTime-r.older.BusyTime, recent.InputBytes-r.older.InputBytes
	recent.Queue.subtractCounts(&r.older.Queue)
	recent.Handler.subtractCounts(&r.older.Handler)
	recent.Commit.subtractCounts(&r.older.Commit)
	return recent
}

// advanceWindow precedes each change of total, which has therefore been constant since the end of the interval that follows newer.
func (r *Recorder) advanceWindow(now time.Duration) {
	switch age := now - r.startTime - r.newer.Duration; {
	case age >= 2*windowInterval:
		r.older, r.newer = r.ReadTotal(now-windowInterval), r.ReadTotal(now)
	case age >= windowInterval:
		r.older, r.newer = r.newer, r.ReadTotal(now-age+windowInterval)
	}
}
